#include "graph/numbering.hpp"

#include <utility>

#include "dna/hash.hpp"
#include "graph/meeting.hpp"
#include "graph/shipping.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// Sorts the whole job's unitigs by a hash of their first k-mers, which loads the ranks evenly.
template <KmerWord Word>
Segments sort_across_ranks(Team& team, Segments unitigs) {
  const int k = unitigs.k();
  const Shipment<Word> arrived = ship<Word>(team, unitigs, [&](std::size_t index) {
    const Word first_kmer = encode<Word>(unitigs[index].bases.substr(0, k));
    return Address<Word>{spread(first_kmer, team.size()), first_kmer};
  });
  unitigs.release();
  const auto key_of = [](Word first_kmer) {
    return std::pair{spreading_hash(first_kmer), first_kmer};
  };
  Segments sorted{k};
  for (const std::size_t index : order_by(team, arrived, key_of)) {
    sorted.add(arrived.segments[index]);
    team.tick();
  }
  return sorted;
}

template <KmerWord Word>
std::vector<Edge> find_edges(Team& team, const Segments& unitigs, std::uint64_t first_number) {
  const auto visits =
      visit_junctions<Word, NumberedEnd>(team, unitigs, [&](std::size_t index, int end) {
        return NumberedEnd{first_number + index, end};
      });
  const auto judge = [](std::span<const Visit<Word, NumberedEnd>> junction, const auto& reply) {
    for (const Visit<Word, NumberedEnd>& from : junction) {
      for (const Visit<Word, NumberedEnd>& to : junction) {
        if (from.dock.has_edge_to(to.dock)) reply(from.port, {from.details, to.details});
      }
    }
  };
  std::vector<Edge> edges;
  answer_visits<Edge>(team, visits, judge, [&](Port, const Edge& edge) { edges.push_back(edge); });
  sort_attending(team, edges);
  return edges;
}

}  // namespace

NumberedGraph number_unitigs(Team& team, Segments unitigs) {
  return with_word_for(unitigs.k(), [&]<KmerWord Word>(Word) {
    NumberedGraph graph{.unitigs = sort_across_ranks<Word>(team, std::move(unitigs))};
    graph.first_number = sum_below(team, graph.unitigs.size());
    graph.edges = find_edges<Word>(team, graph.unitigs, graph.first_number);
    return graph;
  });
}

}  // namespace kmer
