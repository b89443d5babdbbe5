// Counting as Relay's main job: one update for each k-mer, "add one to that counter".
#include <array>
#include <bit>
#include <vector>

#include "count/counting.hpp"
#include "relay/updates/hash_map.hpp"

namespace kmer {
namespace {

/// In place of the word itself, whose alignment would pad a wide update from 24 bytes to 32.
template <KmerWord Word>
using Key = std::array<Narrow, sizeof(Word) / sizeof(Narrow)>;

template <KmerWord Word>
using Counters = relay::HashMap<Key<Word>, std::uint64_t>;

template <KmerWord Word>
void add_kmers(std::string_view text, int k, Counters<Word>& counters) {
  RollingKmer<Word> window{k};
  int bases_in_a_row = 0;
  for (const char letter : text) {
    window.slide(code_of(letter));
    bases_in_a_row = is_base(letter) ? bases_in_a_row + 1 : 0;
    if (bases_in_a_row >= k) counters.add(std::bit_cast<Key<Word>>(window.canonical()), 1);
  }
}

template <KmerWord Word>
void hand_over(Team& team, const Counters<Word>& counters, const CountsHandler<Word>& take) {
  constexpr std::size_t batch_size = 8192;
  std::vector<CountedKmer<Word>> batch;
  std::size_t handed_over = 0;
  const auto flush = [&] {
    take(batch);
    handed_over += batch.size();
    batch.clear();
    team.report(handed_over, counters.local().size());
  };
  counters.local().for_each([&](const Key<Word>& key, std::uint64_t count) {
    batch.push_back({std::bit_cast<Word>(key), count});
    if (batch.size() == batch_size) flush();
  });
  flush();
}

}  // namespace

template <KmerWord Word>
void count_updates(Team& team, Reads& reads, const CountsHandler<Word>& take) {
  relay::Updates updates{team.job()};
  Counters<Word> counters{updates};
  abort_job_on_error(team.job(), [&] {
    reads.scan([&](const TextBlock& block) {
      add_kmers<Word>(block.text(), reads.k(), counters);
      updates.progress();
    });
    if (updates.finish() == relay::Status::failed) throw JobFailed{*updates.failure()};
  });
  team.move_to(Step::counting);
  hand_over(team, counters, take);
}

template void count_updates(Team&, Reads&, const CountsHandler<Narrow>&);
template void count_updates(Team&, Reads&, const CountsHandler<Wide>&);

}  // namespace kmer
