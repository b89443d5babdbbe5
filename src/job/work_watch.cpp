#include "job/work_watch.hpp"

#include <utility>

#include "job/deadlock_watch.hpp"
#include "os/log.hpp"

namespace relay {

WorkWatch::Work WorkWatch::work_since_last_look(Duration pause_limit, Time now) {
  constexpr int pause_limits_of_patience = 5;
  const auto sample = detail::OwnWork::sample();
  const auto last = std::exchange(last_sample_, sample);
  if (sample.processor_time != last.processor_time) ran_at_ = now;
  if (flag_.exchange(false, std::memory_order_relaxed) || sample.returns != last.returns)
    return Work::programs;
  const bool is_in_relay = sample.processor_time != 0;
  return is_in_relay && now - ran_at_ < pause_limits_of_patience * pause_limit ? Work::own
                                                                               : Work::none;
}

Time WorkWatch::look(Rank self, Duration pause_limit, Time now) {
  // The work is dated to the last look, which is too long ago to pass for a wait in a deadlock.
  constexpr Duration interval = DeadlockWatch::longest_absence + 1ms;
  if (now < next_look_) return next_look_;
  next_look_ = now + interval;
  Time last_call = attendance_.last_call.load();
  const Work work = work_since_last_look(pause_limit, now);
  if (work == Work::none || last_call >= now - interval) return next_look_;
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
            " s without serving the others, who may be waiting for it. ",
            work == Work::own
                ? "Relay itself is waiting for a disk, or copying"
                : "A slow loop should call serve(), or begin_and_serve() before its first update");
    next_warning_ *= 2;
  }
  return next_look_;
}

}  // namespace relay
