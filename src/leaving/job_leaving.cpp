// Where a Job's generations meet the hand-over of committed state, and a host's notice.
#include <algorithm>
#include <chrono>
#include <exception>
#include <thread>
#include <utility>

#include "api/job_access.hpp"
#include "job/process.hpp"
#include "leaving/hand_over.hpp"
#include "os/text.hpp"
#include "relay/base/detail/own_work.hpp"
#include "relay/job.hpp"
#include "state/failing.hpp"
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
  SharedFlag& flag_;
};

/// Fails the generation of a hand-over as soon as a leaver has gone, so that the program sets up no
/// conveyors in it. If that takes long, the program's next epoch will find out.
void fail_once_left(Ledger& ledger, const Cause& cause = leaving_cause()) {
  const detail::OwnWork own;
  const Time given_up_at = Clock::now() + std::chrono::seconds{1};
  while (!ledger.is_halted() && Clock::now() < given_up_at) {
    if (ledger.has_leavers()) return ledger.raise_alarm(cause);
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  }
}

void take_terms_of_notice(state::Custody& custody, const RecoveryFlags& flags) {
  custody.may_stay = flags.may_stay;
  custody.is_slow = flags.is_slow;
}

std::optional<std::string> find_objection(const RegroupOptions* options, const Job& job,
                                          std::span<const Rank> leavers) {
  if (options == nullptr || !options->objection_to_drain) return std::nullopt;
  return options->objection_to_drain(job, leavers);
}

/// Returns what to tell the program.
Failure leave_on_notice(Process& process, Generation& generation) {
  const bool is_sent_away = process.recovery().flags().is_sent_away;
  if (!is_sent_away) process.note_drained();
  const std::string message =
      concat(name_ranks(generation.roster, {generation.self}), " has handed over and left, since ",
             is_sent_away ? "its program may not fit the job" : "its host had notice");
  RankSet self;
  self.insert(generation.self);
  // For a program that is still in its phase. Otherwise that would find its own calls misuse.
  generation.ledger.rule({{Reason::excluded, message}, self, self}, {});
  process.leave();
  return {Reason::excluded, {generation.self}, message};
}

int spare_nodes(const state::Store& store, int copies) {
  return store.options.directory.empty() ? copies : RecoveryFlags::any_number;
}

/// Over all the job's Checkpoints. See Partners.
RankSet partners_in(const state::Custody& custody, int generation) {
  RankSet partners;
  for (const std::weak_ptr<state::Store>& known : custody.stores) {
    const std::shared_ptr<const state::Store> store = known.lock();
    if (!store) continue;
    if (store->restored_in != generation || store->partners.empty()) return {};
    partners.merge(store->partners);
  }
  return partners;
}

}  // namespace

Job Job::enter(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation) {
  Job job{std::move(process), std::move(generation)};
  job.custody().is_host_new =
      job.first_generation() > 0 && !job.process_->recovery().flags().is_on_a_first_host;
  const SharedRoster& roster = job.generation_->roster;
  if (!roster.begins_with_hand_over && !roster.begins_with_catch_up) return job;
  const state::HandOver hand_over = state::take_part_in_hand_over(job, job.custody(), false);
  if (roster.begins_with_hand_over && hand_over.outcome == state::HandOver::Outcome::done) {
    job.note_progress();
    fail_once_left(job.generation_->ledger);
  }
  return job;
}

Job Job::regroup(const RegroupOptions& options) {
  Job next = *this;
  if (const auto departure = next.regroup_or_leave(options))
    throw RegroupRefused(departure->message);
  return next;
}

std::optional<Failure> Job::regroup_or_leave(const RegroupOptions& options) {
  const Regrouping regrouping{*process_};
  const SharedFlag& has_notice = process_->recovery().flags().has_notice;
  const bool is_leaving = has_notice;
  process_->recovery().flags().is_past_recovery = false;
  const ProgramPlace& place = custody().place;
  const RegroupNews news{.asks_for_hand_over = is_leaving,
                         .is_unaware = !generation_->has_told_failure,
                         .has_notice = is_leaving,
                         .needs_catch_up = place.demand() != ProgramPlace::anywhere,
                         .is_beyond_newcomers = place.is_beyond_newcomers()};
  const std::shared_ptr<Generation> generation = process_->regroup(*generation_, options, news);
  // A host that the leavers would strand gets its notice with the new generation.
  if (!is_leaving && !(has_notice && generation->roster.begins_with_hand_over)) {
    *this = enter(process_, generation);
    return std::nullopt;
  }

  Job next{process_, generation};
  RecoveryFlags& flags = process_->recovery().flags();
  take_terms_of_notice(custody(), flags);
  const state::HandOver hand_over =
      state::take_part_in_hand_over(next, custody(), /*is_leaving=*/true);
  const bool is_done = hand_over.outcome == state::HandOver::Outcome::done;
  std::optional<std::string> objection;
  if (is_done) objection = find_objection(&options, next, hand_over.leavers);
  if (!is_done) {
    flags.tries_its_heirs = hand_over.outcome == state::HandOver::Outcome::untried_heirs;
    // An interim has failed before it begins, and so is no try.
    if (generation->roster.interim_seats().empty())
      process_->report_failed_hand_over(hand_over.why_not);
  } else if (has_notice && !objection) {
    return leave_on_notice(*process_, *generation_);
  } else {
    // The program objects, or the agent has taken the notice back for lack of heirs.
    next.note_progress();
    fail_once_left(generation->ledger);
    if (objection) process_->report_failed_hand_over(*objection);
  }
  *this = next;
  return std::nullopt;
}

