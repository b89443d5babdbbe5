// How long a node may be silent, and a process paused.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "os/clock.hpp"

namespace relay {

/// The longest that a regroup waits by default for a replacement that a launcher is starting.
constexpr std::chrono::seconds time_to_start_a_replacement{10};

/// Of two pause limits, either of which may be none.
template <typename Limit>
std::optional<Limit> shorter_limit(std::optional<Limit> one, std::optional<Limit> other) {
  return one && other ? std::min(one, other) : std::max(one, other);
}

/// From the form in which it travels.
inline std::optional<Duration> pause_limit_from(std::optional<std::uint32_t> milliseconds) {
  if (!milliseconds) return std::nullopt;
  return std::max(*milliseconds, 1U) * 1ms;
}

struct Timeouts {
  Duration timeout{};
  std::optional<Duration> pause_limit;

  /// How long one connection may go unanswered while its host still answers others. It leaves room
  /// for TCP's back-off after a cut that healed just in time.
  Duration for_one_connection() const { return 2 * timeout + 2s; }
};

}  // namespace relay
