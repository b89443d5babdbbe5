#include "graph/cleaning.hpp"

#include <array>
#include <cmath>
#include <utility>

#include "crew/collectives.hpp"
#include "graph/compaction.hpp"
#include "graph/meeting.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

/// What a junction needs to know of a unitig.
template <KmerWord Word>
struct Profile {
  Dock<Word> other_dock;
  /// No two unitigs share it, so it orders them as their texts do.
  Word first_kmer = 0;
  std::uint64_t kmers = 0;
  std::uint64_t occurrences = 0;
};

/// What a junction has seen of one end of a short unitig.
struct Findings {
  bool has_edge = false;
  bool is_outweighed_by_sibling = false;
  bool is_outweighed_by_parallel = false;
};

using BothEnds = std::array<Findings, 2>;

template <KmerWord Word>
using Caller = Visit<Word, Profile<Word>>;

template <KmerWord Word>
bool is_stronger(const Profile<Word>& one, const Profile<Word>& other) {
  // The means, compared without rounding.
  const Wide one_weight = Wide{one.occurrences} * other.kmers;
  const Wide other_weight = Wide{other.occurrences} * one.kmers;
  if (one_weight != other_weight) return one_weight > other_weight;
  if (one.kmers != other.kmers) return one.kmers > other.kmers;
  return one.first_kmer < other.first_kmer;
}

template <KmerWord Word>
bool outweighs(const Profile<Word>& one, const Profile<Word>& other, double ratio) {
  // In whole numbers, so that a mean of exactly that ratio is judged alike on every machine.
  constexpr std::uint64_t million = 1'000'000;
  const auto millionths = static_cast<std::uint64_t>(std::llround(ratio * million));
  return is_stronger(one, other) && Wide{other.occurrences} * one.kmers * million <=
                                        Wide{one.occurrences} * other.kmers * millionths;
}

template <KmerWord Word>
Findings examine(const Caller<Word>& end, std::span<const Caller<Word>> junction,
                 const CleaningRules& rules) {
  Findings findings;
  for (const Caller<Word>& other : junction) {
    findings.has_edge |= end.dock.has_edge_to(other.dock);
    if (other.dock != end.dock || !outweighs(other.details, end.details, rules.ratio)) continue;
    findings.is_outweighed_by_sibling = end.details.kmers <= rules.tip_kmers;
    findings.is_outweighed_by_parallel |=
        std::max(end.details.kmers, other.details.kmers) <= rules.bubble_kmers &&
        other.details.other_dock == end.details.other_dock;
  }
  return findings;
}

/// Long unitigs get no findings, and so are never removed.
template <KmerWord Word>
std::vector<BothEnds> examine_all(Team& team, const Segments& unitigs, const CleaningRules& rules) {
  const int k = unitigs.k();
  const auto describe = [&](std::size_t index, int end) {
    const Segment unitig = unitigs[index];
    return Profile<Word>{dock_of_segment<Word>(unitig, 1 - end, k), unitig.word_at<Word>(0, k),
                         unitigs.kmers_in(index), unitig.occurrences()};
  };
  const auto judge = [&](std::span<const Caller<Word>> junction, const auto& reply) {
    for (const Caller<Word>& end : junction) {
      if (end.details.kmers > std::max(rules.tip_kmers, rules.bubble_kmers)) continue;
      reply(end.port, examine<Word>(end, junction, rules));
    }
  };
  auto findings = gated_vector<BothEnds>(unitigs.size());
  visit_junctions<Word, Profile<Word>>(team, unitigs, describe, [&](const auto& visits) {
    answer_visits<Findings>(team, visits, judge, [&](Port port, const Findings& found) {
      findings[port.index()][port.end()] = found;
    });
  });
  return findings;
}

bool is_tip(const BothEnds& ends) {
  if (ends[front].has_edge == ends[back].has_edge) return false;
  return ends[ends[front].has_edge ? front : back].is_outweighed_by_sibling;
}

}  // namespace

Cleaning clean(Team& team, Segments& unitigs, const CleaningRules& rules) {
  Cleaning cleaning;
  while (true) {
    const std::vector<BothEnds> findings = with_word_for(
        unitigs.k(), [&]<KmerWord Word>(Word) { return examine_all<Word>(team, unitigs, rules); });
    Segments kept{unitigs.k()};
    std::uint64_t tips = 0;
    std::uint64_t bubbles = 0;
    unitigs.consume([&](std::size_t index, const Segment& unitig) {
      team.tick();
      if (is_tip(findings[index])) {
        ++tips;
      } else if (findings[index][front].is_outweighed_by_parallel) {
        ++bubbles;
      } else {
        kept.add(unitig);
      }
    });
    unitigs = std::move(kept);
    tips = add_up(team, tips);
    bubbles = add_up(team, bubbles);
    if (tips + bubbles == 0) return cleaning;
    cleaning = {cleaning.tips + tips, cleaning.bubbles + bubbles, cleaning.rounds + 1};
    unitigs = compact(team, std::move(unitigs));
  }
}

}  // namespace kmer