void Job::hand_over() {
  if (custody().stores.empty()) return;
  std::shared_ptr<Generation> latest = process_->latest_generation();
  if (!latest) return;
  const Regrouping regrouping{*process_};
  custody().may_stay = false;
  const auto regroup_with_the_rest = [&] {
    // Whether to wait for replacements is for those that stay.
    const RegroupOptions options{.replacement_wait = std::chrono::seconds{0}};
    latest = process_->regroup(*latest, options, {.asks_for_hand_over = true});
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
}

void Job::note_secured(const state::Store& store) {
  RecoveryFlags& flags = process_->recovery().flags();
  flags.is_past_recovery = false;
  custody().place.note_restore();
  const auto furthest = custody().furthest.lock();
  // A host with SIGTERM has little time, so it does not wait for its agent's next try.
  if ((!furthest || furthest.get() == &store) && flags.tries_its_heirs.exchange(false) &&
      flags.has_notice)
    interrupt(concat(host_of(rank()), " has notice, and hands over now that its heirs fit"));
  for (const std::weak_ptr<state::Store>& known : custody().stores) {
    if (known.lock().get() == &store)
      process_->recovery().note_secured(known, spare_nodes(store, state::copies_in(store.options)));
  }
  process_->report_partners(*generation_, partners_in(custody(), generation()));
}

void Job::note_hand_over(const std::vector<Rank>& leavers, bool has_any_declined) {
  RankSet leaving;
  for (const Rank leaver : leavers) leaving.insert(leaver);
  RecoveryTracker& recovery = process_->recovery();
  for (const std::weak_ptr<state::Store>& known : custody().stores) {
    const std::shared_ptr<const state::Store> store = known.lock();
    if (!store) continue;
    recovery.note_inherited(known, spare_nodes(*store, /*copies=*/0));
    if (!has_any_declined)
      recovery.note_handed_over(known, spare_nodes(*store, state::copies_in(store->options)),
                                leaving);
  }
}

void Job::note_commit() {
  process_->note_phase_done();
  process_->recovery().note_commit();
}

insight::ProgressBoard& state::JobAccess::progress() {
  return job.process_->logbook().progress();
}

void state::JobAccess::do_if_there_is_room(const std::function<void()>& work) noexcept {
  try {
    work();
  } catch (const std::exception&) {
    // Even a line in the log would need memory.
  }
}

bool state::JobAccess::is_any_host_leaving() const {
  return job.process_->recovery().flags().is_any_host_leaving;
}

Duration state::JobAccess::age_of_notice() const {
  const Time now = Clock::now();
  return now - std::min(now, job.process_->recovery().flags().any_notice_at.load());
}

bool state::JobAccess::leaves_at_commit() const {
  return job.process_->recovery().flags().leaves_at_commit;
}

void state::JobAccess::expect_commit(Duration notice_wait, Time due, Time overdue) {
  RecoveryFlags& flags = job.process_->recovery().flags();
  flags.commit_overdue = overdue;
  flags.commit_due = due;
  flags.notice_wait = notice_wait;
}

/// Outside run_with_recovery() the leaver regroups after all, since only that call has its
/// objection.
void state::JobAccess::see_leavers_off(Exchange& exchange) {
  RecoveryTracker& recovery = job.process_->recovery();
  const RecoveryFlags& flags = recovery.flags();
  Generation& generation = *job.generation_;
  take_terms_of_notice(custody(), flags);
  const HandOver hand_over = hand_over_in_place(exchange, custody(), flags.has_notice);
  if (hand_over.outcome == HandOver::Outcome::done && !hand_over.leavers.empty()) {
    if (!std::ranges::binary_search(hand_over.leavers, job.rank())) {
      fail_once_left(generation.ledger, drain_cause());
    } else if (flags.has_notice && recovery.is_in_recovery() &&
               !find_objection(recovery.options(), job, hand_over.leavers)) {
      generation.departure = leave_on_notice(*job.process_, generation);
      return;
    }
  }
  if (!generation.ledger.is_halted())
    interrupt("a host has notice, and hands over before it leaves");
  await_failure(job);
}

state::Custody& Job::custody() {
  return process_->custody();
}

}  // namespace relay
