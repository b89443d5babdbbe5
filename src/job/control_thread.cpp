#include "job/control_thread.hpp"

#include <pthread.h>

#include <cstdlib>
#include <utility>

#include "os/log.hpp"
#include "os/signals.hpp"

namespace relay {
namespace {

/// The application's signals are for its own threads, and a new thread inherits its maker's mask.
template <typename Work>
std::thread start_without_signals(Work work) {
  const os::BlockedSignals blocked;
  return std::thread{std::move(work)};
}

}  // namespace

ControlThread::ControlThread(const Secret& secret, const Timeouts& timeouts, const Member& self,
                             std::vector<os::Socket> listeners, Doorbell& doorbell,
                             Attendance& attendance)
    : attendance_(attendance),
      switchboard_(secret, timeouts),
      bell_(std::make_shared<os::Bell>()),
      bell_readiness_(switchboard_.poller, bell_->descriptor(), os::Readiness::Interest::reading),
      plane_(switchboard_, self, std::move(listeners), doorbell, attendance,
             [bell = bell_] { bell->ring(); }),
      thread_(start_without_signals([this] { serve(); })) {}

ControlThread::~ControlThread() {
  {
    const std::scoped_lock lock{mutex_};
    is_stopping_ = true;
  }
  bell_->ring();
  thread_.join();
}

void ControlThread::run(const Errand& errand) {
  std::unique_lock lock{mutex_};
  errand_ = &errand;
  bell_->ring();
  errand_finished_.wait(lock, [&] { return errand_ == nullptr; });
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ControlThread::serve() {
  ::pthread_setname_np(::pthread_self(), "relay-control");
  while (!plane_.has_left() || switchboard_.is_hanging_up()) {
    switchboard_.wait();
    const Time now = Clock::now();
    // A pause may have cut the wait short or followed it. A step must see all that happened before
    // `now`, or it would vouch for a peer that has long since died.
    switchboard_.poller.wait(0s);
    const std::scoped_lock lock{mutex_};
    try {
      if (errand_ != nullptr) attendance_.last_call.store(now, std::memory_order_relaxed);
      plane_.step(now);
      continue_errand(now);
    } catch (const std::exception& error) {
      // With nobody to throw it to, there is no way left to keep the promises but to be lost.
      if (errand_ == nullptr) {
        os::log(os::LogLevel::warn, "the control thread failed: ", error.what());
        std::abort();
      }
      finish_errand(std::current_exception());
    }
    if (is_stopping_ && !plane_.has_left() && plane_.may_leave(now)) plane_.leave(now);
  }
}

void ControlThread::continue_errand(Time now) {
  const auto shortage = std::exchange(switchboard_.shortage, std::nullopt);
  if (errand_ == nullptr) return;
  if (shortage) throw os::Exhausted(*shortage);
  if ((*errand_)(plane_, now)) finish_errand(nullptr);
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
