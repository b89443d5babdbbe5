#include "abandonment.hpp"

#include <chrono>
#include <exception>
#include <memory>
#include <thread>
#include <utility>

#include "job/process.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

/// A script that an exception ends has usually left by then, so the others are told who was lost.
constexpr std::chrono::seconds time_for_next_step{5};

bool can_recover(const Job& job) {
  const RecoveryFlags& flags = Session::process_of(job).recovery().flags();
  return flags.will_recover || flags.has_checkpoints;
}

}  // namespace

void leave_as_lost(Job& job, bool for_a_lack) {
  if (for_a_lack) Session::process_of(job).note_starved();
  job.leave_at_exit();
}

void Abandonment::tell_the_others_soon(const Job& job, const std::string& message) {
  const std::shared_ptr<Generation>& current = Session::generation_of(job);
  if (Session::process_of(job).is_inherited() || current->ledger.is_halted()) return;
  try {
    std::thread{[this, message, known = std::weak_ptr{current}] {
      std::this_thread::sleep_for(time_for_next_step);
      const std::shared_ptr<Generation> generation = known.lock();
      if (!generation || generation->ledger.is_halted()) return;
      interrupted_generation_ = generation->roster.generation;
      generation->ledger.raise_alarm({Reason::regrouping, message});
    }}.detach();
  } catch (const std::exception&) {
    // Without room for a thread, the others wait for the next step, as for a paused process.
  }
}

void Abandonment::settle(Job job, const std::string& message, Why why) {
  // In this order, since the other thread sets them in the opposite one.
  const bool is_halted = Session::generation_of(job)->ledger.is_halted();
  int generation = job.generation();
  const bool has_interrupted = interrupted_generation_.compare_exchange_strong(generation, -1);
  if (has_left_ || (is_halted && !has_interrupted)) return;

  const bool may_be_own_trouble =
      has_own_trouble_ || (why == Why::unseen && !has_raised_ && can_recover(job));
  if (!may_be_own_trouble || !try_to_leave(job)) return job.abort(message, Reason::misuse);
  if (!has_own_trouble_) untold_ = message;
}

void Abandonment::spare_the_others(const Job& job) {
  if (has_own_trouble_) try_to_leave(job);
}

bool Abandonment::try_to_leave(Job job) {
  if (wishes_to_abort_ || job.size() == 1) return false;
  leave_as_lost(job, has_own_trouble_ && is_lack_);
  has_left_ = true;
  return true;
}

void Abandonment::throw_if_left_unawares() {
  if (const std::optional<std::string> message = std::exchange(untold_, std::nullopt)) {
    throw MisuseError(*message + ". So it has left the job, and the others go on without it");
  }
}

}  // namespace relay::python
