// Time, as records, fault logs and scenarios give it.
#pragma once

#include <chrono>
#include <cstdlib>
#include <limits>
#include <string>
#include <thread>

namespace chaos {

/// A moment is given in seconds since 1970, which is what `date +%s.%N` prints on any machine.
using Seconds = double;
inline constexpr Seconds never = std::numeric_limits<Seconds>::infinity();

inline constexpr const char* clock_offset_variable = "CHAOS_CLOCK_OFFSET_S";

template <class Clock>
Seconds read_clock() {
  return std::chrono::duration<Seconds>{Clock::now().time_since_epoch()}.count();
}

/// From here on, the time in this process and in all that it starts ignores steps of the wall
/// clock.
inline void fix_clock_offset() {
  const Seconds offset =
      read_clock<std::chrono::system_clock>() - read_clock<std::chrono::steady_clock>();
  ::setenv(clock_offset_variable, std::to_string(offset).c_str(), 1);
}

inline Seconds now() {
  const char* const offset = std::getenv(clock_offset_variable);
  return offset != nullptr ? read_clock<std::chrono::steady_clock>() + std::strtod(offset, nullptr)
                           : read_clock<std::chrono::system_clock>();
}

inline void sleep_for(Seconds duration) {
  std::this_thread::sleep_for(std::chrono::duration<Seconds>{duration});
}

}  // namespace chaos
