// How a commit gets back the copies and the parity that it has lost, or that leavers hold. Nothing
// else of it moves. Rank 0 decides, and repair.hpp carries it out.
#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "state/census.hpp"

namespace relay::state {

/// The processes that may be given something to hold. They take turns.
class Heirs {
 public:
  /// If all heirs are on one node, each launcher counts as a node, or else each process.
  Heirs(std::span<const int> node_of_rank, std::span<const int> launcher_of_rank,
        std::vector<bool> is_heir);

  bool empty() const { return in_turn_.empty(); }
  std::size_t job_size() const { return node_of_.size(); }
  std::size_t node_count() const { return node_count_; }

  /// Those to add, so that as many heirs as are wanted hold something, on as many nodes and
  /// launchers as can be.
  std::vector<Rank> top_up(std::span<const Rank> holders, std::size_t wanted);
  /// One of the holders that is an heir on a node that is not taken, or nobody. It takes that node.
  Rank keep_one(std::span<const Rank> holders, std::set<int>& taken_nodes) const;
  /// The next heir on a node that is not taken, of which there must be one. It takes that node.
  Rank add_one(std::set<int>& taken_nodes);
  /// From now on, add_one() takes heirs that hold no block first, until they have the average. A
  /// replacement has the room of the process that it replaces, which the others lack.
  void favour_the_empty(std::span<const std::size_t> blocks_by_rank);

 private:
  Rank next() { return in_turn_[turn_++ % in_turn_.size()]; }

  std::vector<int> node_of_;
  std::vector<int> launcher_of_;
  std::vector<bool> is_heir_;
  std::vector<Rank> in_turn_;
  /// Each once for every block that it has room for.
  std::deque<Rank> favoured_;
  std::size_t node_count_ = 0;
  std::size_t launcher_count_ = 0;
  std::size_t turn_ = 0;
  /// For top_up(), which is called for every shard of the job.
  std::vector<Rank> ranks_counted_;
  std::vector<int> nodes_counted_;
  std::vector<int> launchers_counted_;
};

/// What one process does for one commit.
struct RepairOrders {
  struct Delivery {
    BlockId block;
    std::int64_t holder = 0;
    /// Among the holder's arrivals.
    std::uint64_t arrival = 0;
  };

  struct Arrival {
    BlockId block;
    /// Without members for a shard that is only copied.
    Stripe stripe;

    static auto fields(auto& self) { return std::tie(self.block, self.stripe); }
  };

  /// Blocks that this process works out from others.
  struct Rebuild {
    Stripe stripe;
    std::vector<BlockId> inputs = {};
    std::vector<Delivery> outputs = {};

    static auto fields(auto& self) { return std::tie(self.stripe, self.inputs, self.outputs); }
  };

  /// A block that this process holds, and another needs as an input.
  struct Contribution {
    BlockId block;
    std::int64_t rebuilder = 0;
    std::uint32_t rebuild = 0;
    std::uint32_t input = 0;
    std::uint64_t chunks = 0;
  };

  /// Of blocks that it holds.
  std::vector<Delivery> deliveries;
  std::vector<Contribution> contributions;
  std::vector<Rebuild> rebuilds;
  std::vector<Arrival> arrivals;
  /// What it need not hold once the repair is done, and any shard among them has been dealt out.
  std::vector<BlockId> surplus;

  static auto fields(auto& self) {
    return std::tie(self.deliveries, self.contributions, self.rebuilds, self.arrivals,
                    self.surplus);
  }
};

struct RepairPlan {
  std::vector<RepairOrders> by_rank;
  /// By shard that nobody holds: who will have rebuilt it.
  std::map<ShardId, Rank> rebuilders;
};

/// Afterwards the heirs alone have the commit, and may lose `copies` nodes. It must be whole.
RepairPlan plan_repair(const Census& census, Heirs& heirs, int copies);

/// Only rebuilds the shards that nobody holds, as far as that can be done.
RepairPlan plan_rebuilding(const Census& census, std::size_t job_size);

}  // namespace relay::state
