#include "graph/compaction.hpp"

#include <string>
#include <utility>
#include <variant>

#include "dna/hash.hpp"
#include "graph/meeting.hpp"
#include "graph/shipping.hpp"
#include "paths/chains.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

using Plain = std::monostate;

template <KmerWord Word>
std::vector<Partners> find_partners(Team& team, const Segments& segments) {
  const auto judge = [](std::span<const Visit<Word, Plain>> ends, const auto& reply) {
    if (ends.size() != 2 || ends[0].dock.side() == ends[1].dock.side()) return;
    reply(ends[0].port, ends[1].port);
    reply(ends[1].port, ends[0].port);
  };
  auto partners = gated_vector<Partners>(segments.size());
  const auto meet = [&](const auto& visits) {
    answer_visits<Port>(team, visits, judge, [&](Port port, Port partner) {
      partners[port.index()][port.end()] = partner;
    });
  };
  visit_junctions<Word, Plain>(
      team, segments, [](auto, auto) { return Plain{}; }, meet);
  return partners;
}

/// The segments that have a partner. The others are unitigs already, and need no place in a chain.
struct Joints {
  std::vector<bool> is_joined;
  /// Only of those, which the ports count from zero.
  std::vector<Partners> partners;
};

Joints keep_the_joined(Team& team, const std::vector<Partners>& partners) {
  struct Notice {
    Port port;
    Port renumbered_partner;
  };
  Joints joints;
  auto new_indices = gated_vector<std::size_t>(partners.size());
  std::size_t count = 0;
  for (std::size_t index = 0; index < partners.size(); ++index) {
    team.tick();
    joints.is_joined.push_back(std::ranges::any_of(partners[index], &Port::exists));
    if (joints.is_joined.back()) new_indices[index] = count++;
  }
  joints.partners = gated_vector<Partners>(count);
  auto epoch = begin_epoch<Notice>(team, [&](const Notice& notice, relay::Rank) {
    joints.partners[new_indices[notice.port.index()]][notice.port.end()] =
        notice.renumbered_partner;
  });
  for (std::size_t index = 0; index < partners.size(); ++index) {
    for (const int end : {front, back}) {
      if (const Port partner = partners[index][end]; partner.exists())
        epoch.send(partner.rank(), {partner, Port{team.rank(), new_indices[index], end}});
    }
  }
  epoch.finish();
  return joints;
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

/// Adds to `unitigs`.
void assemble(Team& team, const Shipment<Place>& pieces, Segments& unitigs) {
  const int k = pieces.segments.k();
  const std::vector<std::size_t> order = order_by(team, pieces.segments, [&](std::size_t index) {
    const Place& place = pieces.labels[index];
    return std::pair{place.head, std::uint64_t{place.position}};
  });
  std::string bases;
  std::string piece;
  for (auto next = order.begin(); next != order.end();) {
    const Place& first = pieces.labels[*next];
    std::uint64_t occurrences = 0;
    bases.clear();
    for (; next != order.end() && pieces.labels[*next].head == first.head; ++next) {
      team.tick();
      pieces.segments[*next].spell(piece);
      if (pieces.labels[*next].is_flipped) flip(piece);
      bases.append(piece, bases.empty() ? 0 : k - 1);
      occurrences += pieces.segments[*next].occurrences();
    }
    if (first.is_on_cycle) {
      respell_cycle(bases, k);
    } else {
      respell_path(bases);
    }
    unitigs.add(bases, occurrences);
  }
}

/// Leaves only the joined in `segments`, and returns the others, spelled as unitigs.
Segments take_whole_ones(Team& team, Segments& segments, const std::vector<bool>& is_joined) {
  Segments joined{segments.k()};
  Segments whole{segments.k()};
  std::string bases;
  segments.consume([&](std::size_t index, const Segment& segment) {
    team.tick();
    if (is_joined[index]) {
      joined.add(segment);
    } else {
      segment.spell(bases);
      respell_path(bases);
      whole.add(bases, segment.occurrences());
    }
  });
  segments = std::move(joined);
  return whole;
}

/// Not the port's own rank: the lower end of a chain is its head, so the low ranks would get the
/// most, and one minimizer may have most of the rest.
relay::Rank new_home_of(Port port, const Team& team) {
  return spread(Wide{port.index()} << 64 | static_cast<Narrow>(port.rank()), team.size());
}

}  // namespace

Segments compact(Team& team, Segments segments) {
  team.return_freed_memory_if_limited();
  Joints joints = with_word_for(segments.k(), [&]<KmerWord Word>(Word) {
    return keep_the_joined(team, find_partners<Word>(team, segments));
  });
  Segments whole = take_whole_ones(team, segments, joints.is_joined);
  Segments unitigs{segments.k()};
  ship<Plain>(
      team, whole,
      [&](std::size_t index) {
        return Address<Plain>{new_home_of({team.rank(), index, front}, team), {}};
      },
      [&](const Segment& unitig, Plain) { unitigs.add(unitig); });

  team.return_freed_memory_if_limited();
  std::vector<Place> places = place_in_chains(team, std::move(joints.partners));
  Shipment<Place> pieces{Segments{segments.k()}, {}};
  ship<Place>(
      team, segments,
      [&](std::size_t index) {
        return Address<Place>{new_home_of(places[index].head, team), places[index]};
      },
      [&](const Segment& piece, const Place& place) { pieces.add(piece, place); });
  places = std::vector<Place>{};
  assemble(team, pieces, unitigs);
  return unitigs;
}

}  // namespace kmer
