#include "graph/compaction.hpp"

#include <string>
#include <utility>
#include <variant>

#include "dna/hash.hpp"
#include "graph/chains.hpp"
#include "graph/meeting.hpp"
#include "graph/shipping.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

template <KmerWord Word>
std::vector<Partners> find_partners(Team& team, const Segments& segments) {
  using Plain = std::monostate;
  const auto visits =
      visit_junctions<Word, Plain>(team, segments, [](auto, auto) { return Plain{}; });
  const auto judge = [](std::span<const Visit<Word, Plain>> ends, const auto& reply) {
    if (ends.size() != 2 || ends[0].dock.side() == ends[1].dock.side()) return;
    reply(ends[0].port, ends[1].port);
    reply(ends[1].port, ends[0].port);
  };
  auto partners = gated_vector<Partners>(segments.size());
  answer_visits<Port>(team, visits, judge, [&](Port port, Port partner) {
    partners[port.index()][port.end()] = partner;
  });
  return partners;
}

void respell_path(std::string& bases) {
  std::string other_strand = bases;
  flip(other_strand);
  if (other_strand < bases) bases.swap(other_strand);
}

/// The text of a cycle ends with its first k - 1 bases.
void respell_cycle(std::string& bases, int k) {
  const std::size_t overlap = k - 1;
  const std::size_t kmers = bases.size() - overlap;
  RollingKmer<Huge> window{k};
  for (std::size_t at = 0; at < overlap; ++at) window.slide(code_of(bases[at]));
  Huge lowest = ~Huge{0};
  std::size_t lowest_start = 0;
  bool is_on_this_strand = true;
  for (std::size_t start = 0; start < kmers; ++start) {
    window.slide(code_of(bases[start + overlap]));
    if (window.canonical() >= lowest) continue;
    lowest = window.canonical();
    lowest_start = start;
    is_on_this_strand = window.is_canonical();
  }
  if (!is_on_this_strand) {
    flip(bases);
    lowest_start = kmers - 1 - lowest_start;
  }
  bases = bases.substr(lowest_start) + bases.substr(overlap, lowest_start);
}

Segments assemble(Team& team, const Shipment<Place>& pieces) {
  const int k = pieces.segments.k();
  const std::vector<std::size_t> order = order_by(team, pieces, [](const Place& place) {
    return std::pair{place.head, place.position};
  });
  Segments unitigs{k};
  std::string bases;
  std::string piece;
  for (auto next = order.begin(); next != order.end();) {
    const Place& first = pieces.labels[*next];
    std::uint64_t occurrences = 0;
    bases.clear();
    for (; next != order.end() && pieces.labels[*next].head == first.head; ++next) {
      team.tick();
      piece = pieces.segments[*next].bases;
      if (pieces.labels[*next].is_flipped) flip(piece);
      bases.append(piece, bases.empty() ? 0 : k - 1);
      occurrences += pieces.segments[*next].occurrences;
    }
    if (first.is_on_cycle) {
      respell_cycle(bases, k);
    } else {
      respell_path(bases);
    }
    unitigs.add({bases, occurrences});
  }
  return unitigs;
}

}  // namespace

Segments compact(Team& team, const Segments& segments) {
  const std::vector<Place> places = with_word_for(segments.k(), [&]<KmerWord Word>(Word) {
    return place_in_chains(team, find_partners<Word>(team, segments));
  });
  // Not to the head's own rank: the lower end is the head, so the low ranks would get the most.
  return assemble(team, ship<Place>(team, segments, [&](std::size_t index) {
                    const Port head = places[index].head;
                    const Wide name = Wide{head.index()} << 64 | static_cast<Narrow>(head.rank());
                    return Address<Place>{spread(name, team.size()), places[index]};
                  }));
}

}  // namespace kmer
