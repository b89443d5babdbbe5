// One process's view of the grid: tables that tell its porters where each item goes next.
//
// A tag numbers the (sender, target) pairs that share one direction of a link, so it is as short
// as it can be, and a porter needs to know nothing of the grid: it looks the tag up and goes on.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/base/window.hpp"

namespace relay {

/// A first hop with lanes has a link for each group, and not one for each peer. Its records have
/// the second hop's tags, so a gateway passes whole blocks on. See link/lane_pool.hpp.
struct LaneRoutes {
  struct Lane {
    /// Among HopRoutes::peers, which are the whole group, and the writers of each one's pool.
    std::uint16_t gateway = 0;
    /// Among that gateway's.
    std::uint16_t exit = 0;
  };

  /// By link. There are none on any other hop.
  std::vector<Lane> lanes;
  /// By exit of this process: its link on the second hop.
  std::vector<std::uint16_t> exits;
};

struct HopRoutes {
  /// Whom this process sends to or receives from on this hop, in ascending order; itself too, if
  /// items stay here. A link is known by its position in this list. If A lists B, B lists A.
  std::vector<Rank> peers;
  /// 0, 1 or 2, and the same in every process.
  std::size_t tag_bytes = 0;

  // Both tables go by link, then by the tag that an item arrived under. Each row's length is a
  // power of two, at most 256^tag_bytes, so that a masked tag is always inside it. Entries that no
  // route uses repeat a valid one.

  /// On every hop but the last: the item's turn onto the next hop.
  std::vector<std::vector<detail::Turn>> turns;
  /// On the last hop: who pushed the item.
  std::vector<std::vector<Rank>> senders;
  /// Instead of both.
  LaneRoutes by_lanes;
};

struct Routes {
  /// By target: the turn onto the first hop.
  std::vector<detail::Turn> first_turns;
  std::vector<HopRoutes> hops;
};

}  // namespace relay
