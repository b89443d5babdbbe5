#include "membership/drain.hpp"

#include <algorithm>
#include <utility>

#include "membership/bridges.hpp"
#include "os/log.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// Notices come in groups, and one to all hosts must not fail an epoch. The job runs on meanwhile.
constexpr Duration time_to_gather_notices = 500ms;
/// For an heir to finish starting or connecting, or to find room.
constexpr Duration time_between_tries = 1s;
/// A host that must go waits no longer for its heirs to restore. Kubernetes kills it after 30 s.
constexpr Duration longest_trial = 10s;
/// Or for so long after a slow one has come, since no hand-over could have begun without it.
constexpr Duration trial_of_a_slow_heir = 4s;
/// For another leaver to go first. That one may have given up, and still have notice.
constexpr Duration longest_wait_as_a_bridge = 20s;
/// A host that must go waits no longer for paused ones to test their paths.
constexpr Duration longest_path_test = 8s;
/// For an order to reach a host by a detour.
constexpr Duration time_to_reach_companions = 5s;
constexpr Duration time_between_queries = 1s;
constexpr Duration time_between_looks_for_a_commit = 10ms;
constexpr const char* lack_of_an_heir = "no other host stays in the job that could take over";

}  // namespace

void Drain::give_notice(Time now) {
  notice_at_ = std::min(notice_at_, now);
  must_go_ = true;
  companions_.clear();
}

void Drain::take_along(Time now) {
  notice_at_ = std::min(notice_at_, now);
  is_taken_along_ = true;
}

std::optional<std::string> Drain::objection_to_order(const std::set<AgentId>& companions,
                                                     Time now) const {
  const auto regroups = [](const auto& entry) {
    const LocalProcess& process = entry.second;
    return process.is_member() && (process.flags().has_checkpoints || process.flags().will_recover);
  };
  if (std::ranges::none_of(context_.processes, regroups))
    return "the program has no Checkpoints and is not in run_with_recovery(), so the job would end";
  if (!has_heir(companions, now)) return lack_of_an_heir;
  return objection_as_a_bridge(companions);
}

std::optional<std::string> Drain::objection_as_a_bridge(const std::set<AgentId>& companions) const {
  const Membership& membership = *context_.membership;
  const Findings& known = membership.known();
  AgentSet leavers;
  leavers.insert(known.self);
  AgentSet staying;
  AgentSet late;
  const auto has_any = [&](PathsTested result) {
    return std::ranges::count(known.reports.all(), result, &Report::paths_tested) > 0;
  };
  // Unless one host could bridge all, any that has not tested its paths by then is paused.
  const bool is_test_over = !membership.is_path_test_open() &&
                            has_any(PathsTested::some_in_trouble) &&
                            !has_any(PathsTested::all_direct);
  for (const int agent : known.possible_heirs().ranks()) {
    const Report& report = known.reports[agent];
    if (companions.contains(context_.electorate().id_of(agent))) {
      leavers.insert(agent);
    } else if (!report.has_notice && !report.news.ends_the_job()) {
      staying.insert(agent);
    }
    if (membership.status_of(agent).is_late ||
        (is_test_over && report.paths_tested == PathsTested::not_yet))
      late.insert(agent);
  }
  return objection_to_parting(leavers, staying, known, late);
}

std::optional<std::string> Drain::order(Time now, const std::vector<AgentId>& companions) {
  std::set<AgentId> leavers{companions.begin(), companions.end()};
  if (auto objection = objection_to_order(leavers, now)) return objection;
  if (!has_notice()) companions_ = std::move(leavers);
  notice_at_ = std::min(notice_at_, now);
  return failure_;
}

