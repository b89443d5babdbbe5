// The mark in overflow memory at which the handlers that fill it stop, although they may be waiting
// for each other. That keeps a pause from filling it. The mark rises when no item has left in a
// time in which every process has run, since only a circle of such stops is then left as the cause.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "relay/updates/detail/backlog.hpp"

namespace relay::detail {

struct OverflowStop {
  static constexpr std::chrono::milliseconds first_patience{2};
  static constexpr std::chrono::milliseconds most_patience{1000};

  struct Standstill {
    std::chrono::steady_clock::time_point since;
    /// Of the question whether every process has run.
    std::optional<std::uint64_t> ticket;
  };

  std::size_t bytes = 0;
  /// A shorter standstill raises no question. It grows, so that a slow target is waited for too.
  std::chrono::milliseconds patience = first_patience;
  /// An item that leaves ends it.
  std::optional<Standstill> standstill;

  /// A handler can't stop in the middle of a call, which may need the other half of a cap. Without
  /// a cap none stops, since it would wait for bystanders too, who may be waiting for it.
  void begin_phase(const Backlog& backlog) {
    bytes = backlog.may_grow() ? SIZE_MAX : backlog.capacity_bytes() / 2;
    patience = first_patience;
    standstill.reset();
  }

  void rise(const Backlog& backlog) {
    const std::size_t used = backlog.used_bytes();
    bytes = used + (backlog.capacity_bytes() - used) / 4 * 3;
    patience = std::min(3 * patience, most_patience);
    standstill.reset();
  }
};

}  // namespace relay::detail
