#include "relay/updates/updates.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

#include "api/abort_for_exception.hpp"
#include "api/two_threads.hpp"
#include "os/broken_invariant.hpp"
#include "os/clock.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "relay/collectives/collectives.hpp"
#include "relay/conveyor_base.hpp"
#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/combiner_base.hpp"
#include "relay/updates/detail/kept_part.hpp"

namespace relay {

using detail::Chute;
using detail::CombinerBase;
using detail::Holder;
using detail::Reach;

namespace {

/// Tells the barrier of finish() from one of the program's own.
constexpr std::uint64_t barrier_label = UINT64_MAX;

/// A waiting call serves only its own Updates, so two phases at once could wait for each other.
std::atomic<const Updates*> owner_of_open_phase = nullptr;

/// Nobody waits for a phase of a job that has failed, so that one may be left unfinished.
bool is_held_up_by_open_phase(const Updates& asker) {
  const Updates* const owner = owner_of_open_phase;
  return owner != nullptr && (owner == &asker || !owner->job().failure());
}

/// They outlast every Updates of their generation, since the next must place keys alike.
struct KnownOwners {
  const Process* process;
  std::weak_ptr<Generation> generation;
  std::shared_ptr<detail::JobOwners> owners;
};

struct Registry {
  std::mutex mutex;
  std::vector<const Updates*> all;
  std::vector<KnownOwners> owners;
};

/// It is never destroyed, since a static Updates may be older.
Registry& registry() {
  static auto* const only = new Registry;
  return *only;
}

}  // namespace

Updates::Updates(const Job& job)
    : job_(job), thread_guard_(ConveyorBase::thread_guard_of(job)), work_flag_(job.work_flag()) {
  const std::scoped_lock lock{registry().mutex};
  registry().all.push_back(this);
}

/// Over loopback a byte costs less than its coding. But so many emulated nodes stand for a real
/// job, and should take its path. See journal/1830-counts-in-runs.md.
detail::CostOfBytes Updates::cost_of_bytes_in(const Job& job) {
  using enum detail::CostOfBytes;
  constexpr int many_nodes = 64;
  const std::optional<bool> wish = os::switch_from_environment("RELAY_RUNS");
  if (job.node_count() == 1) return cheap;
  if (wish) return *wish ? dear : cheap;
  return job.has_several_addresses() || job.node_count() >= many_nodes ? to_be_measured : cheap;
}

std::shared_ptr<detail::JobOwners> Updates::owners_in(const Job& job) {
  const std::scoped_lock lock{registry().mutex};
  std::vector<KnownOwners>& known = registry().owners;
  std::erase_if(known, [](const KnownOwners& each) { return each.generation.expired(); });
  for (const auto& [process, generation, owners] : known) {
    if (process == job.process_.get() && generation.lock() == job.generation_) return owners;
  }
  auto owners =
      std::make_shared<detail::JobOwners>(detail::JobOwners{detail::fresh_map(job.size())});
  known.push_back({job.process_.get(), job.generation_, owners});
  return owners;
}

Updates::~Updates() {
  end_phase();
  const std::scoped_lock lock{registry().mutex};
  std::erase(registry().all, this);
}

Status Updates::finish() {
  const detail::ThreadGuard::Entry entry{thread_guard_};
  if (!entry) {
    throw MisuseError(concat("finish: another thread of rank ", job_.rank(),
                             " is in a call on the same job. Wait for all threads first"));
  }
  reject_if_in_handler("finish");
  if (is_in_slice_) {
    throw MisuseError(
        "finish: make of run_resumable can't call this, since the processes make different numbers "
        "of slices. That call finishes the phase. Get a gather's answers in an earlier phase");
  }
  if (std::ranges::any_of(combiners_, &CombinerBase::is_letting_go)) {
    throw MisuseError("finish: a combiner's send function can't call this");
  }
  if (handles_with_updates_ > 0) {
    throw MisuseError(concat("finish: a ThreadHandle of rank ", job_.rank(),
                             " still holds updates. Destroy it or flush() it first"));
  }
  begin_phase_if_needed();
  release_combiners();
  while (take_turn(Turn::in_finish)) {
  }
  end_phase();
  if (!failure_ && chutes_.empty()) await_the_others();
  if (!failure_ && family_.spares) family_.spares->note_phase_done();
  has_returned_failure_ = failure_.has_value();
  return failure_ ? Status::failed : Status::done;
}

void Updates::await_the_others() {
  if (!barrier_)
    barrier_ = std::make_unique<Collectives>(job_, ConveyorOptions{.label = barrier_label});
  if (barrier_->barrier() == Status::failed) failure_ = barrier_->failure();
}

void Updates::serve() {
  const detail::ThreadGuard::Entry entry{thread_guard_};
  if (!entry) return;
  reject_if_in_handler("serve");
  if (state_ == State::between_phases) return show_life();
  take_turn(Turn::single);
}

void Updates::begin_and_serve() {
  const detail::ThreadGuard::Entry entry{thread_guard_};
  if (!entry) return;
  reject_if_in_handler("begin_and_serve");
  begin_phase_if_needed();
  take_turn(Turn::single);
}

void Updates::serve_while_blocked() {
  if (state_ != State::between_phases) {
    for (Chute* const chute : chutes_) chute->notes().caller = detail::CallerKind::awaits_items;
  }
  serve();
}

std::size_t Updates::memory_bound_bytes() const {
  std::size_t bytes = family_.spares ? family_.spares->memory_bound_bytes() : 0;
  for (const Chute* const chute : chutes_) bytes += chute->memory_bound_bytes();
  for (const CombinerBase* const combiner : combiners_) bytes += combiner->memory_bound_bytes();
  return bytes;
}

std::size_t Updates::backlog_bytes() const {
  std::size_t bytes = 0;
  for (const Chute* const chute : chutes_) {
    bytes += chute->backlog_.grown_bytes() + chute->arrivals_.queued_bytes() +
             chute->arrivals_.merged_bytes();
  }
  return bytes;
}

std::map<std::size_t, const detail::KeptPart*> Updates::kept_parts(bool is_scratch) const {
  std::map<std::size_t, const detail::KeptPart*> parts;
  for (const Chute* const chute : chutes_) {
    const detail::KeptPart* const part = chute->kept_part_;
    if (part != nullptr && part->is_scratch == is_scratch) parts[chute->number_] = part;
  }
  return parts;
}

std::uint64_t Updates::digest_of_unkept() const {
  std::uint64_t digest = 0;
  for (const Updates* const each : all_of_generation()) {
    for (const Chute* const chute : each->chutes_) {
      // Only a gather's questions have that reach.
      if (chute->reach_ == Reach::earlier) detail::digest_word(digest, chute->items_pulled());
      const detail::KeptPart* const part = chute->kept_part_;
      if (part == nullptr || (each == this && !part->is_scratch)) continue;
      detail::digest_word(digest, part->updates_sent());
      detail::digest_word(digest, part->digest());
    }
  }
  return digest;
}

std::vector<const Updates*> Updates::all_of_generation() const {
  const std::scoped_lock lock{registry().mutex};
  std::vector<const Updates*> all = registry().all;
  std::erase_if(all, [this](const Updates* each) { return each->owners_ != owners_; });
  return all;
}

bool Updates::needs_same_owners() const {
  if (owners_->are_settled) return true;
  for (const Updates* const each : all_of_generation()) {
    for (const Chute* const chute : each->chutes_) {
      const detail::KeptPart* const part = chute->kept_part_;
      if (part == nullptr || (each == this && !part->is_scratch)) continue;
      if (part->follows_map && (part->was_owner_asked.is_set() || !part->is_as_made())) return true;
    }
  }
  return false;
}

void Updates::follow_owners(const detail::SharedPartitionMap& map) {
  owners_->map = map;
  for (const Updates* const each : all_of_generation()) {
    for (const Chute* const chute : each->chutes_) {
      const detail::KeptPart* const part = chute->kept_part_;
      if (part != nullptr && part->follows_map) part->follow(map);
    }
  }
}

void Updates::note_start_of_phases() const {
  for (const Updates* const each : all_of_generation())
    each->tell_chutes(detail::StateStep::start_of_phases);
}

void Updates::note_commit() const {
  using enum detail::StateStep;
  for (const Updates* const each : all_of_generation())
    each->tell_chutes(each == this ? own_commit : commit_of_another);
}

void Updates::tell_chutes(detail::StateStep step) const {
  for (const Chute* const chute : chutes_) {
    if (chute->at_step_of_state_) chute->at_step_of_state_(step);
  }
}

bool Updates::is_in_phase() const {
  return owner_of_open_phase == this;
}

void Updates::require_admitted(const detail::ThreadGuard::Entry& entry) const {
  if (!entry) throw MisuseError(two_threads_message(job_));
}

void Updates::set_witness(detail::Witness* witness) {
  witness_ = witness;
  for (Chute* const chute : chutes_) chute->set_clearance(chute->clearance_);
}

void Updates::add(Chute& chute) {
  const detail::ThreadGuard::Entry entry{thread_guard_};
  require_admitted(entry);
  if (is_held_up_by_open_phase(*this)) {
    throw MisuseError("a container can't be made during a phase. Call finish() first");
  }
  chute.number_ = chutes_made_++;
  ++family_.revision;
  chutes_.push_back(&chute);
}

void Updates::remove(Chute& chute) {
  std::erase(chutes_, &chute);
  if (leader_ == &chute) leader_ = nullptr;
  ++family_.revision;
  // Its conveyor has failed the job by now. A handler that is left might still refer to it.
  if (chute.status_ == Status::working) has_given_up_ = true;
}

void Updates::begin_phase_if_needed() {
  if (state_ != State::between_phases || failure_) return;
  if (is_held_up_by_open_phase(*this)) {
    throw MisuseError(
        "the phase of another Updates is still open. Finish that first, or make all containers "
        "with one Updates");
  }
  owner_of_open_phase = this;
  const auto first_mailbox = std::ranges::find_if(chutes_, &Chute::is_mailbox);
  leader_ = first_mailbox == chutes_.end() ? nullptr : *first_mailbox;
  for (Chute* const chute : chutes_) {
    chute->begin(chute == leader_ ? Ending::when_quiet : Ending::when_closed);
    chute->brake_bytes_ = chute->backlog_.capacity_bytes() / 2;
    chute->stopped_by_.clear();
    chute->stopped_by_walks_of_.clear();
    chute->heeds_large_calls_.clear();
    chute->status_ = Status::working;
    chute->is_closed_ = false;
    chute->wants_to_close_ = false;
    for (Holder* const holder : chute->holders_) holder->begin_phase();
  }
  set_handling(nullptr);
}

/// What one combiner lets go of may end up in another, which has already had its turn. That can go
/// on for ever, as handlers can, so the others are served meanwhile and a failure ends it.
void Updates::release_combiners() {
  // A turn in every round would look like a loop with nothing to do, and take naps.
  constexpr std::chrono::milliseconds turn_interval{1};
  Clock::time_point next_turn;
  while (true) {
    // By index, since a send function may make or destroy other combiners.
    for (std::size_t index = 0; index < combiners_.size(); ++index)
      combiners_[index]->take_turn(/*is_ending=*/true);
    if (std::ranges::none_of(combiners_, &CombinerBase::is_pending)) return;
    if (Clock::now() < next_turn) continue;
    take_turn(Turn::single);
    has_given_up_ = has_given_up_ || job_.failure();
    next_turn = Clock::now() + turn_interval;
  }
}

void Updates::end_phase() {
  if (owner_of_open_phase == this) owner_of_open_phase = nullptr;
  handling_ = nullptr;
  enter(State::between_phases);
}

void Updates::reject_if_in_handler(const char* call) const {
  if (state_ == State::in_handler) {
    throw MisuseError(std::string{call} + ": a handler or an operation can't call this");
  }
}

void Updates::note_wait_for(const Chute& full) {
  for (Chute* const chute : chutes_) {
    if (chute != &full) chute->notes().waits_elsewhere = true;
  }
}

bool Updates::take_turn(Turn turn) {
  if (failure_) {
    show_life();
    return false;
  }
  const detail::OwnWork own;
  try {
    if (each_turn_ && handling_ == nullptr) each_turn_();
    return serve_chutes(turn);
  } catch (...) {
    // A conveyor that was left in the middle of a step may have lost items.
    set_handling(nullptr);
    if (!has_given_up_) give_up_for_exception("met an error while it moved updates");
    set_handling(nullptr);
    throw;
  }
}

bool Updates::serve_chutes(Turn turn) {
  // Updates that were absorbed have moved no item, but their loop is not idle.
  for (CombinerBase* const combiner : combiners_) {
    if (combiner->has_been_offered_more() && !chutes_.empty()) chutes_.back()->note_work();
  }
  const bool is_finishing = turn == Turn::in_finish;
  const bool may_skip = std::exchange(has_served_any_, false) && turn != Turn::single;
  const auto is_leader_working = [&] {
    return leader_ != nullptr && leader_->status_ == Status::working;
  };
  if (is_leader_working() && !serve_chute(*leader_, is_finishing, turn)) return false;
  bool is_any_working = is_leader_working();

  // From the last to the first: a chute may close once no handler can send to it.
  const bool are_mailboxes_quiet = is_finishing && !is_any_working;
  bool are_later_ones_quiet = true;
  for (auto place = chutes_.rbegin(); place != chutes_.rend(); ++place) {
    Chute& chute = **place;
    if (&chute == leader_ || chute.status_ != Status::working) continue;
    const bool may_close = are_mailboxes_quiet && (are_later_ones_quiet || chute.is_mailbox());
    const bool skips = may_skip && !may_close && chute.is_idle() && chute.may_skip_turn();
    if (!skips && !serve_chute(chute, may_close, turn)) return false;
    if (chute.status_ == Status::done) continue;
    is_any_working = true;
    are_later_ones_quiet = are_later_ones_quiet && chute.reach_ != Reach::earlier;
  }
  set_handling(nullptr);
  // With all its chutes gone, a phase that was given up has only the job to ask.
  if (has_given_up_ && !is_any_working) failure_ = job_.failure();
  return is_any_working || (has_given_up_ && !failure_);
}

bool Updates::serve_chute(Chute& chute, bool may_close, Turn turn) {
  has_served_any_ = true;
  if (may_close && !has_given_up_ && chute.has_set_aside() && chute.is_walked()) {
    chute.give_up_for_finish_in_walk();
  }
  // A phase that was given up in finish() must not open again, which would be misuse.
  if (!has_given_up_) {
    const auto holds_items = [](const Chute* other) {
      return !other->backlog_.empty() || other->has_set_aside();
    };
    const auto holds_mail = [&](const Chute* other) {
      return other->is_mailbox() && holds_items(other);
    };
    chute.wants_to_close_ = may_close && !holds_items(&chute) &&
                            (&chute != leader_ || std::ranges::none_of(chutes_, holds_mail));
    chute.is_closed_ = chute.wants_to_close_ && !chute.holds_updates();
    if (chute.is_closed_) {
      for (const Holder* const holder : chute.holders_) check_count_of(*holder);
    }
  }
  if (turn == Turn::in_finish) chute.notes().caller = detail::CallerKind::awaits_the_end;
  chute.notes().wants_to_close = chute.wants_to_close_;
  chute.status_ = chute.advance(chute.is_closed_);
  if (chute.status_ == Status::failed) {
    failure_ = job_.failure().value();
    has_given_up_ = true;
    end_phase();
    return false;
  }
  const bool goes_on = chute.status_ == Status::working && !has_given_up_;
  if (goes_on) chute.drain_backlog();
  chute.update_clearance();
  if (goes_on) run_handler_of(chute);
  return true;
}

void Updates::check_count_of(const Holder& holder) {
  const Holder::Count count = holder.count();
  if (count.in != count.out && !has_given_up_) give_up_for_miscount(holder.name());
}

void Updates::give_up_for_miscount(const char* holder) {
  give_up(Reason::aborted, broken_invariant("what enters a holder of updates leaves it",
                                            "other updates came out of ", holder, " than went in"));
}

void Updates::run_handler_of(Chute& chute) {
  chute.review_stops();
  if (chute.obstacle_to_handler() != nullptr) return;
  // A handler may read any part.
  if (appliers_ > 0 && &chute != diverted_) {
    if (!chute.has_set_aside() && !chute.may_have_arrivals()) return;
    await_appliers();
  }

  set_handling(&chute);
  should_handler_yield_ = has_braked_handler_ = false;
  try {
    chute.deliver();
    chute.serve_holders(chute.wants_to_close_);
  } catch (...) {
    // The item that a handler throws on is lost, so the phase must not be done, even if the program
    // catches the exception.
    give_up_for_exception("has a handler that threw an exception");
    set_handling(nullptr);
    throw;
  }
}

void Updates::await_appliers() const {
  if (appliers_ == 0) return;
  // Each has one batch to apply, and waits for no other process. But its operation may never end.
  const detail::ProgramsCode operations;
  while (appliers_ > 0) std::this_thread::yield();
}

void Updates::set_handling(Chute* chute) {
  handling_ = chute;
  enter(chute == nullptr ? State::in_phase : State::in_handler);
}

void Updates::enter(State state) {
  const bool was_in_phase = state_ == State::in_phase;
  state_ = state;
  update_clearances();
  for (CombinerBase* const combiner : combiners_) combiner->update_allowance(was_in_phase);
}

/// A mailbox's handler may do all that the program may, so most changes of state change nothing.
void Updates::update_clearances() {
  const bool is_restricted = handling_ != nullptr && !handling_->is_mailbox();
  const bool may_send = is_restricted && handling_->reach_ == Reach::earlier;
  const Conditions conditions{.is_restricted = is_restricted,
                              .restricted_sender = may_send ? handling_ : nullptr,
                              .is_in_phase = state_ != State::between_phases,
                              .needs_flag = work_flag_.is_watched() && handling_ == nullptr,
                              .has_given_up = has_given_up_};
  if (std::exchange(conditions_, conditions) == conditions) return;
  for (Chute* const chute : chutes_) chute->update_clearance();
}

bool Updates::may_send_on(const Chute& chute) const {
  if (handling_ == nullptr || handling_->is_mailbox()) return true;
  return handling_->reach_ == Reach::earlier && handling_->may_wait_for(chute);
}

void Updates::give_up(Reason reason, const std::string& what) {
  has_given_up_ = should_handler_yield_ = true;
  job_.abort(concat("rank ", job_.rank(), " (on ", job_.host_of(job_.rank()), ") ", what), reason);
}

void Updates::give_up_for_memory(const std::string& cause) {
  has_given_up_ = should_handler_yield_ = true;
  abort_for_refused_overflow(job_, cause);
}

void Updates::give_up_for_exception(const char* what) {
  has_given_up_ = should_handler_yield_ = true;
  abort_for_exception(job_, what);
}

}  // namespace relay