void Drain::hear(const FailedHandOver& failure, Time now) {
  if (!has_notice() || failure_ || std::exchange(has_failed_in_generation_, true)) return;
  notice_due_ = now + time_between_tries;
  trial_began_ = query_due_ = now;
  trial_due_ = now + longest_trial;
  // Each newcomer is owed one try, or a queue of them would use up all before the one that fits.
  const std::size_t tried_before = tried_.size();
  const Roster roster = context_.roster().shown();
  for (const Rank rank : roster.probation.ranks.ranks())
    tried_.insert(roster.members[rank].launch_rank);
  if (tried_.size() == tried_before && ++failed_tries_ == most_tries)
    give_up(concat(most_tries, " hand-overs have failed. The last: ", failure.why));
}

void Drain::hear(const Presence& presence, Time now) {
  // One that works in bursts may never come to a restore, so only most of the trial counts.
  const auto is_still_starting = [&](const Presence::Absence& absence) {
    return 2 * absence.milliseconds * 1ms > now - trial_began_;
  };
  if (trial_due_ != never && std::ranges::any_of(presence.absences, is_still_starting))
    trial_due_ = std::max(trial_due_, now + trial_of_a_slow_heir);
}

bool Drain::are_notices_gathered(Time now) {
  const bool is_any =
      std::ranges::any_of(context_.membership->known().reports.all(), &Report::has_notice);
  any_notice_at_ = is_any ? std::min(any_notice_at_, now) : never;
  return is_any && next_look_.has_come(any_notice_at_ + time_to_gather_notices, now);
}

void Drain::tell_of_any_notice(bool is_any_leaving) {
  bool has_asked = false;
  for (auto& [incarnation, process] : context_.processes) {
    if (!process.is_member()) continue;
    process.flags().any_notice_at = any_notice_at_;
    const bool was_told = process.flags().is_any_host_leaving.exchange(is_any_leaving);
    has_asked |= is_any_leaving && !was_told && process.flags().notice_wait.load() > Duration{};
  }
  if (has_asked) os::log(os::LogLevel::info, "a host has notice, and waits for the next commit");
}

bool Drain::awaits_commit(Time now) {
  const auto will_commit = [&](const auto& entry) {
    const RecoveryFlags& flags = entry.second.flags();
    const Time limit = notice_at_ + flags.notice_wait.load();
    return entry.second.is_member() && flags.commit_due.load() <= limit &&
           now < std::min(limit, flags.commit_overdue.load());
  };
  const bool has_tried = failed_tries_ > 0 || !tried_.empty();
  const bool awaits = !is_slow_ && !has_tried && !context_.membership->own_report().cause &&
                      std::ranges::any_of(context_.processes, will_commit);
  if (awaits) commit_due_ = now + time_between_looks_for_a_commit;
  return awaits;
}

void Drain::time_the_trial(Time now) {
  // The flag outlasts the regroup after a trial that has failed, until the process has its roster.
  const bool is_on_trial =
      has_failed_in_generation_ && std::ranges::any_of(context_.processes, [](const auto& entry) {
        return entry.second.is_member() && entry.second.flags().tries_its_heirs;
      });
  // One heir that fits will do, if time is short.
  const bool has_passed = std::exchange(was_on_trial_, is_on_trial) && !is_on_trial;
  if (now >= trial_due_ || (has_passed && now >= notice_at_ + longest_trial)) {
    trial_due_ = never;
    has_overlong_trial_ = true;
  }
  if (now < query_due_) return;
  query_due_ = trial_due_ == never ? never : now + time_between_queries;
  if (!must_go_) return;
  const Roster& roster = context_.roster();
  Membership& membership = *context_.membership;
  for (const int agent : membership.known().possible_heirs().ranks()) {
    if (roster.probation.ranks.includes(roster.shown_ranks(context_.electorate().ranks_of(agent))))
      membership.send(agent, PresenceQuery{}, now);
  }
}

