// Keys are spread evenly over any number of processes, and a change moves only what it must.
#include "relay/updates/detail/partition_map.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <set>
#include <span>
#include <stdexcept>
#include <vector>

#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
using Members = std::vector<PartitionMap::Member>;

constexpr std::array job_sizes{1, 2, 3, 7, 32, 1000, 4096, 128'000};

Members survivors_of(Rank ranks, const std::set<Rank>& lost = {}) {
  Members members;
  for (Rank rank = 0; rank < ranks; ++rank) {
    if (!lost.contains(rank)) members.push_back({rank});
  }
  return members;
}

void expect_fair_shares(const PartitionMap& map, const Members& members) {
  std::vector<double> held(members.size());
  for (Word partition = 0; partition < map.partitions(); ++partition) {
    ++held.at(map.owner_of_partition(partition));
  }
  double weights = 0;
  for (const auto& member : members) weights += member.weight;
  for (std::size_t rank = 0; rank < members.size(); ++rank) {
    const double share = static_cast<double>(map.partitions()) * members[rank].weight / weights;
    ASSERT_LT(std::abs(held[rank] - share), 1) << rank << " of " << members.size();
  }
  EXPECT_GE(map.partitions(), 32 * members.size());
}

/// Calls visit(previous owner, new owner) for each partition that changed hands.
void for_each_move(const PartitionMap& before, const PartitionMap& after, const Members& members,
                   auto visit) {
  for (Word partition = 0; partition < after.partitions(); ++partition) {
    const Word hash = first_hash_of(partition, after.partitions());
    const Rank owner = after.owner_of(hash);
    if (members.at(owner).previous_rank != before.owner_of(hash)) {
      visit(before.owner_of(hash), owner);
    }
  }
}

TEST(PartitionMap, AFreshMapHasTheOwnersOfEveryStoredFormat) {
  for (const Rank ranks : job_sizes) {
    const PartitionMap map{ranks};
    EXPECT_EQ(map.memory_bytes(), 0);
    for (Word key = 0; key < 10'000; ++key) {
      Word hash = key * 0x9e3779b97f4a7c15;
      hash = (hash ^ (hash >> 32)) * 0xd6e8feb86659fd93;
      ASSERT_EQ(map.owner_of(hash_key(key)), (hash >> 32) * ranks >> 32);
    }
  }
}

TEST(PartitionMap, RegularKeysAreSpreadAsEvenlyAsRandomOnes) {
  constexpr int mean = 40;
  for (const Rank ranks : job_sizes) {
    for (const Word step : {Word{1}, Word{1000}, Word{1} << 32}) {
      const PartitionMap map{ranks};
      std::vector<double> keys(ranks);
      for (Word key = 0; key < Word{mean} * ranks; ++key) {
        ++keys.at(map.owner_of(hash_key(key * step)));
      }
      double chi_squared = 0;
      for (const double count : keys) chi_squared += (count - mean) * (count - mean) / mean;
      EXPECT_LT(chi_squared, ranks + 6 * std::sqrt(2 * ranks)) << ranks << " " << step;
    }
  }
}

TEST(PartitionMap, AnOwnerRebuildsAKeyFromAHashWithoutItsBits) {
  for (const Word ranks : job_sizes) {
    const int bits_left = 65 - static_cast<int>(std::bit_width(ranks));
    for (Word number = 0; number < 10'000; ++number) {
      const Word key = number * number * 0xd1342543de82ef95;
      const Word first = first_hash_of(range_of(hash_key(key), ranks), ranks);
      const Word sent = hash_key(key) - first;
      ASSERT_LE(std::bit_width(sent), bits_left);
      ASSERT_EQ(word_with_hash(first + sent), key);
    }
  }
}

TEST(PartitionMap, ALossMovesOnlyWhatWasLostAndSpreadsIt) {
  for (const Rank ranks : std::span{job_sizes}.subspan(1)) {
    const Rank lost = ranks / 2;
    const Members members = survivors_of(ranks, {lost});
    const PartitionMap before{ranks};
    const PartitionMap after = before.rebalanced(members);
    expect_fair_shares(after, members);
    std::set<Rank> takers;
    for_each_move(before, after, members, [&](Rank from, Rank taker) {
      ASSERT_EQ(from, lost);
      takers.insert(taker);
    });
    ASSERT_EQ(takers.size(), std::min(ranks - 1, 64));
    EXPECT_GE(*takers.rbegin() - *takers.begin(), (ranks - 2) * 9 / 10);
    EXPECT_LE(after.memory_bytes(), 4 * ranks + 256);
  }
}

TEST(PartitionMap, LossAfterLossMovesNoSurvivorsKeys) {
  Word draws = 0;
  const auto random = [&draws] { return hash_key(++draws); };
  PartitionMap map{300};
  for (Rank ranks = 300; ranks > 2;) {
    const std::set lost{static_cast<Rank>(random() % ranks), static_cast<Rank>(random() % ranks)};
    const Members members = survivors_of(ranks, lost);
    const PartitionMap next = map.rebalanced(members);
    expect_fair_shares(next, members);
    for_each_move(map, next, members,
                  [&](Rank from, Rank /*taker*/) { ASSERT_TRUE(lost.contains(from)); });
    map = next;
    ranks = static_cast<Rank>(members.size());
  }
}

TEST(PartitionMap, AReplacementTakesJustWhatWasLost) {
  Members members = survivors_of(100, {17});
  members.emplace_back();
  const PartitionMap before{100};
  for_each_move(before, before.rebalanced(members), members, [](Rank from, Rank taker) {
    ASSERT_EQ(from, 17);
    ASSERT_EQ(taker, 99);
  });
}

TEST(PartitionMap, OnlyNewcomersTakeKeysAsAJobGrows) {
  PartitionMap map{1};
  Rank ranks = 1;
  for (const Rank grown : job_sizes) {
    Members members = survivors_of(ranks);
    members.resize(grown);
    const PartitionMap next = map.rebalanced(members);
    expect_fair_shares(next, members);
    for_each_move(map, next, members, [&](Rank /*from*/, Rank taker) { ASSERT_GE(taker, ranks); });
    map = next;
    ranks = grown;
  }
}

TEST(PartitionMap, SlowRanksGiveUpKeysAndNobodyElseDoes) {
  Members members = survivors_of(64);
  for (auto& member : members) member.weight = 10;
  members[3].weight = 1;
  members[4].weight = 0;
  const PartitionMap before{64};
  const PartitionMap after = before.rebalanced(members);
  expect_fair_shares(after, members);
  for_each_move(before, after, members,
                [](Rank from, Rank /*taker*/) { ASSERT_TRUE(from == 3 || from == 4); });
}

TEST(PartitionMap, RefusesMembersThatMakeNoSense) {
  EXPECT_THROW(PartitionMap{0}, std::invalid_argument);
  EXPECT_THROW(PartitionMap{-1}, std::invalid_argument);
  for (const Members& members : {Members{}, Members{{2}}, Members{{1}, {1}}, Members{{0, 0}}}) {
    EXPECT_THROW(static_cast<void>(PartitionMap{2}.rebalanced(members)), std::invalid_argument);
  }
}

}  // namespace
}  // namespace relay::detail
