// Writes many counts of 1 into a conveyor's narrow windows.
#pragma once

#include <cstddef>
#include <cstdint>

#include "relay/base/rank.hpp"
#include "relay/base/window.hpp"

namespace relay::detail {

/// Pushes {key, 1} for the first `left` keys, from the last on, for as long as they meet narrow
/// windows with room. Returns how many are left. It may stop early.
std::size_t push_narrow_ones(const PushState& state, const std::uint64_t* keys, const Rank* owners,
                             std::size_t left);

}  // namespace relay::detail