bool Drain::has_heir(const std::set<AgentId>& companions, Time now,
                     bool counts_those_that_may_stay) const {
  const Findings& known = context_.membership->known();
  // A host that must go has nothing to lose by trying one that has failed.
  return admissions_.is_any_outsider_waiting(/*counts_the_failed=*/must_go_, now) ||
         std::ranges::any_of(known.possible_heirs().ranks(), [&](int agent) {
           const Report& report = known.reports[agent];
           if (companions.contains(context_.electorate().id_of(agent))) return false;
           return !report.has_notice || (counts_those_that_may_stay && report.may_stay);
         });
}

bool Drain::awaits_companions(Time now) {
  const Findings& known = context_.membership->known();
  const auto lacks_notice = [&](AgentId companion) {
    const std::optional<int> agent = context_.electorate().number_of(companion);
    return agent && !known.report_of(*agent).has_notice && known.possible_heirs().contains(*agent);
  };
  if (std::ranges::none_of(companions_, lacks_notice)) return false;
  if (!next_look_.has_come(companions_due_, now)) return true;
  std::erase_if(companions_, lacks_notice);
  return false;
}

bool Drain::bridges_for_a_leaver(Time now) {
  const Electorate& electorate = context_.electorate();
  const Findings& known = context_.membership->known();
  AgentSet ends;
  for (const auto& [id, other_end] : context_.mesh.paths_served(now - context_.mesh.timeout())) {
    const std::optional<int> end = electorate.number_of(id);
    if (end && known.reports[*end].has_notice && !known.gone.contains(*end)) ends.insert(*end);
  }
  ends = ends - known.left;
  if (ends.empty()) return false;
  AgentSet leavers = known.left;
  leavers.insert(known.self);
  for (const int agent : electorate.everyone().ranks()) {
    // Those that bridge for each other must not wait for each other.
    if (context_.mesh.is_detoured(electorate.id_of(agent))) return false;
    if (known.reports[agent].has_notice) leavers.insert(agent);
  }
  return !electorate.is_quorum(electorate.everyone() - leavers - known.gone, leavers - ends) &&
         !next_look_.has_come(notice_at_ + longest_wait_as_a_bridge, now);
}

bool Drain::sits_out_the_hand_over(Time now) {
  const auto is_regrouping = [](const auto& entry) {
    return entry.second.is_member() && entry.second.flags().is_regrouping;
  };
  return !is_taken_along_ && context_.roster().begins_with_hand_over &&
         !context_.membership->own_report().cause &&
         std::ranges::any_of(context_.processes, is_regrouping) &&
         !next_look_.has_come(notice_at_ + longest_wait_as_a_bridge, now);
}

void Drain::give_up(const std::string& why) {
  notice_due_ = trial_due_ = query_due_ = never;
  is_slow_ = false;
  tell_processes(/*is_leaving=*/false);
  for (const auto& [id, process] : std::exchange(orders_, {}))
    context_.processes.tell({{process}, OrderReply{id, why}});
  if (must_go_) return void(failure_ = why);
  notice_at_ = never;
  failed_tries_ = 0;
  tried_.clear();
  has_overlong_trial_ = was_on_trial_ = is_taken_along_ = false;
  Report& report = context_.membership->own_report();
  report.has_notice = report.may_stay = false;
  keep_applicants_out();
}

void Drain::tell_processes(bool is_leaving, bool at_commit) {
  for (auto& [incarnation, process] : context_.processes) {
    if (!process.is_member()) continue;
    process.flags().may_stay = may_try_heirs();
    process.flags().is_sent_away = is_misfit_;
    process.flags().is_slow = is_slow_;
    process.flags().has_notice = is_leaving;
    process.flags().leaves_at_commit = is_leaving && at_commit;
  }
}

void Drain::keep_applicants_out() {
  context_.processes.hold_applicants(has_notice());
  if (is_over()) context_.processes.refuse_applicants("this host is leaving the job");
}

