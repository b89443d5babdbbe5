// The tree of the collectives: a k-nomial tree, in which each subtree is a run of ranks that starts
// with its own root. So values are combined in the order of the ranks, whatever the nodes.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

struct RankTree {
  /// Four levels reach 65,536 processes. With 16 on a node, the lowest level stays within it.
  static constexpr std::int64_t radix = 16;

  RankTree(Rank self, int size) {
    for (std::int64_t stride = 1; stride < size; stride *= radix) {
      if (const std::int64_t offset = self % (stride * radix); offset != 0) {
        parent = static_cast<Rank>(self - offset);
        return;
      }
      for (std::int64_t digit = 1; digit < radix && self + digit * stride < size; ++digit) {
        children.push_back(static_cast<Rank>(self + digit * stride));
      }
    }
  }

  /// Nothing in rank 0.
  std::optional<Rank> parent;
  /// Ascending.
  std::vector<Rank> children;
};

}  // namespace relay
