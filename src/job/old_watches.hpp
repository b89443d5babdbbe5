// The watches of the generation before, kept open so that a process which dies before the new ones
// stand still has its exit witnessed.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "job/tethers.hpp"
#include "link/channel.hpp"
#include "membership/rank_set.hpp"

namespace relay {

/// What a process takes from one generation into the next, by the ranks of the next.
struct OldWatches {
  /// It dialled watches to these, whether or not they are still open.
  RankSet own;
  /// Those whose kernels have closed one in good order, and that are yet to be collected.
  std::vector<Rank> closers;
  std::multimap<Rank, std::unique_ptr<Channel>> channels;
  Tethers::Channels tethers;
  bool was_firewall_sighted = false;

  /// Drops those that have ended, and returns the ranks whose kernels closed one in good order.
  std::vector<Rank> collect_closes();
};

}  // namespace relay
