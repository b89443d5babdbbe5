#include "membership/local_processes.hpp"

#include <algorithm>
#include <utility>

#include "membership/pause_monitor.hpp"
#include "os/text.hpp"

namespace relay {

void LocalProcesses::hear(LocalProcess& process, const FromProcess& message, Time now) {
  if (const auto* const cause = std::get_if<Cause>(&message)) {
    if (!process.rank || process.request) return;
    if (*cause == abandonment_cause(*process.rank))
      membership_->own_report().erring.insert(*process.rank);
    raise_alarm(*cause);
  } else if (const auto* const abort = std::get_if<Abort>(&message)) {
    if (process.rank) hear_abort(*process.rank, abort->cause);
  } else if (const auto* const request = std::get_if<RegroupRequest>(&message)) {
    process.request = *request;
    process.asked_at = now;
    process.standing.is_carrying_on = true;
    const Cause hand_over{Reason::regrouping,
                          "a process is leaving, and hands over its state first"};
    if (!has_told_ruling_)
      raise_alarm(request->news.asks_for_hand_over ? hand_over : regroup_cause());
  } else if (const auto* const shortage = std::get_if<Shortage>(&message)) {
    if (process.rank) hear_shortage(*process.rank, *shortage);
  } else if (const auto* const partners = std::get_if<Partners>(&message)) {
    if (process.rank) hear_partners(process, partners->ranks);
  } else if (std::holds_alternative<FailureSeen>(message)) {
    process.standing.has_failed = true;
    process.standing.is_carrying_on = false;
  } else if (const auto* const leave = std::get_if<Leave>(&message)) {
    process.has_left = true;
    process.has_called_leave = !leave->is_implicit;
    process.has_left_excluded = process.rank && membership_->is_excluded(*process.rank);
    note_exit(process.standing.member.incarnation);
  }
}

void LocalProcesses::hear_abort(Rank rank, const Cause& cause) {
  if (membership_->is_excluded(rank)) return;
  keep_least(abort_, cause);
  if (cause.reason == Reason::misuse) membership_->own_report().erring.insert(rank);
  if (!has_told_ruling_) raise_alarm(cause);
}

void LocalProcesses::hear_shortage(Rank rank, const Shortage& shortage) {
  Report& report = membership_->own_report();
  if (report.starved.empty()) report.shortage = shortage;
  report.starved.insert(rank);
  raise_alarm(shortage.cause);
}

void LocalProcesses::hear_partners(LocalProcess& process, const RankSet& ranks) {
  process.partners.clear();
  process.lost_partners.clear();
  process.partners_told_in = roster().generation;
  process.spare_nodes_then = process.flags().spare_nodes;
  if (!ranks.fits(roster().size())) return;
  for (const Rank rank : ranks.ranks()) process.partners.insert(roster().members[rank].agent);
}

/// A restore that has made up for the losses may have put them anywhere.
bool LocalProcesses::has_new_copies(const LocalProcess& process) const {
  return process.rank && process.partners_told_in < roster().generation &&
         process.flags().spare_nodes >= process.spare_nodes_then;
}

void LocalProcesses::note_exit(std::uint64_t incarnation, bool is_orderly) {
  LocalProcess& process = processes_.at(incarnation);
  if (!std::exchange(process.is_present, false)) return;
  process.has_exited_in_order = is_orderly;
  if (process.rank && process.standing.has_failed && !process.request &&
      process.ledger->header().conduct.has_chosen_to_end)
    membership_->own_report().has_quitter = true;
  if (process.rank && process.ledger->header().conduct.unfinished > 0) {
    Epoch& most = membership_->own_report().epochs_begun;
    most = std::max<Epoch>(most, process.ledger->header().conduct.epochs_begun);
  }
  process.standing.is_carrying_on = false;
  process.request.reset();
  if (process.rank) report_exit(process);
}

void LocalProcesses::report_exit(const LocalProcess& process) {
  Report& report = membership_->own_report();
  report.exited.insert(*process.rank);
  if (!process.has_left)
    return raise_alarm(process.has_exited_in_order ? exit_cause() : crash_cause());
  if (!process.was_refused) report.left.insert(*process.rank);
  if (!process.was_refused && process.has_called_leave) report.withdrawn.insert(*process.rank);
  if (has_told_ruling_) report.dismissed.insert(*process.rank);
  if (report.cause) return;
  auto [done, possible, made, complete] = process.ledger->read();
  // It may have been told of its last epoch by this agent, and not by the endgame.
  if (leavers_) raise_to(done, leavers_->done);
  raise_to(report.done, done);
  if (!report.done_by_leavers) {
    report.done_by_leavers = done;
    report.made_by_leavers = made;
  }
  lower_to(report.made_by_leavers, made);
  lower_to(*report.done_by_leavers, done);
}

bool LocalProcesses::is_carrying_on() const {
  return std::ranges::any_of(processes_, [](const auto& entry) {
    return entry.second.rank && entry.second.standing.is_carrying_on;
  });
}

void LocalProcesses::close_generation(const RanksByIncarnation& staying) {
  // The others may have gone on before this agent heard that anything was wrong.
  Ruling ruling{.verdict = {crash_cause()}, .done = membership_->own_report().done};
  for (Rank rank = 0; rank < roster().size(); ++rank) {
    if (!staying.contains(roster().members[rank].incarnation)) ruling.verdict.lost.insert(rank);
  }
  const bool may_have_moved_copies =
      roster().begins_with_hand_over ||
      !std::ranges::all_of(membership_->known().reports.all(), &RankSet::empty, &Report::withdrawn);
  for (auto& [incarnation, process] : processes_) {
    if (process.is_member() && !has_told_ruling_) notices_.push_back({{incarnation}, ruling});
    if (process.request && !staying.contains(incarnation)) refuse(process, refusal_of_the_excluded);
    process.rank.reset();
    if (may_have_moved_copies || has_new_copies(process)) process.partners.clear();
    for (const Rank rank : ruling.verdict.lost.ranks()) {
      const AgentId agent = roster().members[rank].agent;
      if (process.partners.contains(agent)) process.lost_partners.insert(agent);
    }
  }
  leavers_.reset();
  has_told_ruling_ = false;
}

void LocalProcesses::admit(const RanksByIncarnation& ranks) {
  // A refusal can't be taken back, so that process is lost to this generation though it runs. A
  // newcomer beside it would be told that a live neighbour is lost. The node gives up as a whole.
  const auto is_seated_in_vain = [&](const auto& entry) {
    const LocalProcess& process = entry.second;
    return process.is_present && process.was_refused && !process.request &&
           ranks.contains(entry.first);
  };
  if (std::ranges::any_of(processes_, is_seated_in_vain))
    refuse_applicants("this node was cut off from the quorum, and its members have given up");

  is_a_first_host_ |= roster().generation == 0;
  std::vector<const LocalProcess*> absent;
  for (auto& [incarnation, process] : processes_) {
    const auto found = ranks.find(incarnation);
    if (found == ranks.end()) continue;
    // One that was refused meanwhile is not waiting for this, and is lost to it.
    const bool is_waiting = process.is_waiting_to_join() || process.request;
    process.request.reset();
    process.is_present &= is_waiting;
    process.rank = found->second;
    process.standing = {.member = process.standing.member,
                        .generation = roster().generation,
                        .is_carrying_on = is_waiting};
    process.is_untried |= std::exchange(process.is_new, false) && roster().generation > 0;
    process.was_refused &= !is_waiting;
    process.ledger->reset();
    // Until the process has counted what this generation lacks.
    if (roster().generation > 0) process.flags().spare_nodes = 0;
    process.flags().is_on_a_first_host = is_a_first_host_;
    if (!is_waiting) absent.push_back(&process);
  }
  for (const LocalProcess* const process : absent) report_exit(*process);
  abort_ = roster().late_abort;
  if (abort_) raise_alarm(*abort_);
  tell_members(PackedRoster{roster()});
}

bool LocalProcesses::is_stateless() const {
  return roster().generation > 0 && !roster().has_had_checkpoints && has_member() &&
         std::ranges::none_of(processes_, [](const auto& entry) {
           return entry.second.flags().has_checkpoints.load();
         });
}

int LocalProcesses::spare_nodes() const {
  if (is_stateless()) return RecoveryFlags::any_number;
  int most = 0;
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_member()) most = std::max<int>(most, process.flags().spare_nodes);
  }
  return most;
}

