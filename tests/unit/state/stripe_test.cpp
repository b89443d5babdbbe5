#include "state/stripe.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <map>
#include <random>
#include <set>
#include <string>

#include "state/store.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {
namespace {

using Blocks = std::map<BlockId, std::string>;

Blocks work_out(const Stripe& stripe, const Blocks& known, const std::vector<BlockId>& wanted) {
  std::vector<BlockId> inputs;
  for (const auto& [id, bytes] : known) inputs.push_back(id);
  Blocks outputs;
  std::vector<char*> targets(wanted.size());
  std::ranges::transform(wanted, targets.begin(), [&](const BlockId& id) {
    return outputs[id].assign(stripe.parity_bytes(), 0).data();
  });
  const std::vector<Factors> factors = solve(stripe, inputs, wanted);
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    add_multiples(known.at(inputs[input]), factors[input], targets);
  }
  return outputs;
}

TEST(Stripe, AnyBlocksAsManyAsItsMembersGiveAllTheOthers) {
  Stripe stripe{.name = 7, .rows = 3};
  Blocks members;
  std::vector<BlockId> ids;
  for (const std::uint64_t column : {0, 1, 4, 5, 11}) {
    stripe.members.push_back({100 + column, column, 37 * column, 0});
    std::string& bytes = members[ids.emplace_back(BlockId{100 + column})];
    while (bytes.size() < 37 * column)
      bytes.push_back(static_cast<char>(bytes.size() * 91 + column));
  }
  for (std::uint32_t row = 0; row < stripe.rows; ++row) ids.push_back(stripe.parity(row));
  const Blocks all = work_out(stripe, members, ids);
  for (const auto& [id, bytes] : members) EXPECT_TRUE(all.at(id).starts_with(bytes));

  for (unsigned kept = 0; kept < 1U << ids.size(); ++kept) {
    if (std::popcount(kept) != 5) continue;
    Blocks known;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if ((kept >> index & 1) != 0) known[ids[index]] = all.at(ids[index]);
    }
    EXPECT_EQ(work_out(stripe, known, ids), all) << kept;
  }
}

std::vector<int> nodes_of_sizes(const std::vector<int>& sizes) {
  std::vector<int> node_of;
  for (int node = 0; node < std::ssize(sizes); ++node)
    node_of.insert(node_of.end(), sizes[node], node);
  return node_of;
}

std::vector<int> with_one_larger(std::vector<int> sizes, int size) {
  sizes.front() = size;
  return sizes;
}

struct Placed {
  std::map<std::uint64_t, Rank> origins_by_column;
  std::vector<Rank> holders;
};

std::vector<Placed> stripes_of(const std::vector<int>& node_of) {
  std::map<std::pair<Rank, std::size_t>, Placed> by_name;
  for (Rank origin = 0; origin < std::ssize(node_of); ++origin) {
    for (const StripeSeat& seat : place_stripes(node_of, origin, 2).seats) {
      Placed& stripe =
          by_name.try_emplace({seat.first_origin, seat.first_shard}, Placed{{}, seat.holders})
              .first->second;
      EXPECT_EQ(stripe.holders, seat.holders);
      EXPECT_TRUE(stripe.origins_by_column.emplace(seat.column, origin).second);
    }
  }
  std::vector<Placed> stripes;
  stripes.reserve(by_name.size());
  for (const auto& [name, stripe] : by_name) stripes.push_back(stripe);
  return stripes;
}

std::set<int> nodes_in(const Placed& stripe, const std::vector<int>& node_of) {
  std::set<int> nodes;
  for (const auto& [column, origin] : stripe.origins_by_column) nodes.insert(node_of[origin]);
  for (const Rank holder : stripe.holders) nodes.insert(node_of[holder]);
  return nodes;
}

TEST(StripePlacement, NoNodeHasTwoBlocksOfAStripeAndNoProcessMuchParity) {
  const std::vector<std::pair<std::vector<int>, std::size_t>> shapes_and_most_rows{
      {{1, 1, 1, 1}, 16},
      // A stripe leaves one of eight nodes spare, which makes 104 rows for 16 processes.
      {std::vector(8, 2), 7},
      {std::vector(9, 2), 6},
      {std::vector(29, 16), 3},
      {std::vector(16, 16), 3},
      {std::vector(47, 3), 5},
      {{2, 2, 2, 1, 2, 2, 2, 2}, 7},
      {{16, 16, 16, 16, 1, 15, 16, 16}, 7},
      {with_one_larger(std::vector(30, 1), 4), 14},
      {with_one_larger(std::vector(30, 16), 64), 14},
      {{8, 8, 8, 4, 4, 4, 4, 3}, 12}};
  for (const auto& [sizes, most_rows] : shapes_and_most_rows) {
    const std::vector<int> node_of = nodes_of_sizes(sizes);
    std::vector<std::size_t> rows(node_of.size());
    std::size_t members = 0;
    for (const Placed& stripe : stripes_of(node_of)) {
      members += stripe.origins_by_column.size();
      EXPECT_GE(stripe.holders.size(), 2U);
      EXPECT_EQ(nodes_in(stripe, node_of).size(),
                stripe.origins_by_column.size() + stripe.holders.size());
      for (const Rank holder : stripe.holders) ++rows[holder];
    }
    EXPECT_EQ(members, shards_per_part * node_of.size());
    EXPECT_LE(std::ranges::max(rows), most_rows) << testing::PrintToString(sizes);
  }
}

TEST(StripePlacement, AJobWithTooFewNodesHasNone) {
  for (const std::vector<int>& sizes : {std::vector{3}, {4, 4, 4}, {16, 1, 1, 1, 1}}) {
    EXPECT_TRUE(stripes_of(nodes_of_sizes(sizes)).empty());
  }
}

TEST(StripePlacement, TwentyNodesOfAThousandRarelyTakeAShardAlong) {
  const std::vector<int> node_of = nodes_of_sizes(std::vector(1000, 1));
  std::set<std::set<int>> stripes;
  auto rows = std::numeric_limits<std::ptrdiff_t>::max();
  for (const Placed& stripe : stripes_of(node_of)) {
    stripes.insert(nodes_in(stripe, node_of));
    rows = std::min(rows, std::ssize(stripe.holders));
  }
  std::vector<char> is_lost(1000);
  const auto is_fatal = [&] {
    return std::ranges::any_of(stripes, [&](const std::set<int>& nodes) {
      return std::ranges::count_if(nodes, [&](int node) { return is_lost[node] != 0; }) > rows;
    });
  };
  std::fill_n(is_lost.begin(), 20, 1);
  for (int first = 0; first < 1000; ++first) {
    EXPECT_FALSE(is_fatal());
    std::rotate(is_lost.begin(), is_lost.begin() + 1, is_lost.end());
  }
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int fatal_draws = 0;
  for (int draw = 0; draw < 10'000; ++draw) {
    std::ranges::shuffle(is_lost, random);
    fatal_draws += is_fatal() ? 1 : 0;
  }
  RecordProperty("fatal_draws", fatal_draws);
  EXPECT_LT(fatal_draws, 150);
}

}  // namespace
}  // namespace relay::state
