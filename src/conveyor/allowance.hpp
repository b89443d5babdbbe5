// How much a container may set aside in one phase, while its program waits elsewhere. No I/O.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "job/wait.hpp"
#include "os/clock.hpp"

namespace relay {

/// A roll call can't see a wait in which some process polls, keeps busy or is outside Relay. So an
/// allowance that is used up also grows by a trickle.
class Allowance {
 public:
  std::size_t bytes() const { return bytes_; }

  void grow(Time now, Relief relief) {
    if (!wait_ || (relief == Relief::none && now < wait_->since + wait_->length)) return;
    if (relief == Relief::none) {
      bytes_ += trickle_bytes_per_second * (wait_->length / 1ms) / 1000;
      ++trickles_;
    } else {
      bytes_ += relief == Relief::a_step ? relief_bytes : std::max(relief_bytes, bytes_);
    }
    wait_.reset();
  }

  /// Relief needs the whole job to stand still. So trickles soon become rare, and all processes
  /// take theirs together, by the wall clock.
  void set_used_up(bool is_used_up, Time now, Duration wall_clock) {
    constexpr int quick_trickles = 2;
    constexpr Duration long_interval = 8s;
    if (!is_used_up) return wait_.reset();
    if (!wait_)
      wait_ = {now, trickles_ < quick_trickles ? 2s : long_interval - wall_clock % long_interval};
  }

 private:
  /// A loop of the program's own may be waiting for the senders or for anything else, so its
  /// allowance grows by such steps and never doubles.
  static constexpr std::size_t relief_bytes = 32 << 20;
  static constexpr std::size_t trickle_bytes_per_second = 512 << 10;

  struct WaitForTrickle {
    Time since;
    Duration length;
  };

  std::size_t bytes_ = 8 << 20;
  int trickles_ = 0;
  std::optional<WaitForTrickle> wait_;
};

}  // namespace relay
