#include "membership/next_generation.hpp"

#include <algorithm>
#include <set>

#include "membership/bridges.hpp"

namespace relay {

namespace {

/// So many that the hosts which hold the state are a quorum without them.
int room_for_new_hosts(const Findings& known, const Roster& next) {
  const Roster& roster = known.roster;
  int holders = 0;
  int newcomers = 0;
  std::optional<Rank> lowest_holder;
  for (const int agent : (known.staying - known.to_remove).ranks()) {
    const RankSet running = known.electorate.ranks_of(agent) - known.lost;
    if (running.empty()) continue;
    ++(known.report_of(agent).holds_nothing ? newcomers : holders);
    if (holders == 1 && newcomers == 0)
      lowest_holder = roster.members[running.ranks().front()].launch_rank;
  }

  const bool wins_a_tie = lowest_holder && next.members.front().launch_rank == *lowest_holder;
  // A job of one host can grow in no other way, and the Electorate lets that host win the tie.
  return std::max(holders - (wins_a_tie ? 0 : 1), 1) - newcomers;
}

/// A host that may stay calls its own order off, if it is needed as a bridge.
AgentSet stranded_by_the_hand_over(const Findings& known, const Succession& succession) {
  if (!succession.news.asks_for_hand_over) return {};
  AgentSet leavers;
  AgentSet staying;
  for (const int agent : (known.staying - known.to_remove).ranks()) {
    if (succession.lost.includes(known.electorate.ranks_of(agent))) continue;
    const Report& report = known.report_of(agent);
    // Processes that have asked to hand over for a notice stay if that has been called off.
    const bool must_go = (report.has_notice && !report.may_stay) || report.news.ends_the_job();
    (must_go ? leavers : staying).insert(agent);
  }
  return leavers.empty() ? AgentSet{} : hosts_to_take_along(leavers, staying, known);
}

/// A launcher that has no process left is no reason for the others to part.
std::vector<AgentId> choose_bridges(const Findings& known, const Wishes& wishes,
                                    const Succession& succession) {
  AgentSet occupied;
  AgentSet vacant;
  for (const int agent : (known.staying - known.to_remove).ranks())
    (succession.lost.includes(known.electorate.ranks_of(agent)) ? vacant : occupied).insert(agent);
  // Some dead paths may be unknown, so an earlier bridge stays while any is known.
  const auto has_a_dead_path = [&](int agent) { return !known.report_of(agent).detoured.empty(); };
  if (std::ranges::none_of(occupied.ranks(), has_a_dead_path)) return {};
  std::vector<AgentId> bridges = wishes.bridges;
  for (const int agent : vacant.ranks()) {
    AgentSet one;
    one.insert(agent);
    if (objection_to_parting(one, occupied, known))
      bridges.push_back(known.electorate.id_of(agent));
  }
  return bridges;
}

/// Whether a host with notice could hand over once the regroup has ended. It may soon be killed.
bool holds_up_a_hand_over(const Findings& known, const Succession& succession) {
  bool has_leaver = false;
  bool has_heir = !succession.applicants.empty();
  for (const int agent : (known.staying - known.to_remove).ranks()) {
    if (succession.lost.includes(known.electorate.ranks_of(agent))) continue;
    (known.report_of(agent).has_notice ? has_leaver : has_heir) = true;
  }
  return has_leaver && has_heir;
}

}  // namespace

void limit_new_hosts(const Findings& known, Succession& succession, bool awaits_any_replacement) {
  if (succession.applicants.empty()) return;
  const Roster& roster = known.roster;
  // One that has failed would put a drain's hand-over at risk.
  if (succession.news.asks_for_hand_over && succession.news.goes_on) {
    std::erase_if(succession.applicants, [&](const Member& applicant) {
      return roster.probation.failures_of(applicant.launch_rank) > 0;
    });
  }
  // A misfit's hand-over is progress, so hosts that come back each time could otherwise keep the
  // job from its work.
  if (roster.begins_with_hand_over && succession.news.goes_on) {
    std::erase_if(succession.applicants, [&](const Member& applicant) {
      return roster.probation.failures_of(applicant.launch_rank) >=
             Probation::most_failed_admissions;
    });
  }

  const Roster next = roster.after(
      {.lost = known.lost, .applicants = succession.applicants, .news = succession.news});
  int most = room_for_new_hosts(known, next);
  // Newcomers that differ from each other are all dropped, which must not cost the last heirs.
  if (succession.news.has_checkpoints && succession.news.is_only_of_leavers())
    most = std::min(most, 1);
  // Broken hosts that are started again and again must not keep the job from its work.
  const Probation probation = roster.after(succession).probation;
  // Without commits, a job may never tell of its progress.
  const int fruitless = succession.news.has_checkpoints ? roster.fruitless_regroups : 0;
  if (!succession.news.has_progressed && !succession.news.is_only_of_leavers() &&
      fruitless + probation.failed_admissions >= Probation::most_failed_admissions)
    most = 0;
  const auto has_a_vote = [&](const Member& member) {
    return known.electorate.number_of(member.agent).has_value();
  };
  std::vector<Member> candidates = next.members;
  std::erase_if(candidates, has_a_vote);
  std::ranges::stable_sort(candidates, {}, [&](const Member& member) {
    return probation.failures_of(member.launch_rank);
  });
  std::set<AgentId> admitted;
  // No commit would bring them in later, and the program may need its whole size.
  if (awaits_any_replacement && !succession.news.has_checkpoints) {
    for (const Member& member : candidates) {
      if (!roster.is_added(member)) admitted.insert(member.agent);
    }
  }
  for (const Member& member : candidates) {
    if (std::ssize(admitted) < most) admitted.insert(member.agent);
  }
  std::erase_if(succession.applicants, [&](const Member& applicant) {
    return !has_a_vote(applicant) && !admitted.contains(applicant.agent);
  });
}

Succession draw_succession(const Findings& known, const Wishes& wishes, const Ruling& ruling,
                           bool is_minority) {
  Succession succession = wishes.outsiders;
  succession.removed = ruling.removed | known.to_remove;
  succession.is_orderly =
      !known.roster.interim && is_orderly(ruling.verdict.cause, known.roster.begins_with_hand_over);
  succession.news = known.own.news;
  for (const Report& report : known.reports.all()) succession.news.merge(report.news);
  if (is_minority)
    succession.minority = known.electorate.everyone() - (known.accused - known.staying);
  succession.lost = known.lost | known.own.exited |
                    known.electorate.ranks_of(known.own.given_up | known.to_remove) |
                    known.assessment->ruling.verdict.lost;
  // Without a quorum, those go on that were told the same as the lowest with a process.
  const Ruling* model = nullptr;
  for (const int agent : (known.staying - known.to_remove).ranks()) {
    const std::optional<Ruling>& told =
        agent == known.self ? known.own.told : known.reports[agent].told;
    if (is_minority && told && !succession.lost.includes(known.electorate.ranks_of(agent))) {
      if (model == nullptr) model = &*told;
      if (!are_alike(*told, *model)) succession.lost.merge(known.electorate.ranks_of(agent));
    }
    const std::vector<Member>& applicants = known.reports[agent].applicants;
    succession.applicants.insert(succession.applicants.end(), applicants.begin(), applicants.end());
  }
  succession.taken_along = stranded_by_the_hand_over(known, succession);
  succession.bridges = choose_bridges(known, wishes, succession);
  // A newcomer would be left to begin the job again.
  if (succession.news.ends_the_job() || succession.news.is_beyond_newcomers)
    succession.applicants.clear();
  if (model == nullptr) model = &ruling;
  // No member is left to be told.
  if (succession.lost.count() == known.roster.size()) return succession;
  // To call leave() instead of regrouping is how a job shrinks. Any other end is in a list.
  succession.unlisted = succession.lost - known.own.withdrawn;
  if (!succession.news.is_unaware) succession.unlisted = succession.unlisted - model->verdict.lost;
  for (const Report& report : known.reports.all())
    succession.unlisted = succession.unlisted - report.withdrawn;
  return succession;
}

bool has_waited_enough(const Findings& known, const Wishes& wishes, const Succession& succession,
                       Deadline& deadline, Time now) {
  // Replacements can be expected for those that exited, but not for those that were cut off.
  const auto is_complete = [&] {
    RankSet expelled =
        known.electorate.ranks_of((known.accused - known.staying) | succession.removed);
    for (const Report& report : known.reports.all()) {
      // One that has starved is expelled only because it has yet to exit.
      expelled.merge(report.expelled - report.starved);
      expelled.merge(known.electorate.ranks_of(report.given_up));
    }
    return known.roster.after(succession).full_size() >=
           known.roster.full_size() - expelled.count();
  };
  const auto is_any_expected = [&] {
    return std::ranges::any_of((known.staying - known.to_remove).ranks(), [&](int agent) {
      // The applicants are those of the reports as they were sent, this agent's own too.
      const Report& report = known.report_of(agent);
      return (report.expects_applicant || known.reports[agent].expects_applicant) &&
             !report.has_left;
    });
  };
  return !wishes.replacements_due || deadline.has_come(*wishes.replacements_due, now) ||
         succession.news.is_beyond_newcomers || holds_up_a_hand_over(known, succession) ||
         is_complete() || (deadline.has_come(wishes.unexpected_due, now) && !is_any_expected());
}

}  // namespace relay
