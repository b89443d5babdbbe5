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
#include "conveyor/plan.hpp"
#include "conveyor/tuning.hpp"
#include "link/footprint.hpp"
#include "porter/block_pool.hpp"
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
  PlanChecker(const Shape& shape, const ConveyorOptions& options)
      : shape_(shape), plan_(shape, item_bytes, options) {}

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
      ASSERT_EQ(hop.turns.size() + hop.senders.size(), peers.size());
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

  /// What the rings and the gateway of one hop, or of the tree, are made with.
  std::size_t link_bytes(Rank rank, const std::vector<Rank>& peers, bool is_tree) const {
    const BufferSizes& sizes = is_tree ? tree_link_buffers : plan_.buffers();
    const auto is_remote = [&](Rank peer) { return !shape_.share_node(rank, peer); };
    const auto remote = static_cast<int>(std::ranges::count_if(peers, is_remote));
    const std::size_t ring_bytes = (peers.size() - remote) * ring_link_footprint(sizes);
    if (remote == 0) return ring_bytes;
    const GatewaySizes gateway = is_tree ? GatewaySizes::for_notes(remote, sizes.frame_bytes)
                                         : plan_.gateway_of(rank, remote);
    EXPECT_GE(gateway.pool, remote);
    EXPECT_GE(gateway.standing, gateway.first_credit);
    EXPECT_GE(gateway.floating, 0);
    return ring_bytes + gateway.footprint();
  }

  void check_report(Rank rank) {
    const Routes& routes = routes_of(rank);
    TreePosition tree = tree_position(shape_, rank);
    if (tree.parent) tree.children.push_back(*tree.parent);

    std::set<Rank> neighbours;
    std::size_t links = link_bytes(rank, tree.children, /*is_tree=*/true);
    std::size_t tables = routes.first_turns.capacity() * sizeof(Turn);
    for (const HopRoutes& hop : routes.hops) {
      neighbours.insert(hop.peers.begin(), hop.peers.end());
      links += link_bytes(rank, hop.peers, /*is_tree=*/false);
      for (const auto& row : hop.turns) tables += sizeof row + row.capacity() * sizeof(Turn);
      for (const auto& row : hop.senders) tables += sizeof row + row.capacity() * sizeof(Rank);
    }
    neighbours.erase(rank);

    const std::size_t allowed_for_tables = plan_.demand_of(rank).table_bytes;
    ASSERT_EQ(plan_.neighbours_of(rank), std::ssize(neighbours));
    ASSERT_LE(tables, allowed_for_tables);
    const std::size_t used_bytes = links + allowed_for_tables + tuning::other_bytes;
    // A gateway's share need not come to whole blocks.
    const std::size_t rounding_bytes =
        plan_.demand_of(rank).tcp_links == 0
            ? 0
            : routes.hops.size() * (BlockPool::footprint(plan_.buffers().frame_bytes) +
                                    plan_.demand_of(rank).tcp_links);
    ASSERT_LE(used_bytes, plan_.memory_bytes_of(rank));
    ASSERT_GE(used_bytes + rounding_bytes, plan_.memory_bytes_of(rank));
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

// With little memory, plans turn to groups that split and mix nodes.
TEST(PlanRoutes, HoldUnderTightBounds) {
  for (const Shape& shape : samples::small_shapes()) {
    const ConveyorOptions options{.memory_bytes = 2 * tuning::mib};
    ASSERT_NO_FATAL_FAILURE(PlanChecker(shape, options).check_all()) << samples::describe(shape);
  }
}

}  // namespace
}  // namespace relay
