// Walks items through the tables that plans hand to their processes, the way porters do, and holds
// what the plans report against those tables.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <numeric>
#include <set>

#include "../route/sample_shapes.hpp"
#include "conveyor/wave_links.hpp"
#include "gateway/block_pool.hpp"
#include "link/footprint.hpp"
#include "plan/plan.hpp"
#include "plan/tuning.hpp"
#include "route/rank_tree.hpp"
#include "route/tree.hpp"

namespace relay {
namespace {

using detail::Turn;

constexpr std::size_t item_bytes = 16;
constexpr std::size_t ample_bytes = 4096 * tuning::mib;

std::size_t link_to(const HopRoutes& hop, Rank peer) {
  return std::lower_bound(hop.peers.begin(), hop.peers.end(), peer) - hop.peers.begin();
}

class PlanChecker {
 public:
  PlanChecker(const Shape& shape, const ConveyorOptions& options,
              std::optional<bool> may_have_lanes = std::nullopt)
      : shape_(shape), plan_(shape, item_bytes, options, Occasion::launch, may_have_lanes) {}

  const Plan& plan() const { return plan_; }

  /// Checks these processes, and every route between two of them.
  void check(const std::vector<Rank>& ranks) {
    for (const Rank rank : ranks) {
      ASSERT_NO_FATAL_FAILURE(check_tables(rank)) << "rank " << rank;
      ASSERT_NO_FATAL_FAILURE(check_report(rank)) << "rank " << rank;
      for (const Rank target : ranks) {
        ASSERT_NO_FATAL_FAILURE(walk(rank, target)) << "from " << rank << " to " << target;
      }
    }
  }

