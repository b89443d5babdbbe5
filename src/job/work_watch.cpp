#include "job/work_watch.hpp"

#include "job/deadlock_watch.hpp"
#include "os/log.hpp"

namespace relay {

Time WorkWatch::look(Rank self, Time now) {
  // The work is dated to the last look, which is too long ago to pass for a wait in a deadlock.
  constexpr Duration interval = DeadlockWatch::longest_absence + 1ms;
  if (now < next_look_) return next_look_;
  next_look_ = now + interval;
  Time last_call = attendance_.last_call.load();
  if (!flag_.exchange(false, std::memory_order_relaxed) || last_call >= now - interval)
    return next_look_;
  if (last_call != last_given_) {
    last_turn_ = last_call;
    next_warning_ = first_warning;
  }
  last_given_ = now - interval;
  // If the exchange fails, the application has just given a later sign.
  attendance_.last_call.compare_exchange_strong(last_call, last_given_);
  // Those who wait for this process take it for present, and so say nothing.
  if (now - last_turn_ >= next_warning_) {
    os::log(os::LogLevel::warn, "rank ", self, " has worked for ", next_warning_ / 1s,
            " s without serving the others, who may be waiting for it. A slow loop should call "
            "serve(), or begin_and_serve() before its first update");
    next_warning_ *= 2;
  }
  return next_look_;
}

}  // namespace relay
