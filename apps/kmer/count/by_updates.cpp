// Counting as Relay's main job: one 16-byte update for each k-mer, applied as it arrives.
#include <vector>

#include "count/count_table.hpp"
#include "count/counting.hpp"
#include "team/epoch.hpp"

namespace kmer {
namespace {

/// "Add one to this k-mer's counter", in 16 bytes whatever k is.
using Update = Wide;

template <KmerWord Word, typename Visitor>
void for_each_kmer(std::string_view text, int k, Visitor visit) {
  RollingKmer<Word> window{k};
  int bases_in_a_row = 0;
  for (const char letter : text) {
    window.slide(code_of(letter));
    bases_in_a_row = is_base(letter) ? bases_in_a_row + 1 : 0;
    if (bases_in_a_row >= k) visit(window.canonical());
  }
}

template <KmerWord Word>
void apply_updates(Team& team, Reads& reads, CountTable<Word>& table) {
  // The table is far larger than the cache. Given a batch, it can fetch many slots at once.
  constexpr std::size_t batch_size = 1024;
  std::vector<Word> batch;
  auto epoch = begin_epoch<Update>(team, [&](Update update, relay::Rank) {
    batch.push_back(static_cast<Word>(update));
    if (batch.size() < batch_size) return;
    table.add(batch);
    batch.clear();
  });
  const auto send_updates = [&](const TextBlock& block) {
    for_each_kmer<Word>(block.text(), reads.k(),
                        [&](Word kmer) { epoch.send(spread(kmer, team.size()), kmer); });
  };
  reads.scan(send_updates, [&] { epoch.poll(); });
  epoch.finish();
  table.add(batch);
}

}  // namespace

template <KmerWord Word>
void count_updates(Team& team, Reads& reads, const CountsHandler<Word>& take) {
  constexpr std::size_t batch_size = 8192;
  CountTable<Word> table;
  apply_updates(team, reads, table);
  team.move_to(Step::counting);
  const std::size_t distinct = table.size();
  std::vector<CountedKmer<Word>> counts;
  while (table.size() > 0) {
    table.take(batch_size, counts);
    take(counts);
    team.report(distinct - table.size(), distinct);
  }
}

template void count_updates(Team&, Reads&, const CountsHandler<Narrow>&);
template void count_updates(Team&, Reads&, const CountsHandler<Wide>&);

}  // namespace kmer
