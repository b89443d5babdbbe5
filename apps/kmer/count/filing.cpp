#include "count/filing.hpp"

#include <algorithm>

#include "crew/collectives.hpp"
#include "libraries.hpp"

namespace kmer {
namespace {

/// All wait for the slowest after each round, which for shorter ones would cost much.
constexpr std::uint64_t least_slice_bytes = 8 << 20;

struct Report {
  std::optional<int> generation;
  relay::Rank rank = 0;
  int rounds_done = 0;
  bool is_discarded = false;
};

struct Decision {
  /// A process that has the partition. Without one, all start afresh.
  std::optional<relay::Rank> giver;
  int rounds_done = 0;
};

Decision decide(std::span<const Report> by_rank) {
  Decision decision;
  for (relay::Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const Report& report = by_rank[rank];
    if (!report.generation) continue;
    if (!decision.giver) decision.giver = rank;
    if (report.is_discarded || report.generation != by_rank[*decision.giver].generation) return {};
    // A round that was done for anyone has arrived everywhere.
    decision.rounds_done = std::max(decision.rounds_done, report.rounds_done);
  }
  return decision;
}

/// Each process says which rank it had, so it does not matter how many generations lie between.
std::vector<relay::Rank> find_successors(std::span<const Report> by_rank) {
  std::vector<relay::Rank> successors;
  for (relay::Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (!by_rank[rank].generation) continue;
    const std::size_t earlier = by_rank[rank].rank;
    successors.resize(std::max(successors.size(), earlier + 1), Partition::lost);
    successors[earlier] = rank;
  }
  return successors;
}

}  // namespace

template <KmerWord Word>
void Filing<Word>::open(Team& team, const Reads& reads, std::uint64_t bases,
                        std::uint64_t most_bytes, bool spares_lead) {
  if (buckets_.range().size() < partition_.buckets_per_rank()) discard();
  if (!partition_.has_room_for_a_layer()) discard();
  if (generation_ && reads.fingerprint_of_rounds() != fingerprint_) discard();
  const std::vector<Report> reports =
      gather(team, Report{generation_, rank_, rounds_done_, is_discarded_});
  const Decision decision = broadcast(team, decide(reports));
  if (decision.giver) {
    const std::vector<relay::Rank> successors = broadcast(team, find_successors(reports));
    hand_to_newcomers(team, *decision.giver);
    partition_.renumber(successors);
    if (rounds_done_ == decision.rounds_done) buckets_.roll_back();
    partition_.note_rounds_filed(decision.rounds_done);
  } else {
    *this = {};
    plain_rounds_ = reads.count_rounds(least_slice_bytes);
  }
  partition_.add_layer(spares_lead ? lead + 1 : lead, team.size(), bases);
  buckets_.grow_to(partition_.buckets_per_rank(), most_bytes);
  buckets_.mark();
  fingerprint_ = reads.fingerprint_of_rounds();
  generation_ = team.job().generation();
  rank_ = team.rank();
  rounds_done_ = 0;
}

template <KmerWord Word>
void Filing<Word>::end_round(Team& team) {
  buckets_.mark();
  ++rounds_done_;
  const BucketRange own = buckets_.range();
  buckets_.set_range({own.begin, least_of(team, own.end)});
}

template <KmerWord Word>
bool Filing<Word>::begin_next_pass() {
  const BucketRange last = buckets_.range();
  const int left = partition_.buckets_per_rank() - last.end;
  if (left == 0) return false;
  // To ask for too many costs only their traffic, and to ask for too few may cost a pass.
  buckets_.set_range({last.end, last.end + std::min(left, last.size() + last.size() / 8 + 1)});
  return true;
}

template <KmerWord Word>
void Filing<Word>::discard() {
  buckets_ = {};
  is_discarded_ = true;
}

template <KmerWord Word>
void Filing<Word>::hand_to_newcomers(Team& team, relay::Rank giver) {
  std::vector<relay::Rank> newcomers;
  auto asking = begin_epoch<char>(team, [&](char, relay::Rank from) { newcomers.push_back(from); });
  if (!generation_) asking.send(giver, {});
  asking.finish();

  std::vector<int> given;
  auto giving = begin_epoch<int>(team, [&](int number, relay::Rank) { given.push_back(number); });
  for (const relay::Rank newcomer : newcomers) {
    giving.send(newcomer, plain_rounds_);
    for (const int number : partition_.to_numbers()) giving.send(newcomer, number);
  }
  giving.finish();
  if (generation_) return;
  plain_rounds_ = given.front();
  partition_ = Partition::from_numbers(std::span{given}.subspan(1));
}

template class Filing<Narrow>;
template class Filing<Wide>;
template class Filing<Huge>;

}  // namespace kmer
