#include "relay/updates/detail/array_layout.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace relay::detail {
namespace {

/// A fresh one, one after a loss, and one of a job that has then grown enough to halve partitions.
std::vector<SharedPartitionMap> some_maps() {
  const PartitionMap fresh{5};
  const PartitionMap shrunk = fresh.rebalanced(std::vector<PartitionMap::Member>{{0}, {1}, {3, 4}});
  std::vector<PartitionMap::Member> members{{0}, {2}};
  members.resize(23);
  return {fresh_map(5), std::make_shared<PartitionMap>(shrunk),
          std::make_shared<PartitionMap>(shrunk.rebalanced(members))};
}

TEST(ArrayLayout, EveryIndexHasOnePlaceAndNoPlaceIsEmpty) {
  for (const SharedPartitionMap& map : some_maps()) {
    for (const std::uint64_t size : {0, 1, 4, 5, 319, 320, 10'007}) {
      std::vector<ArrayLayout> by_rank;
      std::uint64_t places = 0;
      for (Rank rank = 0; rank < map->ranks(); ++rank) {
        places += by_rank.emplace_back(map, rank, size).local_size();
      }
      EXPECT_EQ(places, size);
      for (std::uint64_t index = 0; index < size; ++index) {
        const auto [owner, local] = by_rank.front().place_of(index);
        ASSERT_EQ(by_rank.back().owners().owner_of(index), owner);
        ASSERT_LT(local, by_rank[owner].local_size());
        ASSERT_EQ(by_rank[owner].index_of(local), index);
      }
    }
  }
}

TEST(PartitionMap, ComesBackFromItsNumbers) {
  for (const SharedPartitionMap& map : some_maps()) {
    EXPECT_EQ(PartitionMap::from_numbers(map->to_numbers(), map->ranks()), *map);
  }
}

TEST(PartitionMap, NumbersThatNoMapHasAreRefused) {
  EXPECT_TRUE(PartitionMap::from_numbers(std::vector{6, 2, 1, 1, 0}, 3));
  for (const std::vector<Rank>& numbers :
       {std::vector{6}, {6, 3, 1}, {6, 1, -1}, {6, -1, 0}, {6, 0, 1, 2}, {99, 1, 0}, {6, 1}}) {
    EXPECT_FALSE(PartitionMap::from_numbers(numbers, 3));
  }
}

}  // namespace
}  // namespace relay::detail