bool LocalProcesses::hold_nothing() const {
  // In such a job, only an epoch shows that a host works.
  if (is_stateless()) {
    const RankSet& ranks = membership_->electorate().ranks_of(membership_->self());
    return roster().probation.ranks.includes(roster().shown_ranks(ranks)) &&
           !exceeds(membership_->own_report().done, {});
  }
  return has_member() && std::ranges::all_of(processes_, [](const auto& entry) {
           const RecoveryFlags& flags = entry.second.flags();
           return !entry.second.is_member() || flags.holds_nothing;
         });
}

Misfit LocalProcesses::misfit() const {
  Misfit most = Misfit::nothing;
  for (const auto& [incarnation, process] : processes_) {
    if (process.rank) most = std::max<Misfit>(most, process.flags().misfit);
  }
  return most;
}

void LocalProcesses::report_untried() {
  Report& report = membership_->own_report();
  for (const auto& [incarnation, process] : processes_) {
    if (!process.rank) continue;
    if (process.is_untried) report.untried.insert(*process.rank);
    // An untried one may have run through a phase that the others had long finished.
    report.has_progressed |= !process.is_untried && process.ledger->header().conduct.has_progressed;
  }
}

void LocalProcesses::hear(const Succession& succession) {
  const bool have_worked =
      membership_ && succession.news.has_progressed && !roster().begins_with_hand_over;
  for (auto& [incarnation, process] : processes_) {
    if (have_worked) process.is_untried = false;
    if (!process.is_waiting_to_join() || !succession.news.is_beyond_newcomers) continue;
    tell({{incarnation},
          Warning{concat(
              "launch rank ", process.standing.member.launch_rank,
              " is not admitted, since it would begin with earlier work than the job's call of "
              "run_with_recovery(). To let newcomers in, run all phases in one call, and have each "
              "attempt agree on which is next")}});
  }
}

