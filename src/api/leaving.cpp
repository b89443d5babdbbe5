// Where a Job's generations meet the hand-over of committed state, and a host's notice.
#include <chrono>
#include <exception>
#include <thread>
#include <utility>

#include "job/process.hpp"
#include "os/text.hpp"
#include "relay/job.hpp"
#include "state/failing.hpp"
#include "state/hand_over.hpp"
#include "state/store.hpp"

namespace relay {
namespace {

/// Sets RecoveryFlags::is_regrouping while it exists.
class Regrouping {
 public:
  explicit Regrouping(Process& process) : flag_(process.recovery().flags().is_regrouping) {
    flag_ = true;
  }
  Regrouping(const Regrouping&) = delete;
  Regrouping& operator=(const Regrouping&) = delete;
  ~Regrouping() { flag_ = false; }

 private:
  std::atomic<bool>& flag_;
};

/// Fails the generation of a hand-over as soon as a leaver has gone, so that the program sets up no
/// conveyors in it. If that takes long, the program's next epoch will find out.
void fail_once_left(Ledger& ledger) {
  const Time given_up_at = Clock::now() + std::chrono::seconds{1};
  while (!ledger.is_halted() && Clock::now() < given_up_at) {
    if (ledger.has_leavers()) return ledger.raise_alarm(leaving_cause());
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

}  // namespace

Job Job::enter(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation) {
  Job job{std::move(process), std::move(generation)};
  job.custody().is_host_new =
      job.first_generation() > 0 && !job.process_->recovery().flags().is_on_a_first_host;
  const SharedRoster& roster = job.generation_->roster;
  if (!roster.begins_with_hand_over && !roster.begins_with_catch_up) return job;
  const state::HandOver hand_over = state::take_part_in_hand_over(job, job.custody(), false);
  if (roster.begins_with_hand_over && hand_over.outcome != state::HandOver::Outcome::interrupted) {
    job.note_progress();
    job.show_life_during([&] { fail_once_left(job.generation_->ledger); });
  }
  return job;
}

Job Job::regroup(const RegroupOptions& options) {
  if (process_->recovery().flags().has_notice && process_->latest_generation() == generation_)
    throw RegroupRefused(leave_on_notice().message);
  const Regrouping regrouping{*process_};
  const RegroupNews news{.is_unaware = !generation_->has_told_failure};
  return enter(process_, process_->regroup(*generation_, options, news));
}

bool Job::hand_over() {
  if (custody().stores.empty()) return true;
  std::shared_ptr<Generation> latest = process_->latest_generation();
  if (!latest) return false;
  const Regrouping regrouping{*process_};
  bool is_member = true;
  const auto regroup_with_the_rest = [&] {
    // Whether to wait for replacements is for those that stay.
    const RegroupOptions options{.replacement_wait = std::chrono::seconds{0}};
    is_member = false;
    latest = process_->regroup(*latest, options, {.asks_for_hand_over = true});
    is_member = true;
    return Job{process_, latest};
  };
  try {
    state::hand_over({process_, latest}, custody(), process_->has_finished(),
                     regroup_with_the_rest);
  } catch (const std::exception&) {
    // That is not in good order, so any that go on must get it in a list.
    process_->note_failure(*latest);
    leave_at_exit();
    throw;
  }
  const std::optional<Verdict> verdict = latest->ledger.verdict();
  return is_member && (!verdict || state::is_cured_by_regroup(verdict->cause.reason));
}

Failure Job::leave_on_notice() {
  Failure failure{Reason::excluded, {rank()}, name_ranks(generation_->roster, {rank()})};
  try {
    const std::optional<Failure> known = this->failure();
    const bool may_go_on = !known || state::is_cured_by_regroup(known->reason);
    // The agent takes the notice back once no host is left that could go on.
    if (may_go_on && hand_over() && process_->recovery().flags().has_notice) {
      process_->note_drained();
      process_->leave();
      failure.message += " has handed over and left, since its host had notice";
      return failure;
    }
    failure.message += " has left on its host's notice, and nobody could take over";
  } catch (const Error& error) {
    failure.message = error.what();
  }
  if (const auto latest = process_->latest_generation()) process_->note_failure(*latest);
  leave_at_exit();
  return failure;
}

void Job::note_secured(const state::Store& store) {
  const bool is_on_disk = !store.options.directory.empty();
  for (const std::weak_ptr<state::Store>& known : custody().stores) {
    if (known.lock().get() != &store) continue;
    process_->recovery().note_secured(
        known, is_on_disk ? RecoveryFlags::any_number : store.options.copies);
  }
}

void Job::note_commit() {
  process_->recovery().note_commit();
}

state::Custody& Job::custody() {
  return process_->custody();
}

}  // namespace relay
