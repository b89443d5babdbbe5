// Time, as records, fault logs and scenarios give it.
#pragma once

#include <chrono>
#include <limits>
#include <thread>

namespace chaos {

/// A moment is given in seconds since 1970, which is what `date +%s.%N` prints on any machine.
using Seconds = double;
inline constexpr Seconds never = std::numeric_limits<Seconds>::infinity();

inline Seconds now() {
  return std::chrono::duration<Seconds>{std::chrono::system_clock::now().time_since_epoch()}
      .count();
}

inline void sleep_for(Seconds duration) {
  std::this_thread::sleep_for(std::chrono::duration<Seconds>{duration});
}

}  // namespace chaos