void LocalProcesses::report_partners() {
  Report& report = membership_->own_report();
  report.partners = {};
  report.spare_partners.reset();
  AgentSet agents;
  std::optional<int> spare;
  for (const auto& [incarnation, process] : processes_) {
    if (!process.rank || (process.partners.empty() && process.flags().holds_nothing)) continue;
    if (process.partners.empty() || has_new_copies(process)) return;
    for (const AgentId id : process.partners) {
      if (const auto agent = membership_->electorate().number_of(id)) agents.insert(*agent);
    }
    if (process.partners_told_in == roster().generation) continue;
    const int left = process.spare_nodes_then - static_cast<int>(process.lost_partners.size());
    spare = std::min(left, spare.value_or(left));
  }
  report.partners = std::move(agents);
  if (spare) report.spare_partners = std::max(*spare, 0);
}

bool LocalProcesses::have_progressed() const {
  return std::ranges::any_of(processes_, [](const auto& entry) {
    return entry.second.is_member() && entry.second.ledger->header().conduct.has_progressed;
  });
}

void LocalProcesses::raise_alarm(const Cause& cause) {
  Report& report = membership_->own_report();
  if (!report.cause) {
    for (auto& [incarnation, process] : processes_) {
      if (process.rank) process.ledger->header().is_halted = true;
    }
    read_ledgers();
  }
  if (report.cause && *report.cause <= cause) return;
  report.cause = cause;
}

