// Job::run_with_recovery(): which failures are tried again, how often, and who says so.
#include <chrono>
#include <exception>
#include <thread>

#include "api/job_access.hpp"
#include "job/generation.hpp"
#include "job/process.hpp"
#include "os/environment.hpp"
#include "os/lack.hpp"
#include "os/log.hpp"
#include "relay/job.hpp"
#include "roster/verdict.hpp"
#include "state/failing.hpp"
#include "state/store.hpp"

namespace relay {
namespace {

/// What to add to the failure's message, or nothing if another attempt may succeed. It rests only
/// on what all survivors know, newcomers included, so all of them take the same branch.
std::optional<std::string> why_not_retry(Reason reason, int regroups, int max_regroups) {
  // Their messages say it already.
  if (reason == Reason::aborted || reason == Reason::excluded) return "";
  if (!state::is_cured_by_regroup(reason)) {
    return concat(". Giving up, since the same ", to_string(reason), " would come again");
  }
  if (regroups < max_regroups) return std::nullopt;
  return concat(". Giving up, since max_regroups is ", max_regroups,
                ", and the job has regrouped that often without progress");
}

int regroups_without_progress(const Generation& generation, const Verdict& verdict) {
  const SharedRoster& roster = generation.roster;
  const bool starts_afresh =
      generation.has_progressed || roster.probation().covers(verdict.lost, roster.size());
  return starts_afresh ? 0 : roster.fruitless_regroups;
}

/// Nobody is admitted after that for the rest of the call, so it need not use up the regroups.
void excuse_if_of_a_stray(const Verdict& verdict, Generation& generation, ProgramPlace& place) {
  if (verdict.cause.detail.find(ProgramPlace::words_for_a_stray) == std::string::npos) return;
  place.note_stray();
  generation.has_progressed = true;
}

/// The lowest survivor speaks for the job, and a process that was left behind for itself.
bool speaks_of(const Failure& failure, Rank rank) {
  Rank lowest = 0;
  for (const Rank lost : failure.lost) {
    if (lost == lowest) ++lowest;
  }
  return rank == lowest || failure.reason == Reason::excluded;
}

int limit_in_force(std::optional<int> max_regroups) {
  if (max_regroups) return *max_regroups;
  return os::count_from_environment("RELAY_MAX_REGROUPS").value_or(20);
}

void report(const RecoveryOptions& options, const std::string& line) {
  if (options.report) {
    options.report(line);
  } else {
    os::log(os::LogLevel::warn, line);
  }
}

}  // namespace

std::optional<Failure> Job::run_with_recovery(const std::function<Status(Job&)>& phase,
                                              const RecoveryOptions& options) {
  struct Scope {
    Job& job;
    std::optional<int> outer_limit;
    const RegroupOptions* outer_options;
    ~Scope() {
      job.restore_max_regroups(outer_limit);
      job.process_->recovery().set_options(outer_options);
    }
  };
  const Scope scope{*this, set_max_regroups(options.max_regroups, phase.target_type().name()),
                    process_->recovery().set_options(&options.regrouping)};
  const int first_try_in = generation();
  const auto attempt = [&] {
    Status status = Status::failed;
    try {
      // Between epochs, the caller may catch a refusal and go on with less.
      report_lack_in([&] { status = phase(*this); }, /*spares_a_sound_job=*/true);
    } catch (const std::exception& error) {
      // A lack that has been reported is the job's failure, and is told as any other.
      if (os::lack_behind(error) == nullptr || !generation_->ledger.is_halted()) throw;
    }
    // Its result lacks the leavers' part, even if it has made light of the commit that failed.
    return state::JobAccess{*this}.has_seen_leavers_off() ? Status::failed : status;
  };
  while (attempt() != Status::done) {
    if (generation_->departure) return generation_->departure;
    Failure failure = await_failure();
    const auto say = [&, speaks = speaks_of(failure, rank())](const std::string& line) {
      if (speaks) report(options, line);
    };
    const Verdict verdict = generation_->ledger.verdict().value();
    excuse_if_of_a_stray(verdict, *generation_, custody().place);
    const int regroups = regroups_without_progress(*generation_, verdict);
    std::optional<std::string> ending;
    if (!is_orderly(verdict.cause, generation_->roster.begins_with_hand_over))
      ending = why_not_retry(failure.reason, regroups, limit_in_force(options.max_regroups));
    if (!ending) {
      say(failure.message + ". Regrouping to start again");
      try {
        if (auto departure = regroup_or_leave(options.regrouping)) return departure;
        continue;
      } catch (const RegroupRefused& refusal) {
        ending = concat("; then ", refusal.what());
      }
    }
    failure.message += *ending;
    say(failure.message);
    return failure;
  }
  note_call_done(/*is_outermost=*/!scope.outer_limit, first_try_in);
  return std::nullopt;
}

/// Each attempt of an outer call may repeat an inner one, so that counts only if it has outlived a
/// loss.
void Job::note_call_done(bool is_outermost, int first_try_in) {
  if (is_outermost || generation() > first_try_in) note_progress();
  process_->note_phase_done();
}

std::optional<int> Job::set_max_regroups(std::optional<int> max_regroups, const std::string& site) {
  const int limit = limit_in_force(max_regroups);
  RecoveryTracker& recovery = process_->recovery();
  if (!recovery.is_in_recovery()) custody().place.begin_call(site);
  recovery.flags().is_past_recovery = false;
  return recovery.set_max_regroups(limit);
}

void Job::restore_max_regroups(std::optional<int> outer_limit) {
  process_->recovery().set_max_regroups(outer_limit);
  if (outer_limit) return;
  process_->recovery().flags().is_past_recovery = true;
  custody().place.end_call();
  for (const std::weak_ptr<state::Store>& known : custody().stores) {
    if (const std::shared_ptr<state::Store> store = known.lock())
      store->has_outlived_its_attempt = true;
  }
}

void Job::note_progress() {
  generation_->has_progressed = true;
  process_->note_progress();
}

/// A phase may return before the survivors have settled on a failure, as it does right after an
/// abort, or may give up without telling them.
Failure Job::await_failure() {
  if (!generation_->ledger.is_halted()) {
    abort(concat("the phase of ", name_ranks(generation_->roster, {rank()}),
                 " did not return done, though the job had not failed"));
  }
  while (true) {
    if (auto settled = failure()) return *settled;
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

}  // namespace relay
