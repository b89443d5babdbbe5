// The clock that times phases and items. All processes of one host read the same.
#pragma once

#include <chrono>

namespace bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

inline double unix_time_of(Clock::time_point moment) {
  return Seconds{std::chrono::system_clock::now().time_since_epoch() - (Clock::now() - moment)}
      .count();
}

}  // namespace bench
