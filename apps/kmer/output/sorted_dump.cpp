// A sample sort of all counts, in bounded memory.
//
// While it counts, each process puts sorted runs into a temporary file. A sample of the k-mers then
// cuts their range into pieces. In each wave, every rank gets the next piece from the runs of all,
// sorts it and writes it.
#include <algorithm>
#include <optional>
#include <vector>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "libraries.hpp"
#include "output/dump.hpp"
#include "output/run_sorter.hpp"
#include "reads/file.hpp"

namespace kmer {
namespace {

template <KmerWord Word>
class SortedDump : public Dump<Word> {
 public:
  SortedDump(Team& team, JointOutput& output, int length, std::uint64_t most_bytes)
      : team_(team),
        output_(output),
        length_(length),
        run_entries_(std::clamp<std::uint64_t>(
            most_bytes / (RunSorter<Word>::bytes_per_entry + 2 * length), 1 << 12, 1 << 19)),
        sorter_(length, run_entries_) {}

  void add(typename Dump<Word>::Counts counts) override {
    // A piece is half a run on average, so that hardly any is longer than a run.
    const std::uint64_t sampled_below = (std::uint64_t{2 * samples_per_piece} << 32) / run_entries_;
    for (const Entry& entry : counts) {
      if (spreading_hash(entry.kmer) < sampled_below) samples_.push_back(entry.kmer);
      sorter_.add(entry);
      if (sorter_.size() == run_entries_) store_run();
    }
  }

  void end_pass() override {}

  void finish() override {
    store_run();
    std::vector<Word> samples = gather_all(team_, samples_);
    sort_attending(team_, samples);
    const std::size_t ranks = team_.size();
    const std::size_t waves = broadcast(team_, samples.size() / samples_per_piece / ranks + 1);
    std::size_t next = samples_per_piece - 1;
    for (std::size_t wave = 0; wave < waves; ++wave) {
      std::vector<Word> limits;
      for (; limits.size() < ranks && next < samples.size(); next += samples_per_piece) {
        limits.push_back(samples[next]);
      }
      collect_piece(broadcast(team_, limits));
      text_.clear();
      sorter_.drain([&](std::span<const Entry> piece) { append_lines(piece, length_, text_); });
      output_.write_in_rank_order(text_);
      team_.report(wave + 1, waves);
    }
  }

 private:
  using Entry = CountedKmer<Word>;

  static constexpr std::size_t samples_per_piece = 64;

  /// What is left of it, in entries from the start of the file.
  struct Run {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  void store_run() {
    const std::uint64_t begin = runs_.empty() ? 0 : runs_.back().end;
    Run& run = runs_.emplace_back(Run{begin, begin});
    sorter_.drain([&](std::span<const Entry> piece) {
      file_.write_at(run.end * sizeof(Entry),
                     {reinterpret_cast<const char*>(piece.data()), piece.size_bytes()});
      run.end += piece.size();
      team_.attend();
    });
  }

  /// Each rank gets what is left below its limit. In the last wave, a rank lacks one.
  void collect_piece(const std::vector<Word>& limits) {
    auto epoch =
        begin_epoch<Entry>(team_, [&](const Entry& entry, relay::Rank) { sorter_.add(entry); });
    // Twice what a run has for one wave on average.
    const std::uint64_t block_entries =
        std::clamp<std::uint64_t>(run_entries_ / runs_.size(), 16, 2048);
    std::vector<Entry> block;
    for (Run& run : runs_) {
      for (relay::Rank rank = 0; rank < team_.size() && run.begin < run.end;) {
        block.resize(std::min(run.end - run.begin, block_entries));
        file_.read_at(run.begin * sizeof(Entry),
                      {reinterpret_cast<char*>(block.data()), block.size() * sizeof(Entry)});
        for (const Entry& entry : block) {
          while (rank < std::ssize(limits) && !(entry.kmer < limits[rank])) ++rank;
          if (rank == team_.size()) break;
          epoch.send(rank, entry);
          ++run.begin;
        }
      }
    }
    epoch.finish();
  }

  Team& team_;
  JointOutput& output_;
  int length_;
  std::size_t run_entries_;
  RunSorter<Word> sorter_;
  File file_ = File::temporary("a file for sorting");
  std::vector<Run> runs_;
  std::vector<Word> samples_;
  std::string text_;
};

}  // namespace

template <KmerWord Word>
std::unique_ptr<Dump<Word>> sorted_dump(Team& team, JointOutput& output, int length,
                                        std::uint64_t most_bytes) {
  return std::make_unique<SortedDump<Word>>(team, output, length, most_bytes);
}

template std::unique_ptr<Dump<Narrow>> sorted_dump(Team&, JointOutput&, int, std::uint64_t);
template std::unique_ptr<Dump<Wide>> sorted_dump(Team&, JointOutput&, int, std::uint64_t);
template std::unique_ptr<Dump<Huge>> sorted_dump(Team&, JointOutput&, int, std::uint64_t);

}  // namespace kmer
