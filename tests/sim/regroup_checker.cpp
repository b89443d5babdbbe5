#include "regroup_checker.hpp"

#include <algorithm>

#include "troubles.hpp"

namespace relay::sim {
namespace {

const Cohort* parent_of(const Cohort& cohort, const std::list<Cohort>& cohorts) {
  const auto found = std::ranges::find_if(
      cohorts, [&](const Cohort& other) { return other.roster.id == cohort.roster.previous_id; });
  return found == cohorts.end() ? nullptr : &*found;
}

bool descends_from(const Cohort* cohort, const Cohort& ancestor, const std::list<Cohort>& cohorts) {
  while (cohort != nullptr && cohort != &ancestor) cohort = parent_of(*cohort, cohorts);
  return cohort != nullptr;
}

Time founded_at(const Cohort& cohort) {
  return std::ranges::min(cohort.records, {}, &MemberRecord::entered_at).entered_at;
}

bool has_finished_an_epoch(const Cohort& cohort) {
  return std::ranges::any_of(cohort.records, [](const MemberRecord& record) {
    return std::ranges::any_of(
        record.outcomes, [](const auto& entry) { return entry.second.status == Status::done; });
  });
}

/// Ranks are dense and mapped from the old ones, and the job does not outgrow its launch.
void check_seats(Stage& stage, const Cohort& cohort, const Cohort& parent) {
  const Roster& roster = cohort.roster;
  if (roster.size() > roster.launch_size)
    stage.report("regroup", "the job has outgrown its launch");
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const Member& member = roster.members[rank];
    if (rank > 0 && roster.members[rank - 1].launch_rank >= member.launch_rank) {
      stage.report("regroup", "rank {} repeats a launch rank or is out of order", rank);
    }
    if (roster.previous_ranks[rank] != parent.roster.rank_of(member.incarnation)) {
      stage.report("regroup", "rank {} is mapped from the wrong old rank", rank);
    }
    if (roster.previous_ranks[rank] == Roster::newcomer &&
        process_of(member) < roster.launch_size) {
      stage.report("regroup", "process {} came back without a restart", process_of(member));
    }
  }
}

/// Nobody healthy is left behind, and nobody is taken along who had not failed first.
void check_survivors(Stage& stage, const Cohort& cohort, const Cohort& parent) {
  const Troubles troubles{stage, parent};
  const Time founding = founded_at(cohort);
  for (const MemberRecord& record : parent.records) {
    const Body& body = *record.body;
    if (cohort.roster.rank_of(incarnation_of(body.id)) != Roster::newcomer) {
      if (record.alarmed_at <= founding) continue;
      stage.report("regroup", "the regroup did not wait for process {}", body.id);
    } else if (body.gone_at > founding && record.entered_at != never &&
               !troubles.is_at_a_long_cut(body.host)) {
      stage.report("regroup", "process {} is healthy but was left behind", body.id);
    }
  }
}

/// The larger side of a partition is never refused. Nor is anyone after one loss without a cut,
/// once an epoch has been done: by then every process has a connection that shows its exit.
void check_refusals(Stage& stage, const Cohort& cohort) {
  const Troubles troubles{stage, cohort};
  const Cut* const cut = cohort.roster.generation == 0 ? troubles.sole_cut() : nullptr;
  const auto is_on_larger_side = [&](int host) {
    const auto beside = std::ranges::count_if(cohort.records, [&](const MemberRecord& record) {
      return cut->side_of_host[record.body->host] == cut->side_of_host[host];
    });
    return 2 * beside > cohort.roster.size() && std::ranges::count(cut->side_of_host, 0) == 0;
  };
  for (const MemberRecord& record : cohort.records) {
    if (!record.was_refused) continue;
    const bool do_all_stay = stage.scenario.regrouping_percent == 100;
    const bool are_exits_witnessed = !troubles.has_cuts && has_finished_an_epoch(cohort) &&
                                     do_all_stay && troubles.first_loss == troubles.last_loss;
    if (are_exits_witnessed || (cut && do_all_stay && is_on_larger_side(record.body->host))) {
      stage.report("regroup", "process {} was refused, but not in a minority", record.body->id);
    }
  }
}

}  // namespace

void check_regroups(Stage& stage, const std::list<Cohort>& cohorts) {
  const Cohort* last_to_carry_on = nullptr;
  for (const Cohort& cohort : cohorts) {
    check_refusals(stage, cohort);
    if (const Cohort* const parent = parent_of(cohort, cohorts)) {
      check_seats(stage, cohort, *parent);
      check_survivors(stage, cohort, *parent);
    }
    if (!has_finished_an_epoch(cohort)) continue;
    if (last_to_carry_on && !descends_from(&cohort, *last_to_carry_on, cohorts)) {
      stage.report("regroup", "generations {:x} and {:x} both carried on as the job",
                   last_to_carry_on->roster.id, cohort.roster.id);
    }
    last_to_carry_on = &cohort;
  }
}

}  // namespace relay::sim
