// Says when a stream of keys has ended or slowed, so that they should no longer wait for company.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

namespace relay::detail {

class StreamWatch {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::milliseconds longest_lull{50};
  /// It is long, since a process that shares its core stands still for tenths of a second.
  static constexpr std::chrono::seconds interval{1};

  /// A stream is slow if it brings fewer than `least_keys` in an interval without waiting for room.
  StreamWatch(Clock::time_point now, std::uint64_t keys, std::uint64_t least_keys)
      : least_keys_(least_keys),
        keys_by_last_turn_(keys),
        keys_by_last_check_(keys),
        next_check_(now + interval) {}

  void note_wait_for_room() { has_waited_in_turn_ = has_waited_in_interval_ = true; }

  /// Ask in each turn, with the keys of all time. A lull lies between two turns that bring no news,
  /// so a process that merely lost its core has none.
  bool has_ended(Clock::time_point now, std::uint64_t keys) {
    const bool has_keys = std::exchange(keys_by_last_turn_, keys) != keys;
    if (std::exchange(has_waited_in_turn_, false) || has_keys) {
      quiet_since_.reset();
    } else if (!quiet_since_) {
      quiet_since_ = now;
    } else if (now - *quiet_since_ >= longest_lull) {
      return true;
    }
    if (now < next_check_) return false;
    next_check_ = now + interval;
    const bool is_slow = keys - std::exchange(keys_by_last_check_, keys) < least_keys_;
    return !std::exchange(has_waited_in_interval_, false) && is_slow;
  }

 private:
  std::uint64_t least_keys_;
  std::uint64_t keys_by_last_turn_;
  std::uint64_t keys_by_last_check_;
  Clock::time_point next_check_;
  std::optional<Clock::time_point> quiet_since_;
  bool has_waited_in_turn_ = false;
  bool has_waited_in_interval_ = false;
};

}  // namespace relay::detail
