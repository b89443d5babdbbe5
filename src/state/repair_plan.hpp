// How a commit gets back the copies and the parity that it has lost, or that leavers hold. Nothing
// else of it moves. Each planner decides for its share of the census, and repair.hpp carries it
// out.
#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "state/census.hpp"
#include "state/placement.hpp"

namespace relay::state {

/// What all planners go by. Its lists ascend.
struct RepairTerms {
  /// Otherwise only the shards that nobody holds are rebuilt, as far as that can be done.
  bool restores_redundancy = false;
  int copies = 0;
  std::vector<Rank> ranks_without_blocks = {};
  /// They get nothing to hold, and what they have does not count. Not all may be among them.
  std::vector<Rank> non_heirs = {};
  /// Their blocks are read only where no other copy or parity will do.
  std::vector<Rank> slow_ranks = {};

  static auto fields(auto& self) {
    return std::tie(self.restores_redundancy, self.copies, self.ranks_without_blocks,
                    self.non_heirs, self.slow_ranks);
  }
};

/// What one process does for one commit. No two arrivals or rebuilds in the job have one number.
struct RepairOrders {
  struct Delivery {
    BlockId block;
    std::int64_t holder = 0;
    std::uint64_t arrival = 0;
  };

  struct Arrival {
    std::uint64_t number = 0;
    BlockId block;
    /// It has at most a name for a shard that is only copied: see HeldCommit::stripe_of.
    Stripe stripe;

    static auto fields(auto& self) { return std::tie(self.number, self.block, self.stripe); }
  };

  /// Blocks that this process works out from others.
  struct Rebuild {
    std::uint64_t number = 0;
    Stripe stripe;
    std::vector<BlockId> inputs = {};
    std::vector<Delivery> outputs = {};

    static auto fields(auto& self) {
      return std::tie(self.number, self.stripe, self.inputs, self.outputs);
    }
  };

  /// A block that this process holds, and another needs as an input.
  struct Contribution {
    BlockId block;
    std::int64_t rebuilder = 0;
    std::uint64_t rebuild = 0;
    std::uint64_t input = 0;
    std::uint64_t chunks = 0;
  };

  /// Adds those of another planner.
  void append(const RepairOrders& more);

  /// Of blocks that it holds.
  std::vector<Delivery> deliveries;
  std::vector<Contribution> contributions;
  std::vector<Rebuild> rebuilds;
  std::vector<Arrival> arrivals;
  /// What it need not hold once the repair is done, and any shard among them has been dealt out.
  std::vector<BlockId> surplus;
  /// Shards that it deals out in a restore, since their origins don't hold them.
  std::vector<ShardId> orphans;

  static auto fields(auto& self) {
    return std::tie(self.deliveries, self.contributions, self.rebuilds, self.arrivals, self.surplus,
                    self.orphans);
  }
};

/// By rank, for those that have anything to do. If it restores redundancy, the commit must be
/// whole. The heirs alone then have it, with the tolerance of their number.
std::map<Rank, RepairOrders> plan_repair(const Census& census, const RepairTerms& terms,
                                         const FailureDomains& domains, Rank planner);

}  // namespace relay::state
