// State and Checkpoints: the order of calls.
#include "relay/state/state.hpp"

#include <algorithm>
#include <exception>

#include "api/job_access.hpp"
#include "job/checkpoint_numbers.hpp"
#include "job/recovery_tracker.hpp"
#include "os/text.hpp"
#include "state/failing.hpp"
#include "state/keeper.hpp"
#include "state/launch_settings.hpp"
#include "state/state_access.hpp"

namespace relay {
namespace {

/// Of any Store that this generation has restored.
bool may_have_phases_left(const Job& job) {
  return std::ranges::any_of(state::JobAccess{job}.custody().stores, [&](const auto& known) {
    const std::shared_ptr<const state::Store> store = known.lock();
    return store && store->restored_in == job.generation() && !store->has_run_to_the_end;
  });
}

}  // namespace

Resume Resume::at_least(std::uint64_t phases) {
  if (phases == 0) {
    throw MisuseError("a job can't resume from at least 0 phases. Give 1 or more, or resume any");
  }
  return {true, phases};
}

Checkpoints::Checkpoints(CheckpointOptions options) : store_(std::make_shared<state::Store>()) {
  state::settle_options(store_, std::move(options));
  store_->number = state::number_new_checkpoints(store_->options.name);
  RecoveryTracker::count_checkpoints(1);
}

Checkpoints::~Checkpoints() {
  state::note_checkpoints_destroyed(store_->number);
  RecoveryTracker::count_checkpoints(-1);
}

std::size_t Checkpoints::held_bytes() const {
  std::size_t bytes = store_->bytes_of_commits();
  for (const auto& [serial, commit] : store_->commits) {
    if (!commit.snapshot) continue;
    for (const detail::Bytes& shard : commit.snapshot->shards) bytes += shard.size();
  }
  for (const auto& [id, shard] : store_->dealt.shards) bytes += shard.size();
  return bytes;
}

void Checkpoints::set_weight(int weight) {
  constexpr int most = 10'000;
  if (weight < 1 || weight > most) {
    throw MisuseError(concat("set_weight: ", weight, " is not between 1 and ", most));
  }
  store_->weight = static_cast<std::uint16_t>(weight);
}

State::State(detail::KeptValues values, Checkpoints& checkpoints, Updates& updates)
    : store_(*checkpoints.store_), updates_(updates) {
  // Making a conveyor serves no open phase, so others might wait for this process for ever.
  has_failed_ = updates.finish() == Status::failed;
  keeper_ = std::make_unique<state::Keeper>(checkpoints.store_, updates, std::move(values));
}

State::~State() {
  if (store_.state == this) store_.state = nullptr;
}

Status State::restore() {
  if (std::exchange(was_restored_, true)) {
    throw MisuseError("restore: call this once. To go back, make new containers and a new State");
  }
  // This one could then commit for it. A body that a loss has cut short is over, though.
  const State* const older = store_.state;
  if (older != nullptr && (older->is_in_body_ || older->updates_.is_in_slice_) &&
      store_.restored_in == updates_.job().generation())
    return refuse_in_body("restore of another State on the same Checkpoints");
  store_.state = this;
  const Status status = finish_phase_and([this] { keeper_->restore(); });
  if (status == Status::done) restored_phases_ = phase();
  if (!state::StateAccess::is_any_in_body(updates_.job())) updates_.note_start_of_phases();
  // Only run() is told where the phases end.
  state::JobAccess{updates_.job()}.note_phases_left(true);
  return status;
}

Status State::keep_new_containers() {
  require_restore("keep_new_containers");
  if (updates_.is_in_slice_)
    throw MisuseError("keep_new_containers: call this before run_resumable");
  return finish_phase_and([this] { keeper_->keep_new_containers(); });
}

Status State::commit() {
  return commit_by("commit", [this] { keeper_->commit(/*ends_a_body=*/false); });
}

std::uint64_t State::phase() const {
  return keeper_->phases();
}

Status State::run(std::uint64_t end, const std::function<void(std::uint64_t)>& body) {
  // Without a body, the call only tells the job where the phases end.
  if (begin_call("run", {.end = body ? end : 0}) == Status::failed) return Status::failed;
  return repeat_until(end, [&](std::uint64_t current) {
    begin_body();
    try {
      state::JobAccess{updates_.job()}.report_lack_in([&] { body(current); });
    } catch (...) {
      is_in_body_ = false;
      throw;
    }
    return end_body();
  });
}

Status State::begin_call(const char* name, const state::Call& call) {
  require_no_slice(name);
  if (is_in_body_) return refuse_in_body(name);
  if (!was_restored_ && restore() == Status::failed) return Status::failed;
  if (!state::StateAccess::is_any_in_body(updates_.job())) updates_.note_start_of_phases();
  // A plain loop may follow the program's own commits, to tell the job that none is left.
  const bool counts_commits = call.is_resumable && !has_failed_ && phase() > restored_phases_;
  const std::uint64_t reached = std::max(end_of_calls_, counts_commits ? phase() : 0);
  if (call.end == 0) return Status::done;
  if (call.end > reached) {
    bool must_meet = false;
    const Status status = call_keeper([&] { must_meet = keeper_->note_call(call); });
    return must_meet ? finish_phase_and([&] { keeper_->undo_what_was_repeated(call); }) : status;
  }
  return finish_phase_and([&] {
    throw MisuseError(
        concat(name, ": this call ends with phase ", call.end - 1,
               ", so it can never run: earlier calls on this State go up to phase ", reached - 1,
               ". Phases count on from call to call, so one more is phase ", reached,
               ", with the end ", reached + 1, ". Leave out a call that is to run none"));
  });
}

bool state::StateAccess::is_any_in_body(const Job& job) {
  return std::ranges::any_of(JobAccess{job}.custody().stores, [&](const auto& known) {
    const std::shared_ptr<const Store> store = known.lock();
    return store && store->restored_in == job.generation() && store->state != nullptr &&
           store->state->is_in_body_;
  });
}

Status state::StateAccess::begin_loop(State& state, std::uint64_t end, bool is_resumable) {
  return state.begin_call(is_resumable ? "run_resumable" : "phases",
                          {end, is_resumable, /*may_break_off=*/!is_resumable});
}

Status State::repeat_until(std::uint64_t end, const PhaseRunner& run_phase) {
  while (!has_failed_ && phase() < end) {
    state::JobAccess{updates_.job()}.note_phases_left(true);
    if (run_phase(phase()) == Status::failed) break;
  }
  end_of_calls_ = std::max(end_of_calls_, end);
  keeper_->expect_no_commit();
  store_.has_run_to_the_end = !has_failed_;
  if (!has_failed_)
    state::JobAccess{updates_.job()}.note_phases_left(may_have_phases_left(updates_.job()));
  return has_failed_ ? Status::failed : Status::done;
}

void State::begin_body() {
  state::JobAccess{updates_.job()}.note_phases_left(true);
  is_in_body_ = true;
}

Status State::end_body() {
  is_in_body_ = false;
  return commit_by("commit", [this] { keeper_->commit(/*ends_a_body=*/true); });
}

Status State::run_chosen(Phase chosen, const PhaseRunner& run_phase) {
  const std::uint64_t number = chosen.number;
  if (begin_call("run_resumable", {number + 1, true}) == Status::failed || has_failed_)
    return Status::failed;
  if (phase() < number) {
    return finish_phase_and([&] {
      throw MisuseError(concat("run_resumable: this call is for phase ", number, ", but phase ",
                               phase(), " comes next. The first is 0, and each commit ends one"));
    });
  }
  end_of_calls_ = number + 1;
  return phase() == number ? run_phase(number) : Status::done;
}

Status State::run_chosen(Until chosen, const PhaseRunner& run_phase) {
  if (begin_call("run_resumable", {chosen.end, true}) == Status::failed) return Status::failed;
  return repeat_until(chosen.end, run_phase);
}

Status State::run_feed(const detail::Feed& feed) {
  detail::Feed guarded = feed;
  guarded.make_slice = [&](std::uint64_t slice, std::span<const detail::Skips> attempts) {
    updates_.is_in_slice_ = true;
    try {
      const detail::ProgramsCode call;
      feed.make_slice(slice, attempts);
    } catch (const detail::SliceBrake::Stop&) {
      // The phase has failed, as finish() will say.
    } catch (...) {
      updates_.is_in_slice_ = false;
      throw;
    }
    updates_.is_in_slice_ = false;
  };
  return commit_by("run_resumable", [&] { keeper_->run_feed(guarded); });
}

Status State::commit_by(const char* call, const std::function<void()>& step) {
  require_restore(call);
  require_no_slice(call);
  return is_in_body_ ? refuse_in_body(call) : finish_phase_and(step);
}

Status State::refuse_in_body(const char* call) {
  return finish_phase_and([&] {
    throw MisuseError(concat(
        call,
        ": a body of run() or phases() can't make its own commit, since a restore would skip the "
        "rest of that body. Leave the commit to the loop. For rounds of run_resumable, give that "
        "call the end, and use it in place of the loop"));
  });
}

const std::atomic<bool>& State::halt_flag() const {
  return state::JobAccess{updates_.job()}.halt_flag();
}

/// Not all processes need have a slice, so this must not wait for them. The exception ends the
/// slice, and so aborts the job.
void State::require_no_slice(const char* call) const {
  if (!updates_.is_in_slice_) return;
  throw MisuseError(concat(call,
                           ": make of run_resumable can't make its own commit, since a restore "
                           "would skip the other slices. That call commits by itself"));
}

void State::require_restore(const char* call) const {
  if (!was_restored_) throw MisuseError(concat(call, ": call restore() first, even in a new job"));
}

Status State::finish_phase_and(const std::function<void()>& step) {
  store_.has_run_to_the_end = false;
  has_failed_ = has_failed_ || updates_.finish() == Status::failed;
  return call_keeper(step);
}

Status State::call_keeper(const std::function<void()>& step) {
  try {
    if (has_failed_) throw state::EpochFailed{};
    const detail::OwnWork own;
    step();
    return Status::done;
  } catch (const state::EpochFailed&) {
    has_failed_ = true;  // The job knows why.
  } catch (...) {
    has_failed_ = true;
    // A thread that is cancelled must go on unwinding.
    if (!std::current_exception()) throw;
    // First, since what follows needs memory.
    store_.untold_error = std::current_exception();
    if (keeper_->finds_itself_left_behind()) {
      // The agent is about to tell of that loss. If this side regroups, its restore aborts.
      state::JobAccess{updates_.job()}.interrupt(
          "the rest of the job has taken its directory over");
      state::await_failure(updates_.job());
    } else if (keeper_->finds_a_stray_claim()) {
      store_.untold_error = nullptr;
      state::JobAccess{updates_.job()}.interrupt(
          "another job has restored from the directory and ended, so this one takes it back");
      state::await_failure(updates_.job());
    } else if (state::abort_for(updates_.job(), state::describe_exception())) {
      store_.untold_error = nullptr;
    }
  }
  return Status::failed;
}

}  // namespace relay
