// Sends one large message to many hosts, a few at a time. All at once it would overflow a shallow
// queue, and TCP would then back off for many seconds.
// See journal/1951-faults-at-the-peak-on-real-machines.md.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "os/clock.hpp"

namespace relay::bootstrap {

class PacedBroadcast {
 public:
  /// Both take a receiver's number.
  struct Receivers {
    std::function<void(int)> send_to;
    /// It has acknowledged all, or has gone.
    std::function<bool(int)> is_served;
  };

  static constexpr std::size_t window_bytes = 512 << 10;
  /// A receiver that takes longer no longer holds the others back.
  static constexpr Duration patience = 100ms;

  PacedBroadcast(int count, std::size_t message_bytes, Receivers receivers);

  void step(Time now);
  bool is_done() const { return next_ == count_; }
  Time deadline() const { return is_done() ? never : next_look_; }

 private:
  struct Flight {
    int receiver;
    Time since;
  };

  int count_;
  std::size_t most_in_flight_;
  Receivers receivers_;
  int next_ = 0;
  std::vector<Flight> flights_;
  Time next_look_{};
};

}  // namespace relay::bootstrap
