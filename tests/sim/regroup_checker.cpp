#include "regroup_checker.hpp"

#include <algorithm>

#include "membership/overlay.hpp"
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
  if (roster.size() > roster.launch_size) {
    stage.report("regroup", "the job has outgrown its launch");
  }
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

/// Once an epoch has been done, every process has connections that show its exit to its callers.
bool do_survivors_have_quorum(const Cohort& cohort) {
  const auto has_stayed = [&](Rank rank) { return cohort.records[rank].was_refused; };
  RankSet witnessed;
  int survivors = 0;
  for (Rank rank = 0; rank < cohort.roster.size(); ++rank) {
    if (!has_stayed(rank)) continue;
    ++survivors;
    for (const Rank callee : Overlay{cohort.shape, rank}.successors()) {
      if (!has_stayed(callee)) witnessed.insert(callee);
    }
  }
  return 2 * survivors > cohort.roster.size() - witnessed.count();
}

/// Newcomers count if anyone on that side saw the whole generation enter.
bool is_on_larger_side(int host, const Cut& cut, const Cohort& cohort) {
  if (std::ranges::count(cut.side_of_host, 0) > 0) return false;
  int beside = 0;
  bool do_newcomers_count = !cohort.roster.mixes_veterans_and_newcomers();
  for (const MemberRecord& record : cohort.records) {
    if (cut.side_of_host[record.body->host] != cut.side_of_host[host]) continue;
    ++beside;
    do_newcomers_count |= record.was_connected;
  }
  return do_newcomers_count && 2 * beside > cohort.roster.size();
}

/// The larger side of a partition is never refused. Without a cut nobody is after one loss, and
/// after several only for want of witnesses.
void check_refusals(Stage& stage, const Cohort& cohort) {
  if (stage.scenario.regrouping_percent < 100) return;
  const Troubles troubles{stage, cohort};
  const Cut* const cut = troubles.sole_cut();
  const bool are_exits_witnessed =
      !troubles.has_cuts && has_finished_an_epoch(cohort) &&
      (troubles.first_loss == troubles.last_loss || do_survivors_have_quorum(cohort));
  for (const MemberRecord& record : cohort.records) {
    if (!record.was_refused) continue;
    if (are_exits_witnessed || (cut && is_on_larger_side(record.body->host, *cut, cohort))) {
      stage.report("regroup", "process {} was refused, but not in a minority", record.body->id);
    }
  }
}

/// Whether a cut left more than half of the first generation together, and in good health.
bool has_majority_stayed_together(const Cut& cut, const Cohort& cohort) {
  const auto is_majority = [&](int side) {
    const auto is_on_it = [&](const MemberRecord& record) {
      return record.was_refused && cut.side_of_host[record.body->host] == side;
    };
    return 2 * std::ranges::count_if(cohort.records, is_on_it) > cohort.roster.size();
  };
  return is_majority(1) || is_majority(-1);
}

/// However one cut heals, it does not end a job of which a majority could always reach each other.
void check_job_goes_on(Stage& stage, const std::list<Cohort>& cohorts) {
  const std::span<const Cut> cuts = stage.network.cuts();
  if (stage.scenario.regrouping_percent < 100 || cuts.size() != 1 || cohorts.size() > 1) return;
  if (has_majority_stayed_together(cuts.front(), cohorts.front())) {
    stage.report("regroup", "nobody went on, although a majority was never parted");
  }
}

}  // namespace

void check_regroups(Stage& stage, const std::list<Cohort>& cohorts) {
  check_job_goes_on(stage, cohorts);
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
