#include "state_checker.hpp"

#include <set>

#include "troubles.hpp"

namespace relay::sim {
namespace {

/// The ranks that went by Relay's choice alone: by no crash, shortage, signal, pause limit or full
/// timeout, and not because their program ended.
RankSet chosen_losses(const Stage& stage, const Cohort& cohort, const Cohort& next) {
  const Troubles troubles{stage, cohort, Troubles::Choices::excuse_nothing};
  const RankSet kept = cohort.ranks_of(next.roster.members);
  RankSet chosen;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    const MemberRecord& record = cohort.records[rank];
    const Body& body = *record.body;
    const bool has_failed = (body.has_crashed && body.ended_at <= next.founded_at) ||
                            body.agent.must_leave || troubles.is_unfit(body, next.founded_at) ||
                            troubles.may_name_agent(record.agent, next.founded_at);
    const bool was_sent_away =
        record.refused_at != never || (record.verdict && record.verdict->lost.contains(rank));
    const bool has_quit = body.ended_at <= next.founded_at && !was_sent_away;
    if (!kept.contains(rank) && !has_failed && !has_quit) chosen.insert(rank);
  }
  return chosen;
}

const Cohort& last_to_commit(Population& population, const Cohort& cohort) {
  const Cohort* committers = &cohort;
  while (committers->roster.generation > 0 && !committers->has_committed())
    committers = population.find_cohort(committers->roster.previous_id);
  return *committers;
}

/// The eviction of a working host is no failure, so it leaves all the copies for those that follow.
void check_evictions(Population& population, const Cohort& cohort, const Cohort& next) {
  const Cohort& committers = last_to_commit(population, cohort);
  const RankSet gone =
      committers.ranks_of(committers.roster.members) - committers.ranks_of(next.roster.members);
  std::set<std::uint64_t> lost;
  std::set<std::uint64_t> failed;
  for (const Rank rank : gone.ranks()) {
    const MemberRecord& record = committers.records[rank];
    const Body& body = *record.body;
    if (committers.roster.begins_with_hand_over && body.agent.has_notice && record.has_committed())
      continue;
    if (record.has_left_at_commit && record.has_finished) continue;
    const std::uint64_t node = committers.roster.members[rank].node_key;
    lost.insert(node);
    if (body.has_crashed || !body.agent.was_evicted_in_health) failed.insert(node);
  }
  const int copies = population.stage.scenario.spare_nodes;
  if (std::ssize(failed) <= copies && std::ssize(lost) > copies) {
    population.stage.report("Chosen losses", "an eviction has cost generation {} its last commit",
                            next.roster.generation);
  }
}

/// A choice must allow for all that was lost before its alarm. It can't foresee what comes after.
void check_regroup(Population& population, const Cohort& cohort, const Cohort& next) {
  Stage& stage = population.stage;
  const RankSet chosen = chosen_losses(stage, cohort, next);
  if (chosen.empty()) return;
  const Cohort& committers = last_to_commit(population, cohort);

  const Time alarm = Troubles{stage, cohort}.first_alarm();
  std::set<std::uint64_t> lost_nodes;
  bool was_a_holder_chosen = false;
  bool is_a_holder_left = false;
  for (const Member& holder : committers.roster.members) {
    const Rank rank = cohort.roster.rank_of(holder.incarnation);
    const bool is_member = rank != Roster::newcomer;
    was_a_holder_chosen |= is_member && chosen.contains(rank);
    if (!is_member || chosen.contains(rank) ||
        (cohort.body_of(rank).has_crashed && cohort.body_of(rank).ended_at < alarm)) {
      lost_nodes.insert(holder.node_key);
    } else {
      is_a_holder_left = true;
    }
  }
  if (was_a_holder_chosen &&
      (std::ssize(lost_nodes) > stage.scenario.spare_nodes || !is_a_holder_left)) {
    stage.report("Chosen losses", "generation {} lacks {} nodes of the last commit",
                 next.roster.generation, lost_nodes.size());
  }
}

}  // namespace

void check_state(Population& population) {
  if (!population.stage.scenario.keeps_state) return;
  for (const Cohort& next : population.cohorts) {
    const Cohort* const cohort = population.find_cohort(next.roster.previous_id);
    if (cohort == nullptr) continue;
    check_regroup(population, *cohort, next);
    check_evictions(population, *cohort, next);
  }
}

}  // namespace relay::sim
