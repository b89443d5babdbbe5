// Job::run_with_recovery(): which failures are tried again, how often, and who says so.
#include <chrono>
#include <thread>

#include "job/generation.hpp"
#include "membership/verdict.hpp"
#include "os/log.hpp"
#include "relay/job.hpp"

namespace relay {
namespace {

/// What to add to the failure's message, or nothing if another attempt may succeed. It rests only
/// on what all survivors know, newcomers included, so all of them take the same branch.
std::optional<std::string> why_not_retry(Reason reason, int regroups, int max_regroups) {
  switch (reason) {
    case Reason::aborted:
    case Reason::excluded:
      // Their messages say it already.
      return "";
    case Reason::misuse:
    case Reason::overflow:
      return concat(". Giving up, since the same ", to_string(reason), " would come again");
    case Reason::lost:
    case Reason::regrouping:
    case Reason::broken_link:
      break;
  }
  if (regroups < max_regroups) return std::nullopt;
  return concat(". Giving up, since max_regroups is ", max_regroups);
}

/// The lowest survivor speaks for the job, and a process that was left behind for itself.
bool speaks_of(const Failure& failure, Rank rank) {
  Rank lowest = 0;
  for (const Rank lost : failure.lost) {
    if (lost == lowest) ++lowest;
  }
  return rank == lowest || failure.reason == Reason::excluded;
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
  while (phase(*this) != Status::done) {
    Failure failure = await_failure();
    const bool speaks = speaks_of(failure, rank());
    // A second regroup that was needed only to name more of the lost is not counted.
    const int regroups = generation() - generation_->roster.interim_count;
    auto ending = why_not_retry(failure.reason, regroups, options.max_regroups);
    if (!ending) {
      if (speaks) report(options, failure.message + ". Regrouping to start again");
      try {
        *this = regroup(options.regrouping);
        continue;
      } catch (const RegroupRefused& refusal) {
        ending = concat("; then ", refusal.what());
      }
    }
    failure.message += *ending;
    if (speaks) report(options, failure.message);
    return failure;
  }
  return std::nullopt;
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
