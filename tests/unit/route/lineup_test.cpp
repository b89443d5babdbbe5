// As nodes go and come, nearly all the others stay linked by the same pairs of gateways.
#include "route/lineup.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "route/grid.hpp"

namespace relay {
namespace {

constexpr int nodes = 64;
constexpr int width = 8;

using Pairs = std::set<std::pair<Rank, Rank>>;
/// The node of each launch rank that is in the job.
using Members = std::map<Rank, int>;

Members launch(bool is_round_robin) {
  Members members;
  for (Rank rank = 0; rank < nodes * width; ++rank)
    members[rank] = is_round_robin ? rank % nodes : rank / width;
  return members;
}

Members without(Members members, int node) {
  std::erase_if(members, [&](const auto& member) { return member.second == node; });
  return members;
}

/// By launch ranks.
Pairs gateways_of(const Members& members) {
  std::map<int, int> numbers;
  std::vector<int> node_of_rank;
  std::vector<Rank> launch_ranks;
  for (const auto& [launch_rank, node] : members) {
    node_of_rank.push_back(numbers.try_emplace(node, std::ssize(numbers)).first->second);
    launch_ranks.push_back(launch_rank);
  }
  const auto lineup = std::make_shared<Lineup>(Shape{node_of_rank, launch_ranks});
  const auto grid = make_grid(3, Groups{lineup, lineup->cut_by_node(1, width)});
  Pairs pairs;
  for (Rank rank = 0; rank < lineup->size(); ++rank) {
    for (const Seat seat : grid->peers(1, grid->groups().seat_of(rank))) {
      const Rank peer = grid->groups().rank_of(seat);
      if (rank < peer) pairs.emplace(launch_ranks[rank], launch_ranks[peer]);
    }
  }
  return pairs;
}

std::ptrdiff_t new_pairs(const Members& before, const Members& after) {
  const Pairs old = gateways_of(before);
  return std::ranges::count_if(gateways_of(after), [&](auto pair) { return !old.contains(pair); });
}

TEST(Lineup, ANodeThatGoesOrComesBackMovesOnlyOneOther) {
  for (const bool is_round_robin : {false, true}) {
    const Members all = launch(is_round_robin);
    for (int node = 0; node < nodes; ++node) {
      EXPECT_LT(new_pairs(all, without(all, node)), nodes);
      EXPECT_LT(new_pairs(without(all, node), all), 2 * nodes);
    }
  }
}

TEST(Lineup, SoDoesANodeThatLosesAProcess) {
  const Members all = launch(/*is_round_robin=*/false);
  for (const Rank rank : {0, 3, 5 * width, nodes * width - 1}) {
    Members rest = all;
    rest.erase(rank);
    EXPECT_LT(new_pairs(all, rest), 2 * nodes);
  }
}

TEST(Lineup, ASpareNodeTakesThePlaceOfALostOne) {
  const Members all = launch(/*is_round_robin=*/false);
  Members next = without(all, 5);
  for (Rank rank = 0; rank < width; ++rank) next[nodes * width + rank] = nodes;
  EXPECT_EQ(new_pairs(all, next), nodes - 1);
}

TEST(Lineup, EachFurtherLossMovesNoMoreNodesThanHaveBeenLost) {
  Members members = launch(/*is_round_robin=*/false);
  int lost = 0;
  for (const int node : {30, 2, 63, 0, 45}) {
    const Members before = std::exchange(members, without(members, node));
    EXPECT_LT(new_pairs(before, members), ++lost * nodes);
  }
}

}  // namespace
}  // namespace relay
