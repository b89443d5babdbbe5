#include "job/control_thread.hpp"

#include <pthread.h>

#include <cstdlib>
#include <system_error>
#include <utility>

#include "os/address.hpp"
#include "os/log.hpp"
#include "os/signals.hpp"

namespace relay {
namespace {

/// While the application waits for an errand, the agent is told this often that it is not paused.
constexpr Duration attendance_interval = 250ms;

/// The application's signals are for its own threads, and a new thread inherits its maker's mask.
template <typename Work>
std::thread start_without_signals(Work work) {
  const os::BlockedSignals blocked;
  try {
    return std::thread{std::move(work)};
  } catch (const std::system_error& error) {
    throw Error(concat("could not start Relay's thread on ", os::host_name(), ": ", error.what(),
                       ". ", os::advice_on_threads));
  }
}

}  // namespace

ControlThread::ControlThread(const Secret& secret, const Timeouts& timeouts, SharedLedger& ledger,
                             std::atomic<bool>& work_flag, ControlPlane::Parts parts)
    : attendance_(parts.ledger_memory->header().attendance),
      work_watch_(attendance_, work_flag),
      switchboard_(secret, timeouts),
      bell_(std::make_shared<os::Bell>()),
      bell_readiness_(switchboard_.poller, bell_->descriptor(), os::Readiness::Interest::reading),
      plane_(switchboard_, std::move(parts), [bell = bell_] { bell->ring(); }),
      thread_(start_without_signals([this, &ledger] { serve(ledger); })) {}

ControlThread::~ControlThread() {
  {
    const std::scoped_lock lock{mutex_};
    is_stopping_ = true;
  }
  bell_->ring();
  thread_.join();
}

void ControlThread::run(const Errand& errand, const std::function<Duration()>& meanwhile) {
  Duration patience = 200ms;
  const auto is_finished = [&] { return errand_ == nullptr; };
  std::unique_lock lock{mutex_};
  // A failure that `meanwhile` meets is an errand too. That failure also ends the one before.
  errand_finished_.wait(lock, is_finished);
  errand_ = &errand;
  bell_->ring();
  while (meanwhile && !errand_finished_.wait_for(lock, patience, is_finished)) {
    lock.unlock();
    try {
      patience = meanwhile();
    } catch (...) {
      lock.lock();
      errand_ = nullptr;
      error_ = nullptr;
      throw;
    }
    lock.lock();
  }
  errand_finished_.wait(lock, is_finished);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ControlThread::serve(SharedLedger& ledger) {
  const SharedLedger::Vigil vigil{ledger};
  ::pthread_setname_np(::pthread_self(), "relay-control");
  // The news must get through even if standard error is full.
  std::optional<os::BackgroundLog> log{std::in_place};
  while (!plane_.has_left(Clock::now())) {
    switchboard_.wait();
    const Time now = Clock::now();
    const std::scoped_lock lock{mutex_};
    try {
      plane_.step(now);
      look_for_work(now);
      continue_errand(now);
    } catch (const std::exception& error) {
      // With nobody to throw it to, there is no way left to keep the promises but to be lost.
      if (errand_ == nullptr) {
        os::log(os::LogLevel::warn, "the control thread failed: ", error.what());
        log.reset();
        std::abort();
      }
      if (os::lack_behind(error) != nullptr) plane_.note_lack();
      finish_errand(std::current_exception());
    }
    if (is_stopping_) plane_.leave(now, notice_);
  }
}

void ControlThread::look_for_work(Time now) {
  const std::shared_ptr<Generation>& generation = plane_.generation();
  if (!generation) return;
  if (const auto limit = pause_limit_from(generation->roster.pause_limit_ms()))
    switchboard_.wake_by(work_watch_.look(generation->self, *limit, now));
}

void ControlThread::continue_errand(Time now) {
  const auto shortage = std::exchange(switchboard_.shortage, std::nullopt);
  if (errand_ == nullptr) return;
  const bool is_finished = (*errand_)(plane_, now);
  attendance_.last_call.store(is_finished ? now : now + attendance_interval,
                              std::memory_order_relaxed);
  switchboard_.wake_by(now + attendance_interval);
  if (is_finished) return finish_errand(nullptr);
  if (shortage) throw os::Exhausted(*shortage);
}

void ControlThread::finish_errand(std::exception_ptr error) {
  if (errand_ == nullptr) return;
  errand_ = nullptr;
  error_ = std::move(error);
  errand_finished_.notify_one();
  // The errand may have left work for the next step.
  switchboard_.wake_by(Time{});
}

}  // namespace relay
