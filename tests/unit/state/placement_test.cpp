#include "state/placement.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <random>
#include <set>

#include "state/store.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {
namespace {

std::vector<int> nodes_of_sizes(const std::vector<int>& sizes) {
  std::vector<int> node_of;
  for (int node = 0; node < std::ssize(sizes); ++node)
    node_of.insert(node_of.end(), sizes[node], node);
  return node_of;
}

std::vector<std::size_t> shards_held(const std::vector<int>& node_of, int copies) {
  std::vector<std::size_t> held(node_of.size());
  for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
    for (const auto& holders : place_copies(node_of, origin, copies)) {
      for (const Rank holder : holders) ++held[holder];
    }
  }
  return held;
}

/// Each set of nodes that holds every copy of some shard.
std::set<std::set<int>> fatal_sets(const std::vector<int>& node_of) {
  std::set<std::set<int>> sets;
  for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
    for (const auto& holders : place_copies(node_of, origin, default_copies)) {
      std::set nodes{node_of[origin]};
      for (const Rank holder : holders) nodes.insert(node_of[holder]);
      sets.insert(nodes);
    }
  }
  return sets;
}

bool is_fatal(const std::set<std::set<int>>& sets, const std::vector<bool>& is_lost) {
  return std::ranges::any_of(sets, [&](const std::set<int>& nodes) {
    return std::ranges::all_of(nodes, [&](int node) { return is_lost[node]; });
  });
}

/// Equal nodes, two kinds of machine, nodes that have lost processes, and a few small ones in a
/// row.
std::vector<std::vector<int>> shapes_of_1000_nodes() {
  std::vector<std::vector<int>> shapes(5, std::vector(1000, 4));
  std::fill_n(shapes[1].begin(), 500, 1);
  for (int node = 0; node < 1000; node += 7) shapes[2][node] = 1 + node % 3;
  std::fill_n(shapes[3].begin() + 100, 6, 1);
  shapes[4][0] = 64;
  return shapes;
}

TEST(Placement, TwentyNodesOfAThousandRarelyTakeAShardAlong) {
  constexpr int nodes = 1000;
  constexpr int losses = 20;
  constexpr int draws = 10'000;
  for (const std::vector<int>& sizes : shapes_of_1000_nodes()) {
    const auto sets = fatal_sets(nodes_of_sizes(sizes));
    std::vector<bool> is_lost(nodes);
    std::fill_n(is_lost.begin(), losses, true);
    int fatal_in_a_row = 0;
    for (int first = 0; first < nodes; ++first) {
      fatal_in_a_row += is_fatal(sets, is_lost) ? 1 : 0;
      std::rotate(is_lost.begin(), is_lost.begin() + 1, is_lost.end());
    }
    int fatal_at_random = 0;
    std::mt19937_64 random{sizes.size()};
    for (int draw = 0; draw < draws; ++draw) {
      std::shuffle(is_lost.begin(), is_lost.end(), random);
      fatal_at_random += is_fatal(sets, is_lost) ? 1 : 0;
    }
    EXPECT_LT(fatal_in_a_row, nodes / 100);
    EXPECT_LT(fatal_at_random, draws / 100);
    std::printf("%zu fatal sets: %d of %d in a row, %d of %d at random\n", sets.size(),
                fatal_in_a_row, nodes, fatal_at_random, draws);
  }
}

TEST(Placement, ByDefaultNoTwoNodesTakeAShardAlong) {
  for (int nodes = 3; nodes < 40; ++nodes) {
    std::vector sizes(nodes, 3);
    sizes[nodes / 2] = 1 + nodes % 8;
    for (const auto& fatal : fatal_sets(nodes_of_sizes(sizes))) EXPECT_EQ(fatal.size(), 3);
  }
}

TEST(Placement, AShardAndItsCopiesAreInDifferentProcessesOnAsManyNodesAsCanBe) {
  for (const auto& node_of :
       {nodes_of_sizes({4, 3}), nodes_of_sizes({16, 1, 1, 5}), std::vector{0, 1, 2, 0, 1, 2, 0}}) {
    const int nodes = std::ranges::max(node_of) + 1;
    for (int copies = 0; copies <= nodes; ++copies) {
      for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
        for (const auto& holders : place_copies(node_of, origin, copies)) {
          std::set used{node_of[origin]};
          std::set processes{origin};
          for (const Rank holder : holders) {
            used.insert(node_of[holder]);
            EXPECT_TRUE(processes.insert(holder).second);
          }
          EXPECT_EQ(std::ssize(holders), copies);
          EXPECT_EQ(std::ssize(used), 1 + std::min(copies, nodes - 1));
        }
      }
    }
  }
}

TEST(Placement, OnEqualNodesAllHoldTheSame) {
  for (const auto& sizes : {std::vector(1, 5), std::vector(3, 4), std::vector(40, 16)}) {
    for (const std::size_t held : shards_held(nodes_of_sizes(sizes), 2)) {
      EXPECT_EQ(held, 2 * shards_per_part);
    }
  }
}

TEST(Placement, TheLastProcessOfANodeDoesNotGetAWholeNodesCopies) {
  std::vector sizes(20, 16);
  sizes[7] = 1;
  EXPECT_LE(std::ranges::max(shards_held(nodes_of_sizes(sizes), 1)), shards_per_part + 2);
}