  void check_all() {
    std::vector<Rank> ranks(shape_.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    ASSERT_NO_FATAL_FAILURE(check(ranks));
    for (const Rank rank : ranks) ASSERT_NO_FATAL_FAILURE(check_peers_agree(rank));
    ASSERT_EQ(plan_.max_neighbours(), most_neighbours_);
    ASSERT_EQ(plan_.max_memory_bytes(), most_bytes_);
  }

  /// For a plan that reaches only along the tree.
  void check_tree() {
    for (Rank rank = 0; rank < shape_.size(); ++rank) {
      ASSERT_NO_FATAL_FAILURE(check({rank}));
      ASSERT_NO_FATAL_FAILURE(check_peers_agree(rank));
      const RankTree tree{rank, shape_.size()};
      ASSERT_EQ(plan_.neighbours_of(rank), std::ssize(tree.children) + (tree.parent ? 1 : 0));
      if (!tree.parent) continue;
      ASSERT_NO_FATAL_FAILURE(walk(rank, *tree.parent));
      ASSERT_NO_FATAL_FAILURE(walk(*tree.parent, rank));
    }
    ASSERT_LE(most_bytes_, plan_.bound_bytes());
  }

  int most_crossings() const { return most_crossings_; }

 private:
  const Routes& routes_of(Rank rank) {
    const auto [entry, is_new] = routes_.try_emplace(rank);
    if (is_new) entry->second = plan_.routes_of(rank);
    return entry->second;
  }

  void walk(Rank sender, Rank target) {
    Rank at = sender;
    Turn turn = routes_of(sender).first_turns.at(target);
    int crossings = 0;
    for (int hop = 0; hop < plan_.hops(); ++hop) {
      const Rank from = at;
      if (hop == 0 && plan_.has_lanes()) {
        const HopRoutes& first = routes_of(from).hops[0];
        const auto [gateway, exit] = first.by_lanes.lanes.at(turn.link);
        at = first.peers.at(gateway);
        ASSERT_TRUE(shape_.share_node(from, at));
        ASSERT_EQ(routes_of(at).hops[0].peers, first.peers);
        turn.link = routes_of(at).hops[0].by_lanes.exits.at(exit);
        continue;
      }
      at = routes_of(from).hops[hop].peers.at(turn.link);
      if (!shape_.share_node(from, at)) ++crossings;

      const HopRoutes& arrival = routes_of(at).hops[hop];
      const std::size_t link = link_to(arrival, from);
      ASSERT_EQ(arrival.peers.at(link), from);
      if (hop + 1 < plan_.hops()) {
        turn = arrival.turns.at(link).at(turn.tag);
      } else {
        ASSERT_EQ(arrival.senders.at(link).at(turn.tag), sender);
      }
    }
    ASSERT_EQ(at, target);
    ASSERT_LE(crossings, plan_.network_crossings());
    most_crossings_ = std::max(most_crossings_, crossings);
  }

  /// No tag that a damaged record might carry can lead outside a table.
  void check_tables(Rank rank) {
    const Routes& routes = routes_of(rank);
    ASSERT_EQ(std::ssize(routes.hops), plan_.hops());
    for (int index = 0; index < plan_.hops(); ++index) {
      const HopRoutes& hop = routes.hops[index];
      const auto& peers = hop.peers;
      ASSERT_EQ(std::adjacent_find(peers.begin(), peers.end(), std::greater_equal{}), peers.end());
      const bool has_lanes = index == 0 && plan_.has_lanes();
      ASSERT_EQ(hop.turns.size() + hop.senders.size(), has_lanes ? 0 : peers.size());
      ASSERT_TRUE(!has_lanes || hop.tag_bytes == routes.hops[1].tag_bytes);
      ASSERT_LE(hop.tag_bytes, sizeof(detail::Tag));
      const auto suits_tags = [&](std::size_t length) {
        return std::has_single_bit(length) && length <= std::size_t{1} << (8 * hop.tag_bytes);
      };
      for (const auto& row : hop.turns) {
        ASSERT_TRUE(suits_tags(row.size()));
        for (const Turn turn : row) ASSERT_LT(turn.link, routes.hops.at(index + 1).peers.size());
      }
      for (const auto& row : hop.senders) {
        ASSERT_TRUE(suits_tags(row.size()));
        for (const Rank sender : row) ASSERT_TRUE(sender >= 0 && sender < shape_.size());
      }
    }
  }

  void check_peers_agree(Rank rank) {
    for (int hop = 0; hop < plan_.hops(); ++hop) {
      const HopRoutes& mine = routes_of(rank).hops[hop];
      for (const Rank peer : mine.peers) {
        const HopRoutes& theirs = routes_of(peer).hops[hop];
        ASSERT_TRUE(std::binary_search(theirs.peers.begin(), theirs.peers.end(), rank));
        ASSERT_EQ(theirs.tag_bytes, mine.tag_bytes);
      }
    }
  }

  /// What one hop, or the tree, is made with.
  struct Made {
    std::size_t pool_bytes = 0;
    std::size_t gateway_bytes = 0;
  };

  Made made_for(Rank rank, const std::vector<Rank>& peers, bool is_tree) const {
    const BufferSizes& sizes = is_tree ? tree_link_buffers : plan_.buffers();
    const auto is_remote = [&](Rank peer) { return !shape_.share_node(rank, peer); };
    const auto remote = static_cast<int>(std::ranges::count_if(peers, is_remote));
    const std::size_t writers = peers.size() - remote;
    Made made{.pool_bytes = writers == 0 ? 0 : SharedPool::bytes_for(writers, sizes)};
    if (remote == 0) return made;
    const GatewaySizes gateway = is_tree ? GatewaySizes::for_notes(remote, sizes.frame_bytes)
                                         : plan_.gateway_of(rank, remote);
    EXPECT_GE(gateway.pool, remote);
    EXPECT_GE(gateway.standing, gateway.first_credit);
    EXPECT_GE(gateway.floating, 0);
    made.gateway_bytes = gateway.footprint();
    return made;
  }

  void check_links(Rank rank) {
    const MemoryUse use = plan_.memory_use_of(rank);
    const Made tree = made_for(rank, WaveLinks::peers_of(tree_position(shape_, rank)), true);
    ASSERT_LE(tree.pool_bytes + tree.gateway_bytes, use.tree_bytes);

    ASSERT_NO_FATAL_FAILURE(plan_.has_lanes() ? check_lanes(rank) : check_hops(rank));
    ASSERT_EQ(plan_.memory_bytes_of(rank),
              use.lane_bytes + use.ring_link_bytes + use.tcp_link_bytes + use.tree_bytes +
                  plan_.demand_of(rank).table_bytes + tuning::other_bytes +
                  tuning::job_allowance_bytes(shape_.size()));
  }

  /// Lanes share out the memory of the links in a way of their own, and waste little of it.
  void check_lanes(Rank rank) {
    const MemoryUse use = plan_.memory_use_of(rank);
    const std::vector<HopRoutes>& hops = routes_of(rank).hops;
    const LanePool::Sizes pool = plan_.lane_pool_of(rank);
    ASSERT_EQ(pool.writers, std::ssize(hops[0].peers));
    ASSERT_EQ(pool.exits, std::ssize(hops[1].peers));
    ASSERT_GE(pool.shared_blocks(), pool.lanes());
    ASSERT_LE(use.total(), plan_.bound_bytes());
    std::size_t nodes_pool_bytes = 0;
    for (const Rank gateway : hops[0].peers) {
      nodes_pool_bytes += LanePool::bytes_for(plan_.lane_pool_of(gateway));
    }
    const std::size_t bytes = nodes_pool_bytes / pool.writers + pool.blocks * sizeof(Block) +
                              hops[0].by_lanes.lanes.size() * stage_bytes +
                              made_for(rank, hops[1].peers, false).gateway_bytes +
                              made_for(rank, hops[2].peers, false).pool_bytes;
    ASSERT_LE(bytes, use.lane_bytes + use.ring_link_bytes + use.tcp_link_bytes);
    ASSERT_GE(bytes, (use.lane_bytes + use.ring_link_bytes + use.tcp_link_bytes) * 4 / 5);
  }

  void check_hops(Rank rank) {
    const MemoryUse use = plan_.memory_use_of(rank);
    Made hops;
    // A gateway's share need not come to whole blocks.
    std::size_t rounding_bytes = plan_.demand_of(rank).tcp_links;
    for (const HopRoutes& hop : routes_of(rank).hops) {
      const Made made = made_for(rank, hop.peers, false);
      hops.pool_bytes += made.pool_bytes;
      hops.gateway_bytes += made.gateway_bytes;
      if (made.gateway_bytes > 0)
        rounding_bytes += BlockPool::footprint(plan_.buffers().frame_bytes);
    }
    ASSERT_LE(hops.pool_bytes, use.ring_link_bytes);
    ASSERT_LE(hops.gateway_bytes, use.tcp_link_bytes);
    ASSERT_GE(hops.gateway_bytes + rounding_bytes, use.tcp_link_bytes);
  }

  void check_report(Rank rank) {
    const Routes& routes = routes_of(rank);
    std::set<Rank> neighbours;
    std::size_t tables = routes.first_turns.capacity() * sizeof(Turn);
    for (const HopRoutes& hop : routes.hops) {
      neighbours.insert(hop.peers.begin(), hop.peers.end());
      for (const auto& row : hop.turns) tables += sizeof row + row.capacity() * sizeof(Turn);
      for (const auto& row : hop.senders) tables += sizeof row + row.capacity() * sizeof(Rank);
    }
    neighbours.erase(rank);

    const std::size_t allowed_for_tables = plan_.demand_of(rank).table_bytes;
    ASSERT_EQ(plan_.neighbours_of(rank), std::ssize(neighbours));
    ASSERT_LE(tables, allowed_for_tables);
    ASSERT_NO_FATAL_FAILURE(check_links(rank));
    ASSERT_LE(plan_.memory_bytes_of(rank), plan_.bound_bytes());
    most_neighbours_ = std::max(most_neighbours_, plan_.neighbours_of(rank));
    most_bytes_ = std::max(most_bytes_, plan_.memory_bytes_of(rank));
  }

  const Shape& shape_;
  Plan plan_;
  std::map<Rank, Routes> routes_;
  int most_crossings_ = 0;
  int most_neighbours_ = 0;
  std::size_t most_bytes_ = 0;
};

/// By the number of hops that is forced, or zero.
class EveryRoute : public testing::TestWithParam<int> {
 protected:
  ConveyorOptions options() const {
    if (GetParam() == 0) return {};
    return {.memory_bytes = ample_bytes, .hops = GetParam()};
  }
};

TEST_P(EveryRoute, OfSmallShapesReachesItsTargetAndNamesItsSender) {
  for (const Shape& shape : samples::small_shapes()) {
    PlanChecker checker{shape, options()};
    ASSERT_EQ(checker.plan().hops(), options().hops.value_or(checker.plan().hops()));
    ASSERT_NO_FATAL_FAILURE(checker.check_all()) << samples::describe(shape);
  }
}

TEST_P(EveryRoute, OfAThousandLoneProcessesReachesItsTargetAndNamesItsSender) {
  const Shape shape = samples::uniform(1000, 1);
  PlanChecker checker{shape, options()};
  checker.check_all();
  EXPECT_EQ(checker.most_crossings(), checker.plan().network_crossings());
}

TEST_P(EveryRoute, SampledFromLargeShapesReachesItsTargetAndNamesItsSender) {
  std::mt19937 random{2};
  const std::vector shapes{samples::uniform(256, 16),
                           samples::uniform(32, 128),
                           samples::uniform(1000, 16),
                           samples::two_widths(255, 16, 1, 1),
                           samples::two_widths(1, 2000, 1500, 1),
                           Shape::even(4093, 251),
                           samples::shuffled(samples::ragged(9973, random), random)};
  for (const Shape& shape : shapes) {
    std::vector<Rank> ranks{0, shape.size() - 1};
    while (ranks.size() < 16) ranks.push_back(static_cast<Rank>(random() % shape.size()));
    ASSERT_NO_FATAL_FAILURE(PlanChecker(shape, options()).check(ranks)) << samples::describe(shape);
  }
}

INSTANTIATE_TEST_SUITE_P(Hops, EveryRoute, testing::Values(0, 1, 2, 3));

TEST(PlanRoutes, GoByLanesWhereEachProcessIsAGatewayAndHasRoomForThem) {
  for (const Shape& shape :
       {samples::uniform(16, 16), Shape::even(249, 16), samples::uniform(17, 16)}) {
    PlanChecker checker{shape, {}};
    ASSERT_TRUE(checker.plan().has_lanes()) << samples::describe(shape);
    ASSERT_NO_FATAL_FAILURE(checker.check_all()) << samples::describe(shape);
  }
  const Shape largest_shape = samples::uniform(256, 16);
  EXPECT_TRUE(PlanChecker(samples::uniform(64, 16), {}).plan().has_lanes());
  PlanChecker largest{largest_shape, {}};
  ASSERT_TRUE(largest.plan().has_lanes());
  ASSERT_NO_FATAL_FAILURE(largest.check({0, 1, 17, 2049, 4095}));

  const auto has_lanes = [](const Shape& shape, std::size_t bytes) {
    return Plan{shape, bytes, {}, Occasion::launch, /*may_have_lanes=*/true}.has_lanes();
  };
  EXPECT_FALSE(has_lanes(samples::uniform(1000, 16), item_bytes));
  EXPECT_FALSE(has_lanes(samples::uniform(8, 4), item_bytes));
  EXPECT_FALSE(has_lanes(largest_shape, 4096));
}

TEST(PlanRoutes, HoldWithLanesSwitchedOff) {
  for (const Shape& shape : samples::small_shapes()) {
    for (const ConveyorOptions& options :
         {ConveyorOptions{}, ConveyorOptions{.memory_bytes = 2 * tuning::mib}}) {
      ASSERT_NO_FATAL_FAILURE(PlanChecker(shape, options, /*may_have_lanes=*/false).check_all())
          << samples::describe(shape);
    }
  }
}

TEST(PlanRoutes, AlongTheTreeJoinOnlyItsNeighbours) {
  const ReachesAlongTheTree reach;
  std::vector<Shape> shapes = samples::small_shapes();
  shapes.push_back(samples::uniform(256, 16));
  shapes.push_back(samples::two_widths(40, 7, 3, 2));
  for (const Shape& shape : shapes) {
    ASSERT_NO_FATAL_FAILURE(PlanChecker(shape, {}).check_tree()) << samples::describe(shape);
  }
}

TEST(PlanRoutes, ReachEveryoneAllTheSameIfHopsAreForced) {
  const Shape shape = samples::uniform(5, 4);
  const Plan usual{shape, item_bytes, {.hops = 1}};
  const ReachesAlongTheTree reach;
  PlanChecker{shape, {.hops = 1}}.check_all();
  EXPECT_EQ((Plan{shape, item_bytes, {.hops = 1}}.fingerprint()), usual.fingerprint());
  EXPECT_NE((Plan{shape, item_bytes, {}}.fingerprint()), usual.fingerprint());
}

// With little memory, plans turn to groups that split and mix nodes.
TEST(PlanRoutes, HoldUnderTightBounds) {
  for (const Shape& shape : samples::small_shapes()) {
    const ConveyorOptions options{.memory_bytes = 2 * tuning::mib};
    ASSERT_NO_FATAL_FAILURE(PlanChecker(shape, options).check_all()) << samples::describe(shape);
  }
}

}  // namespace
}  // namespace relay
