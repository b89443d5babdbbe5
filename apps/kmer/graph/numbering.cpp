#include "graph/numbering.hpp"

#include <algorithm>
#include <utility>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "graph/meeting.hpp"
#include "graph/shipping.hpp"

namespace kmer {
namespace {

/// Where a unitig comes in the output: by a hash of its first k-mer, which loads the ranks evenly.
template <KmerWord Word>
struct SortKey {
  std::uint32_t hash = 0;
  const Segments* unitigs = nullptr;
  std::size_t index = 0;

  Word first_kmer() const { return (*unitigs)[index].template word_at<Word>(0, unitigs->k()); }
  bool operator<(const SortKey& other) const {
    return hash != other.hash ? hash < other.hash : first_kmer() < other.first_kmer();
  }
};

/// An end of a unitig, as the owner of its junction remembers it through all rounds.
struct Caller {
  std::uint64_t unitig : 52 = 0;
  std::uint64_t round : 8 = 0;
  std::uint64_t end : 1 = 0;
  std::uint64_t side : 1 = 0;
  bool is_one_sided : 1 = false;
  bool is_first_at_junction : 1 = false;

  NumberedEnd numbered() const { return {unitig, static_cast<int>(end)}; }
};

template <KmerWord Word>
class Numbering {
 public:
  Numbering(Team& team, Segments& unitigs, BatchOrder order)
      : team_(team), order_(order), unitigs_(unitigs.k()) {
    // With eight edges, in a vector that grows and as text.
    constexpr std::uint64_t most_bytes_beside_the_bases = 400;
    spans_.resize(
        rounds_for(team, unitigs, unitigs.bases() + most_bytes_beside_the_bases * unitigs.size()));
    sort_across_ranks(unitigs);
    team.return_freed_memory_if_limited();
    give_numbers();
    find_callers();
  }

  int rounds() const { return static_cast<int>(spans_.size()); }

  /// Collective.
  Batch batch(int round) {
    const Span& span = spans_[round];
    Batch batch{Segments{unitigs_.k()}, span.first_number, find_edges(round),
                team_.is_lead() && round == 0};
    for (std::size_t index = span.first_index; index < span.first_index + span.size; ++index) {
      batch.unitigs.add(unitigs_[index]);
      team_.tick();
    }
    return batch;
  }

 private:
  /// This process's unitigs of one round.
  struct Span {
    std::size_t first_index = 0;
    std::size_t size = 0;
    std::uint64_t first_number = 0;
  };

  std::pair<relay::Rank, int> rank_and_round_of(std::uint32_t hash) const {
    const int slot = spread_by_hash(hash, team_.size() * rounds());
    if (order_ == BatchOrder::rank_by_rank) return {slot / rounds(), slot % rounds()};
    return {slot % team_.size(), slot / team_.size()};
  }

  void sort_across_ranks(Segments& unitigs) {
    using Hash = std::uint32_t;
    std::vector by_round(rounds(), Shipment<Hash>{Segments{unitigs_.k()}, {}});
    const auto address_of = [&](std::size_t index) {
      const auto hash =
          static_cast<Hash>(spreading_hash(unitigs[index].word_at<Word>(0, unitigs.k())));
      return Address<Hash>{rank_and_round_of(hash).first, hash};
    };
    ship<Hash>(team_, unitigs, address_of, [&](const Segment& unitig, Hash hash) {
      by_round[rank_and_round_of(hash).second].add(unitig, hash);
    });
    for (int round = 0; round < rounds(); ++round) {
      const Shipment<Hash> arrived = std::move(by_round[round]);
      spans_[round] = {.first_index = unitigs_.size(), .size = arrived.segments.size()};
      const auto key_of = [&](std::size_t index) {
        return SortKey<Word>{arrived.labels[index], &arrived.segments, index};
      };
      for (const std::size_t index : order_by(team_, arrived.segments, key_of)) {
        unitigs_.add(arrived.segments[index]);
        team_.tick();
      }
    }
  }

  void give_numbers() {
    const bool is_by_rank = order_ == BatchOrder::rank_by_rank;
    std::uint64_t earlier = is_by_rank ? sum_below(team_, unitigs_.size()) : 0;
    for (Span& span : spans_) {
      span.first_number = earlier + (is_by_rank ? 0 : sum_below(team_, span.size));
      earlier += is_by_rank ? span.size : add_up(team_, span.size);
    }
  }

  void find_callers() {
    const auto describe = [&](std::size_t index, int end) {
      const auto span = std::ranges::upper_bound(spans_, index, {}, &Span::first_index) - 1;
      return Caller{.unitig = span->first_number + (index - span->first_index),
                    .round = static_cast<std::uint64_t>(span - spans_.begin()),
                    .end = static_cast<std::uint64_t>(end)};
    };
    callers_.reserve(room_for_ends(team_, unitigs_));
    visit_junctions<Word, Caller>(team_, unitigs_, describe, [&](const auto& visits) {
      for (std::size_t at = 0; at < visits.size(); ++at) {
        const Dock<Word>& dock = visits[at].dock;
        Caller& caller = callers_.emplace_back(visits[at].details);
        caller.side = dock.side();
        caller.is_one_sided = dock.is_one_sided();
        caller.is_first_at_junction = at == 0 || visits[at - 1].dock.junction() != dock.junction();
        team_.tick();
      }
    });
  }

  std::vector<Edge> find_edges(int round) {
    const std::vector<std::uint64_t> first_numbers =
        broadcast(team_, gather(team_, spans_[round].first_number));
    std::vector<Edge> edges;
    auto epoch =
        begin_epoch<Edge>(team_, [&](const Edge& edge, relay::Rank) { edges.push_back(edge); });
    for (auto junction = callers_.begin(), from = junction; from != callers_.end(); ++from) {
      if (from->is_first_at_junction) junction = from;
      if (from->round != round) continue;
      const auto owner = static_cast<relay::Rank>(
          std::ranges::upper_bound(first_numbers, from->numbered().unitig()) -
          first_numbers.begin() - 1);
      for (auto to = junction;
           to == junction || (to != callers_.end() && !to->is_first_at_junction); ++to) {
        if (from->is_one_sided || from->side != to->side)
          epoch.send(owner, {from->numbered(), to->numbered()});
      }
    }
    epoch.finish();
    sort_attending(team_, edges);
    return edges;
  }

  Team& team_;
  BatchOrder order_;
  /// In the order of their numbers.
  Segments unitigs_;
  std::vector<Span> spans_;
  /// Of this process's junctions, with those of one junction together.
  std::vector<Caller> callers_;
};

}  // namespace

void number_unitigs(Team& team, Segments unitigs, BatchOrder order,
                    const std::function<void(const Batch&)>& take) {
  with_word_for(unitigs.k(), [&]<KmerWord Word>(Word) {
    Numbering<Word> numbering{team, unitigs, order};
    for (int round = 0; round < numbering.rounds(); ++round) take(numbering.batch(round));
  });
}

}  // namespace kmer
