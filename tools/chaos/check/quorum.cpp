#include "check/quorum.hpp"

#include <algorithm>
#include <map>

#include "check/losses.hpp"
#include "record/moment.hpp"

namespace chaos {
namespace {

/// In the order in which they outweigh each other on one node.
enum class Standing { on_probation, in_doubt, proven };
/// By host and launcher.
using Standings = std::map<std::pair<std::string, int>, Standing>;

Standings::key_type launcher_of(const Generation& generation, Rank rank) {
  const Process* const process = generation.members[rank].process;
  return {generation.lineup.hosts[rank], process != nullptr ? process->launcher_pid : 0};
}

bool has_failed_in(const Generation& generation, Moment step) {
  return std::ranges::any_of(generation.members, [&](const Member& member) {
    return member.stint != nullptr && member.stint->failed_step == name_of(step);
  });
}

/// A commit proves all who took part, unless they have started afresh. So may a part of a resumable
/// phase, or the restore that keeps it, and the records don't show how large that was.
Standing earned_in(const Generation& generation, bool may_have_kept_a_part) {
  Standing earned = may_have_kept_a_part || has_failed_in(generation, Moment::resumable)
                        ? Standing::in_doubt
                        : Standing::on_probation;
  for (const Member& member : generation.members) {
    if (member.stint == nullptr ||
        std::ranges::all_of(member.stint->commits, &CommitSeen::is_restore))
      continue;
    const bool is_afresh =
        member.process->state->may_start_afresh && member.stint->commits.front().phase == 0;
    if (member.has_gone_on() && !is_afresh) return Standing::proven;
    earned = Standing::in_doubt;
  }
  return earned;
}

/// Any launcher that is not among them is new, and on probation.
Standings standings_before(const History& history, const Generation& last) {
  Standings standings;
  bool has_resumable_phase_failed = false;
  for (const Generation& generation : history.generations()) {
    if (generation.lineup.generation >= last.lineup.generation) break;
    const Standing earned = generation.lineup.generation == 0
                                ? Standing::proven
                                : earned_in(generation, has_resumable_phase_failed);
    has_resumable_phase_failed |= has_failed_in(generation, Moment::resumable);
    const Ranks seats = find_seats(history, generation);
    Standings next;
    for (Rank rank = 0; rank < generation.size(); ++rank) {
      const auto launcher = launcher_of(generation, rank);
      if (!seats.contains(rank)) next[launcher] = std::max(earned, standings[launcher]);
    }
    standings = std::move(next);
  }
  return standings;
}

/// Where the records can't show who wins a tie, one node still does: the one that fared better.
int fate_of(const Generation& generation, int node) {
  int fate = 0;
  for (Rank rank = 0; rank < generation.size(); ++rank) {
    const Member& member = generation.members[rank];
    if (generation.lineup.nodes[rank] != node) continue;
    if (member.has_gone_on()) return 1;
    if (member.stint != nullptr && member.stint->refusal) fate = -1;
  }
  return fate;
}

/// A node that has only seats votes too, if an applicant there was in time.
bool may_have_a_third_voter(const History& history, const Generation& generation,
                            const std::map<int, Ranks>& ranks_by_node) {
  for (Rank rank = 0; rank < generation.size(); ++rank) {
    if (ranks_by_node.contains(generation.lineup.nodes[rank])) continue;
    const Member& seat = generation.members[rank];
    const auto may_be_awaited = [&](const Process& process) {
      return process.launch_rank == seat.launch_rank &&
             process.started_at > seat.process->started_at &&
             process.started_at < generation.formed_at + history.clock_skew();
    };
    if (seat.process == nullptr || std::ranges::any_of(history.processes(), may_be_awaited))
      return true;
  }
  return false;
}

/// The second of two nodes, if it is proven and the first is on probation.
std::optional<int> find_preferred(const History& history, const Generation& generation) {
  const Ranks seats = find_seats(history, generation);
  std::map<int, Ranks> ranks_by_node;
  for (Rank rank = 0; rank < generation.size(); ++rank) {
    if (!seats.contains(rank)) ranks_by_node[generation.lineup.nodes[rank]].insert(rank);
  }
  if (ranks_by_node.size() != 2) return std::nullopt;
  Standings standings = standings_before(history, generation);
  const auto standing_of = [&](int node) {
    Standing standing = Standing::on_probation;
    for (const Rank rank : ranks_by_node[node])
      standing = std::max(standing, standings[launcher_of(generation, rank)]);
    return standing;
  };
  const int first = ranks_by_node.begin()->first;
  const int second = ranks_by_node.rbegin()->first;
  if (standing_of(first) == Standing::proven || standing_of(second) == Standing::on_probation)
    return std::nullopt;
  const bool is_sure = standing_of(first) == Standing::on_probation &&
                       standing_of(second) == Standing::proven &&
                       !may_have_a_third_voter(history, generation, ranks_by_node);
  if (is_sure || fate_of(generation, second) > fate_of(generation, first)) return second;
  return std::nullopt;
}

}  // namespace

Ranks find_seats(const History& history, const Generation& generation) {
  Ranks absent;
  for (Rank rank = 0; rank < generation.size(); ++rank) {
    if (generation.members[rank].stint == nullptr && !generation.lineup.is_newcomer(rank))
      absent.insert(rank);
  }
  if (absent.empty()) return {};
  Ranks lost_before;
  for (const Member& member : generation.members) {
    if (member.stint == nullptr) continue;
    const auto& failure = member.stint->failure;
    // An interim has a loss from its start, which goes before these reasons.
    if (failure && (failure->reason == "regrouping" || failure->reason == "broken_link")) return {};
    if (failure && failure->reason == "lost") absent = absent & failure->lost;
    if (member.stint == &member.process->stints.front()) continue;
    const Stint& before = *(member.stint - 1);
    const Losses losses{history, history.generation_of(before)};
    lost_before = lost_before | losses.nameable(before.rank, generation.formed_at) |
                  losses.left_before(any_epoch, generation.formed_at);
  }
  Ranks seats;
  for (const Rank rank : absent) {
    if (lost_before.contains(generation.lineup.previous_ranks[rank])) seats.insert(rank);
  }
  return seats;
}

Quorum::Quorum(const History& history, const Generation& generation)
    : history_(history),
      generation_(generation),
      nodes_(generation.lineup.nodes.begin(), generation.lineup.nodes.end()),
      preferred_(find_preferred(history, generation)) {}

Nodes Quorum::nodes_of(const Ranks& ranks) const {
  Nodes nodes;
  for (const Rank rank : ranks) nodes.insert(generation_.lineup.nodes.at(rank));
  return nodes;
}

/// To exit after a refusal is not to leave in good order, or a minority would lower its own quorum.
Nodes Quorum::left_by(Seconds time) const {
  Nodes with_leavers;
  Nodes with_others;
  for (Rank rank = 0; rank < generation_.size(); ++rank) {
    const Member& member = generation_.members[rank];
    if (member.process != nullptr && member.process->killed.earliest <= time) continue;
    const bool has_left = member.process != nullptr &&
                          member.process->left_at <= time + history_.clock_skew() &&
                          member.agent_killed.latest > member.process->left_at &&
                          (member.stint == nullptr || !member.stint->refusal);
    (has_left ? with_leavers : with_others).insert(generation_.lineup.nodes[rank]);
  }
  return with_leavers - with_others;
}

bool Quorum::is_met(const Nodes& voters, const Nodes& left) const {
  const Nodes counted = nodes_ - left;
  const std::size_t votes = (voters & counted).size();
  if (2 * votes != counted.size()) return 2 * votes > counted.size();
  if (preferred_ && counted.contains(*preferred_)) return voters.contains(*preferred_);
  return counted.empty() || voters.contains(*counted.begin());
}

}  // namespace chaos
