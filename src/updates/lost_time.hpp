// Measures the time in which the calling thread does no work of its own: it is in the kernel, has
// no core, or spins through turns in which nothing happens.
#pragma once

#include <sys/resource.h>

#include <chrono>
#include <thread>
#include <utility>

namespace relay::detail {

class LostTime {
 public:
  using Clock = std::chrono::steady_clock;

  void note_turn(Clock::time_point now, bool has_worked) {
    const Clock::duration since_last = now - std::exchange(last_turn_, now);
    if (!has_worked) idle_ += since_last;
  }

  /// Since it was made. An idle turn's time in the kernel counts twice, and all of the time is lost
  /// if another thread has taken over.
  Clock::duration total() const {
    const bool is_same_thread = thread_ == std::this_thread::get_id();
    const Clock::duration own = is_same_thread ? user_time() - user_time_ : Clock::duration{};
    return Clock::now() - start_ - own + idle_;
  }

 private:
  static Clock::duration user_time() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return std::chrono::seconds{usage.ru_utime.tv_sec} +
           std::chrono::microseconds{usage.ru_utime.tv_usec};
  }

  std::thread::id thread_ = std::this_thread::get_id();
  Clock::duration user_time_ = user_time();
  Clock::time_point start_ = Clock::now();
  Clock::time_point last_turn_ = start_;
  Clock::duration idle_{};
};

}  // namespace relay::detail
