// The mark in overflow memory at which the handlers that fill it stop, although they may be waiting
// for each other. That keeps a pause from filling it. The mark rises only for a circle of such
// stops, and falls again as items leave.
#pragma once

#include <algorithm>
#include <cstddef>

#include "relay/updates/detail/backlog.hpp"

namespace relay::detail {

class OverflowStop {
 public:
  explicit OverflowStop(const Backlog& backlog) : backlog_(backlog) {}

  bool is_passed() const { return backlog_.used_bytes() > mark_bytes_; }
  void rise() { mark_bytes_ = next_mark_bytes(); }
  void fall() { mark_bytes_ = std::min(mark_bytes_, next_mark_bytes()); }

 private:
  /// A handler can't stop in the middle of a call, which may need the other half of what is free.
  std::size_t next_mark_bytes() const {
    constexpr std::size_t least_step_bytes = std::size_t{64} << 20;
    const std::size_t used = backlog_.used_bytes();
    return used + (backlog_.may_grow() ? std::max(least_step_bytes, used / 2)
                                       : (backlog_.capacity_bytes() - used) / 2);
  }

  const Backlog& backlog_;
  std::size_t mark_bytes_ = next_mark_bytes();
};

}  // namespace relay::detail
