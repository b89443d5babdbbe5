// The virtual clock, and everything that is due to happen on it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "os/clock.hpp"

namespace relay::sim {

/// Not zero, which the real clock never shows either.
inline constexpr Time dawn = Time{} + 1h;

class Timeline {
 public:
  Time now() const { return now_; }

  /// Actions due at the same time happen in the order given. Those due `never` are dropped.
  void at(Time time, std::function<void()> action) {
    if (time == never) return;
    events_.push_back({std::max(time, now_), scheduled_++, std::move(action)});
    std::push_heap(events_.begin(), events_.end(), IsLater{});
  }

  /// Returns false if nothing is left to happen.
  bool run_next() {
    if (events_.empty()) return false;
    std::pop_heap(events_.begin(), events_.end(), IsLater{});
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
    return true;
  }

  std::uint64_t scheduled() const { return scheduled_; }

 private:
  struct Event {
    Time time;
    std::uint64_t number;
    std::function<void()> action;
  };

  struct IsLater {
    bool operator()(const Event& one, const Event& other) const {
      return std::tie(one.time, one.number) > std::tie(other.time, other.number);
    }
  };

  Time now_ = dawn;
  std::uint64_t scheduled_ = 0;
  std::vector<Event> events_;
};

}  // namespace relay::sim
