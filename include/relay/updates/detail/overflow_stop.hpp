// The mark in overflow memory at which the handlers that fill it stop, although they may be waiting
// for each other. That keeps a pause from filling it. The mark rises only for a circle of such
// stops, and falls again as items leave.
#pragma once

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <optional>

namespace relay::detail {

class OverflowStop {
 public:
  explicit OverflowStop(std::optional<std::size_t> cap_bytes) : cap_bytes_(cap_bytes) {}

  bool is_passed(std::size_t used_bytes) const { return used_bytes > mark_bytes_; }
  void rise(std::size_t used_bytes) {
    if (is_passed(used_bytes)) mark_bytes_ = mark_above(used_bytes);
  }
  void fall(std::size_t used_bytes) { mark_bytes_ = std::min(mark_bytes_, mark_above(used_bytes)); }

 private:
  /// A handler can't stop in the middle of a call, which may need the other half of what is free.
  /// Beyond a cap, items go to a file, and the mark rises as it does without one.
  std::size_t mark_above(std::size_t used_bytes) const {
    constexpr std::size_t least_step_bytes = std::size_t{64} << 20;
    if (cap_bytes_ && used_bytes <= *cap_bytes_) return std::midpoint(used_bytes, *cap_bytes_);
    return used_bytes + std::max(least_step_bytes, used_bytes / 2);
  }

  std::optional<std::size_t> cap_bytes_;
  std::size_t mark_bytes_ = mark_above(0);
};

}  // namespace relay::detail
