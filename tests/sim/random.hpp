// The simulator's only source of chance. It avoids the standard distributions, which differ between
// libraries, so that a seed replays everywhere.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "os/clock.hpp"

namespace relay::sim {

/// Turns neighbouring numbers into unrelated ones.
inline std::uint64_t scramble(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  int below(int end) { return static_cast<int>(next() % static_cast<std::uint64_t>(end)); }
  /// Both ends are included.
  int between(int least, int most) { return least + below(most - least + 1); }
  bool one_in(int times) { return below(times) == 0; }

  Duration up_to(Duration most) { return Duration{next() % (most.count() + 1)}; }
  /// Mostly far shorter than `most`, as real delays are.
  Duration skewed_up_to(Duration most) { return up_to(most / (1 << below(8))); }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(static_cast<int>(choices.size()))];
  }

 private:
  std::uint64_t state_;
};

}  // namespace relay::sim
