// The one clock. Protocol code never reads it: it takes the time as an argument.
#pragma once

#include <algorithm>
#include <chrono>

namespace relay {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;

inline constexpr Time never = Time::max();

using namespace std::chrono_literals;

/// A time from a program's options, cut to some three years, so that sums of it can't overflow.
inline Duration bounded(std::chrono::milliseconds time) {
  constexpr std::chrono::milliseconds longest = 100'000'000s;
  return std::clamp(time, -longest, longest);
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace relay