void LocalProcesses::read_ledgers() {
  Report& report = membership_->own_report();
  std::optional<EpochByConveyor> possible;
  for (auto& [incarnation, process] : processes_) {
    if (!process.rank) continue;
    const LedgerMemory::Reading reading = process.ledger->read();
    raise_to(report.done, reading.done);
    raise_to(report.complete, reading.complete);
    if (!possible) possible = reading.possible;
    lower_to(*possible, reading.possible);
  }
  if (leavers_) raise_to(report.done, leavers_->done);
  report.possible = possible.value_or(EpochByConveyor{});
  raise_to(report.possible, report.done);
}

Presence LocalProcesses::presence(Time now) const {
  Presence presence;
  for (const auto& [incarnation, process] : processes_) {
    if (!process.is_member() || membership_->lost().contains(*process.rank)) continue;
    const Duration away = std::min<Duration>(process.absence(now), 24h);
    presence.is_any_waiting |= away < PauseMonitor::lapse;
    if (away < PauseMonitor::lapse) continue;
    presence.absences.push_back({*process.rank, static_cast<std::uint32_t>(away / 1ms)});
  }
  return presence;
}

bool LocalProcesses::need_direct_paths() const {
  return std::ranges::any_of(processes_, [](const auto& entry) {
    return entry.second.is_present && entry.second.ledger->header().needs_direct_paths;
  });
}

Wishes LocalProcesses::wishes() const {
  Wishes wishes{.is_ready = true, .allow_minority = true};
  if (!membership_->ruling()) return {};
  // The reasons from `lost` on are those that a program takes for a call to go on.
  if (membership_->ruling()->verdict.cause.reason >= Reason::lost) wishes.news.late_abort = abort_;
  for (const auto& [incarnation, process] : processes_) {
    if (!process.is_member() || membership_->is_excluded(*process.rank)) continue;
    if (!process.request) return {};
    const Time due =
        process.asked_at +
        std::min<std::uint64_t>(process.request->replacement_wait_ms, 1ULL << 40) * 1ms;
    wishes.replacements_due = std::max(due, wishes.replacements_due.value_or(due));
    if (!process.request->waits_only_for_expected) {
      wishes.unexpected_due = std::max(due, wishes.unexpected_due);
      wishes.awaits_any_replacement |= due > process.asked_at;
    }
    wishes.allow_minority &= process.request->allow_minority;
    wishes.news.merge(process.request->news);
  }

  return wishes;
}

std::vector<Member> LocalProcesses::applicants() const {
  std::vector<Member> members;
  if (are_applicants_held_) return members;
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_waiting_to_join()) members.push_back(process.standing.member);
  }
  return members;
}

void LocalProcesses::tell_news() {
  if (auto leavers = membership_->known().leavers(); leavers && leavers != leavers_) {
    leavers_ = std::move(leavers);
    tell_members(*leavers_);
  }
  if (!membership_->ruling()) return;
  if (!std::exchange(has_told_ruling_, true)) tell_members(*membership_->ruling());
  for (auto& [incarnation, process] : processes_) {
    if (!process.request) continue;
    if (membership_->is_excluded(*process.rank)) {
      refuse(process, refusal_of_the_excluded);
    } else if (membership_->minority() && !process.request->allow_minority) {
      refuse(process,
             concat("only ", *membership_->minority(), " of ",
                    membership_->electorate().votes_of(membership_->electorate().everyone() -
                                                       membership_->known().left),
                    " nodes are on this side, and the rest may be carrying on without them"));
    }
  }
}

void LocalProcesses::refuse(LocalProcess& process, std::string why) {
  process.request.reset();
  process.was_refused = true;
  process.standing.is_carrying_on = false;
  notices_.push_back({{process.standing.member.incarnation}, Refusal{std::move(why)}});
}

void LocalProcesses::refuse_applicants(const char* why) {
  for (auto& [incarnation, process] : processes_) {
    if (!process.is_waiting_to_join()) continue;
    refuse(process, why);
    process.is_present = false;
  }
}

void LocalProcesses::tell_members(ToProcess message) {
  Notice notice{.message = std::move(message)};
  for (const auto& [incarnation, process] : processes_) {
    if (process.is_member()) notice.to.push_back(incarnation);
  }
  notices_.push_back(std::move(notice));
}

}  // namespace relay