void Drain::step(Time now) {
  Report& report = context_.membership->own_report();
  const std::optional<Ruling>& ruling = context_.membership->ruling();
  if (ruling && ruling->sent_away.contains(context_.membership->self())) {
    is_misfit_ = true;
    give_notice(now);
  }
  if (!ruling) report.was_sent_away = is_misfit_;
  if (is_misfit_ && failure_) report.has_notice = true;
  commit_due_ = never;
  next_look_ = {};
  const bool is_gathered = are_notices_gathered(now);
  if (has_notice() && !failure_) pursue_own_notice(is_gathered, now);
  // Last, so that a process that stops for the notice knows whether it is its own.
  tell_of_any_notice(is_gathered);
}

void Drain::pursue_own_notice(bool is_gathered, Time now) {
  Report& report = context_.membership->own_report();
  report.may_stay = !must_go_ && !is_over();
  // Each generation must hear afresh who else has notice.
  if (!std::exchange(report.has_notice, true)) {
    notice_due_ = now + time_to_gather_notices;
    companions_due_ = now + time_to_reach_companions;
  }
  if (now >= notice_due_) notice_due_ = never;
  time_the_trial(now);
  if (is_over()) return;
  // Misfits go first. They can't stay for a trial of the heirs, and would cut this host's short.
  const std::optional<Ruling>& ruling = context_.membership->ruling();
  if (ruling && !ruling->sent_away.empty() && !is_misfit_) return tell_processes(false);
  const bool lacks_companions = awaits_companions(now);
  const std::optional<std::string> as_a_bridge = objection_as_a_bridge(companions_);
  if (as_a_bridge && !must_go_ && !is_taken_along_) return give_up(*as_a_bridge);
  // A process that has handed over in the next generation would take a lowered flag to mean that
  // it is to stay. So nothing is waited for twice.
  const bool was_told = std::ranges::any_of(context_.processes, [](auto& entry) {
    return entry.second.is_member() && entry.second.flags().has_notice;
  });
  // After a failure, it is the regroup that waits for the test.
  const bool awaits_test = !report.cause && context_.membership->is_path_test_open() &&
                           !(must_go_ && next_look_.has_come(notice_at_ + longest_path_test, now));
  const bool is_prepared = was_told || is_taken_along_ || (!awaits_test && !lacks_companions);
  const bool may_go = is_prepared && has_heir(companions_, now) && !bridges_for_a_leaver(now) &&
                      !(as_a_bridge && sits_out_the_hand_over(now));
  // Only a regroup can take along those that it would strand.
  if (!as_a_bridge && !is_taken_along_ && awaits_commit(now))
    return tell_processes(is_gathered && may_go, /*at_commit=*/true);
  // One that must go waits for the others to call off their orders.
  if (!has_heir(companions_, now, /*counts_those_that_may_stay=*/must_go_)) {
    have_heirs_ended_ = std::ranges::any_of(
        context_.membership->known().reports.all(),
        [](const Report& other) { return !other.has_notice && !other.left.empty(); });
    return give_up(lack_of_an_heir);
  }

  const bool is_due =
      report.cause || is_taken_along_ || was_told || now >= notice_at_ + time_to_gather_notices;
  const bool is_leaving = is_due && may_go;
  tell_processes(is_leaving);
  if (is_leaving && !report.cause && notice_due_ == never) ask_for_a_hand_over(now);
}

void Drain::ask_for_a_hand_over(Time now) {
  const auto would_not_regroup = [](const auto& entry) {
    return entry.second.is_member() && entry.second.flags().is_past_recovery;
  };
  if (std::ranges::any_of(context_.processes, would_not_regroup))
    return void(commit_due_ = now + time_between_looks_for_a_commit);
  for (auto& [incarnation, process] : context_.processes) {
    // An alarm would fail the very hand-over that it asks for.
    if (!process.is_member() || process.flags().is_regrouping) continue;
    if (process.flags().tries_its_heirs && may_try_heirs()) continue;
    context_.processes.raise_alarm(
        {Reason::regrouping,
         concat(process.standing.member.host, " has notice, and hands over before it leaves")});
  }
}

}  // namespace relay
