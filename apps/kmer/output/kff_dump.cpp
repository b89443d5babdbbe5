// Each process sorts its counts a run at a time, and sends every run to the lead as sections of the
// file. Readers merge the sections, so nothing is sorted across processes.
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <optional>
#include <vector>

#include "output/dump.hpp"
#include "output/kff_file.hpp"
#include "output/run_sorter.hpp"
#include "team/epoch.hpp"

namespace kmer {
namespace {

struct Chunk {
  static constexpr std::size_t capacity = JointOutput::most_piece_bytes;

  /// In the first chunk of a section, and otherwise zero.
  std::uint64_t section_records = 0;
  int count_bytes = 0;
  std::uint32_t size = 0;
  /// With room for a record more, and for the whole words in which it is written.
  std::array<char, capacity + 64> bytes{};
};

/// These write the lowest `bytes` with the highest first, and may spoil the seven after them.
void put_big_endian(Narrow word, int bytes, char* out) {
  word = __builtin_bswap64(word << (64 - 8 * bytes));
  std::memcpy(out, &word, sizeof word);
}

void put_big_endian(Wide word, int bytes, char* out) {
  if (bytes <= 8) return put_big_endian(static_cast<Narrow>(word), bytes, out);
  put_big_endian(static_cast<Narrow>(word >> 64), bytes - 8, out);
  put_big_endian(static_cast<Narrow>(word), 8, out + bytes - 8);
}

void put_big_endian(Huge word, int bytes, char* out) {
  put_big_endian(word.high(), bytes - 16, out);
  put_big_endian(word.low(), 16, out + bytes - 16);
}

template <KmerWord Word>
class KffDump : public Dump<Word> {
 public:
  KffDump(Team& team, OutputFile* file, const Settings& settings, std::uint64_t most_bytes)
      : team_(team),
        file_(file),
        kmer_bytes_((settings.k + 3) / 4),
        most_run_entries_(std::clamp<std::uint64_t>(
            most_bytes / 2 / RunSorter<Word>::bytes_per_entry, 1 << 12, 1 << 26)),
        runs_{Run{{settings.k, 0}}, Run{{settings.k, 0}}} {
    if (file != nullptr) layout_.emplace(*file, settings);
    for (Run& run : runs_) lengthen(run);
  }

  void add(typename Dump<Word>::Counts counts) override {
    for (const Entry& entry : counts) {
      Run& run = runs_[entry.count > 0xff ? 1 : 0];
      run.sorter.add(entry);
      run.count_bits |= entry.count;
      if (run.sorter.size() == run.entries) [[unlikely]] {
        send_section(run);
        lengthen(run);
      }
    }
    epoch().poll_while_busy();
  }

  void end_pass() override {
    epoch().finish();
    epoch_.reset();
  }

  void finish() override {
    for (Run& run : runs_) send_section(run);
    end_pass();
    if (layout_) layout_->finish();
  }

 private:
  using Entry = CountedKmer<Word>;
  using ChunkEpoch = Epoch<Chunk, std::function<void(const Chunk&, relay::Rank)>>;

  struct Run {
    RunSorter<Word> sorter;
    std::uint64_t entries = 0;
    std::uint64_t count_bits = 0;
    std::uint64_t sent_entries = 0;
  };

  /// Short runs keep the disk busy from the start, and long ones keep the sections few.
  void lengthen(Run& run) {
    run.entries =
        std::min(std::max<std::uint64_t>(run.sent_entries / 8, 1 << 17), most_run_entries_);
    run.sorter.reserve(std::min(std::bit_ceil(run.entries), most_run_entries_));
  }

  void send_section(Run& run) {
    const int count_bytes = static_cast<int>(std::bit_width(run.count_bits) + 7) / 8;
    chunk_.section_records = run.sorter.size();
    chunk_.count_bytes = count_bytes;
    run.sent_entries += run.sorter.size();
    run.count_bits = 0;
    std::size_t size = 0;
    run.sorter.drain([&, kmer_bytes = kmer_bytes_](std::span<const Entry> piece) {
      for (const auto& [kmer, count] : piece) {
        put_big_endian(kmer, kmer_bytes, &chunk_.bytes[size]);
        put_big_endian(count, count_bytes, &chunk_.bytes[size + kmer_bytes]);
        size += kmer_bytes + count_bytes;
        if (size >= Chunk::capacity) send_chunk(std::exchange(size, 0));
      }
    });
    if (size > 0) send_chunk(size);
  }

  void send_chunk(std::size_t size) {
    chunk_.size = static_cast<std::uint32_t>(size);
    epoch().send(lead, chunk_);
    epoch().poll_while_busy();
    chunk_.section_records = 0;
  }

  ChunkEpoch& epoch() {
    const auto write = [this](const Chunk& chunk, relay::Rank from) {
      std::uint64_t& offset = offsets_[from];
      if (chunk.section_records > 0) {
        offset = layout_->add_section(chunk.section_records, chunk.count_bytes);
      }
      file_->write_at(offset, {chunk.bytes.data(), chunk.size});
      offset += chunk.size;
    };
    if (!epoch_) epoch_.emplace(team_, write);
    return *epoch_;
  }

  Team& team_;
  OutputFile* file_;
  int kmer_bytes_;
  std::uint64_t most_run_entries_;
  /// Nearly all counts fit one byte, so the others get sections of their own.
  std::array<Run, 2> runs_;
  std::optional<ChunkEpoch> epoch_;
  Chunk chunk_;
  /// These two for the lead.
  std::optional<KffFile> layout_;
  std::vector<std::uint64_t> offsets_ = std::vector<std::uint64_t>(team_.size());
};

}  // namespace

template <KmerWord Word>
std::unique_ptr<Dump<Word>> kff_dump(Team& team, OutputFile* file, const Settings& settings,
                                     std::uint64_t most_bytes) {
  return std::make_unique<KffDump<Word>>(team, file, settings, most_bytes);
}

template std::unique_ptr<Dump<Narrow>> kff_dump(Team&, OutputFile*, const Settings&, std::uint64_t);
template std::unique_ptr<Dump<Wide>> kff_dump(Team&, OutputFile*, const Settings&, std::uint64_t);
template std::unique_ptr<Dump<Huge>> kff_dump(Team&, OutputFile*, const Settings&, std::uint64_t);

}  // namespace kmer