TEST(Placement, TheProcessesOfOneOfThreeUnequalNodesShareItsCopies) {
  for (const std::vector<int>& sizes : {std::vector{4, 8, 8}, {16, 8, 8}, {32, 8, 8}}) {
    const std::vector<int> node_of = nodes_of_sizes(sizes);
    const std::vector<std::size_t> held = shards_held(node_of, 2);
    for (std::size_t rank = 0; rank < held.size(); ++rank) {
      const std::size_t own = sizes[node_of[rank]];
      const std::size_t even_share = (node_of.size() - own) * shards_per_part / own;
      EXPECT_LE(held[rank], even_share + shards_per_part) << "rank " << rank;
    }
  }
}

/// Each host has one launcher and two processes. Hosts are dealt to the kernels in turn.
Sites hosts_on_kernels(std::vector<int> hosts_by_kernel) {
  Sites sites;
  for (int host = 0; std::ranges::max(hosts_by_kernel) > 0;) {
    for (int kernel = 0; kernel < std::ssize(hosts_by_kernel); ++kernel) {
      if (hosts_by_kernel[kernel]-- <= 0) continue;
      sites.kernels.insert(sites.kernels.end(), 2, kernel);
      sites.nodes.insert(sites.nodes.end(), 2, host++);
    }
  }
  sites.launchers = sites.nodes;
  return sites;
}

std::size_t count_distinct(const std::vector<int>& site_of, const std::vector<Rank>& ranks) {
  std::set<int> sites;
  for (const Rank rank : ranks) sites.insert(site_of[rank]);
  return sites.size();
}

void for_each_shard(const Sites& sites, int copies, const auto& check) {
  const FailureDomains domains = choose_domains(sites, copies);
  for (Rank origin = 0; origin < std::ssize(sites.nodes); ++origin) {
    for (auto holders : place_copies(domains.wide, origin, copies, domains.narrow)) {
      holders.push_back(origin);
      check(holders);
    }
  }
}

TEST(Placement, CopiesGoToOtherKernelsFirstAndOtherHostsSecond) {
  for (const std::vector<int>& shape : {std::vector{3, 3, 3}, {6, 6}, {4, 3, 3}, {2, 2, 2, 2}}) {
    const Sites sites = hosts_on_kernels(shape);
    for (const std::size_t copies : {1, 2, 3}) {
      for_each_shard(sites, static_cast<int>(copies), [&](const std::vector<Rank>& holders) {
        ASSERT_EQ(count_distinct(sites.kernels, holders), std::min(copies + 1, shape.size()));
        ASSERT_EQ(count_distinct(sites.nodes, holders), copies + 1);
      });
    }
  }
}

void expect_even_copies(const Sites& sites) {
  std::vector<std::size_t> held(sites.nodes.size());
  for_each_shard(sites, default_copies, [&](const std::vector<Rank>& holders) {
    ASSERT_GE(count_distinct(sites.kernels, holders), 2);
    ASSERT_EQ(count_distinct(sites.nodes, holders), 3);
    for (const Rank holder : holders) ++held[holder];
  });
  EXPECT_LE(std::ranges::max(held), 4 * shards_per_part);
}

TEST(Placement, SmallKernelsDoNotHoldTheWholeOfLargeOnes) {
  for (const std::vector<int>& shape : {std::vector{6, 6},
                                        {6, 6, 1},
                                        {6, 5, 1},
                                        {4, 3, 1},
                                        {6, 6, 3},
                                        {6, 1, 1, 1, 1, 1, 1},
                                        {50, 50, 50, 2, 1}}) {
    SCOPED_TRACE(testing::PrintToString(shape));
    expect_even_copies(hosts_on_kernels(shape));
    // With one process each, and those of a kernel in a row.
    Sites in_rows{nodes_of_sizes(shape), {}, {}};
    in_rows.nodes = in_rows.launchers = nodes_of_sizes(std::vector(in_rows.kernels.size(), 1));
    expect_even_copies(in_rows);
  }
}

TEST(Placement, NoKernelHasTwoBlocksOfAStripe) {
  const Sites sites = hosts_on_kernels({3, 3, 3, 3, 3, 3});
  const FailureDomains domains = choose_domains(sites, default_copies);
  std::map<std::pair<Rank, std::size_t>, std::vector<Rank>> stripes;
  for (Rank origin = 0; origin < std::ssize(sites.nodes); ++origin) {
    for (const StripeSeat& seat : place_stripes(domains.wide, origin, default_copies).seats) {
      stripes.try_emplace({seat.first_origin, seat.first_shard}, seat.holders)
          .first->second.push_back(origin);
    }
  }
  ASSERT_FALSE(stripes.empty());
  for (const auto& [name, ranks] : stripes)
    EXPECT_EQ(count_distinct(sites.kernels, ranks), ranks.size());
}

TEST(Placement, ClonesThatAreMostOfTheJobGoByTheirNames) {
  for (const std::vector<int>& shape : {std::vector{40}, {40, 1}, {40, 1, 1}}) {
    const Sites sites = hosts_on_kernels(shape);
    EXPECT_EQ(choose_domains(sites, default_copies).wide, sites.nodes);
  }
}

TEST(Placement, BesideThemAnotherKernelStillHoldsOnlyOneCopy) {
  const Sites sites = hosts_on_kernels({9, 4});
  for_each_shard(sites, default_copies, [&](const std::vector<Rank>& holders) {
    ASSERT_LE(std::ranges::count_if(holders, [&](Rank rank) { return sites.kernels[rank] == 1; }),
              1);
    ASSERT_EQ(count_distinct(sites.nodes, holders), 3);
  });
}

}  // namespace
}  // namespace relay::state
