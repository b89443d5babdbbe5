// Each process sorts its counts a run at a time, and sends every run to the lead as a section of
// the file. Readers merge the sections, so nothing is sorted across processes.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <optional>
#include <stdexcept>
#include <vector>

#include "crew/epoch.hpp"
#include "libraries.hpp"
#include "output/dump.hpp"
#include "output/kff_file.hpp"
#include "output/run_sorter.hpp"
#include "output/write_buffers.hpp"

namespace kmer {
namespace {

struct Chunk {
  static constexpr std::size_t capacity = JointOutput::most_piece_bytes;

  /// In the first chunk of a section, and otherwise zero.
  std::uint64_t section_records = 0;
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

[[noreturn]] void refuse_count(std::uint64_t count) {
  throw std::runtime_error(fmt::format(
      "a k-mer occurs {} times, but kmc_tools reads only counts of 32 bits. Give --max-count "
      "4294967295 to leave it out, or a higher one to write wider counts",
      count));
}

template <KmerWord Word>
class KffDump : public Dump<Word> {
 public:
  KffDump(Team& team, OutputFile* file, const Settings& settings, std::uint64_t most_bytes)
      : team_(team),
        kmer_bytes_((settings.k + 3) / 4),
        count_bytes_(kff_count_bytes(settings)),
        most_run_entries_(std::clamp<std::uint64_t>(most_bytes / RunSorter<Word>::bytes_per_entry,
                                                    1 << 12, 1 << 26)),
        sorter_(settings.k, 0) {
    if (file != nullptr) {
      layout_.emplace(*file, settings);
      buffers_.emplace(team, *file);
    }
    plan_next_run();
  }

  void add(typename Dump<Word>::Counts counts) override {
    for (const Entry& entry : counts) {
      if (entry.count >> (8 * count_bytes_ - 1) > 1) [[unlikely]] {
        refuse_count(entry.count);
      }
      sorter_.add(entry);
      if (sorter_.size() == run_entries_) [[unlikely]] {
        send_section();
        plan_next_run();
      }
    }
    epoch().poll_while_busy();
  }

  void end_pass() override {
    epoch().finish();
    epoch_.reset();
  }

  void finish() override {
    send_section();
    end_pass();
    if (!layout_) return;
    buffers_->flush();
    layout_->finish();
  }

 private:
  using Entry = CountedKmer<Word>;
  using ChunkEpoch = Epoch<Chunk, std::function<void(const Chunk&, relay::Rank)>>;

  /// Short runs keep the disk busy from the start, and long ones keep the sections few.
  void plan_next_run() {
    run_entries_ =
        std::min(std::max<std::uint64_t>(sent_entries_ / 16, 1 << 17), most_run_entries_);
    sorter_.reserve(std::min(std::bit_ceil(run_entries_), most_run_entries_));
  }

  void send_section() {
    chunk_.section_records = sorter_.size();
    sent_entries_ += sorter_.size();
    std::size_t size = 0;
    sorter_.drain(
        [&, kmer_bytes = kmer_bytes_, count_bytes = count_bytes_](std::span<const Entry> piece) {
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
        offset = layout_->add_section(chunk.section_records);
      }
      buffers_->write_at(from, offset, {chunk.bytes.data(), chunk.size});
      offset += chunk.size;
    };
    if (!epoch_) epoch_.emplace(team_, write);
    return *epoch_;
  }

  Team& team_;
  int kmer_bytes_;
  int count_bytes_;
  std::uint64_t most_run_entries_;
  RunSorter<Word> sorter_;
  std::uint64_t run_entries_ = 0;
  std::uint64_t sent_entries_ = 0;
  std::optional<ChunkEpoch> epoch_;
  Chunk chunk_;
  /// These three for the lead.
  std::optional<KffFile> layout_;
  std::optional<WriteBuffers> buffers_;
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
