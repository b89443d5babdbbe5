#include "roster/rank_set.hpp"

#include <gmock/gmock.h>

#include "../membership/jobs.hpp"

#include "channel/wire.hpp"

namespace relay::test {
namespace {

TEST(RankSet, ListsItsRanksInOrderAcrossWords) {
  const RankSet set = set_of({200, 0, 64, 63});
  EXPECT_THAT(set.ranks(), testing::ElementsAre(0, 63, 64, 200));
  EXPECT_EQ(set.count(), 4);
  EXPECT_FALSE(set.contains(65));
  EXPECT_FALSE(set.contains(5000));
}

TEST(RankSet, SaysWhetherItGrew) {
  RankSet set = set_of({1, 70});
  EXPECT_FALSE(set.insert(70));
  EXPECT_FALSE(set.merge(set_of({1})));
  EXPECT_TRUE(set.merge(set_of({1, 130})));
}

TEST(RankSet, MergesToTheSameInAnyOrder) {
  EXPECT_EQ(set_of({3}) | set_of({300}), set_of({300}) | set_of({3}));
}

TEST(RankSet, IsTheSameAfterAnErasureAsIfItNeverHadTheRank) {
  RankSet set = set_of({3, 300});
  set.erase(300);
  set.erase(5000);
  EXPECT_EQ(set, set_of({3}));
}

TEST(RankSet, FitsOnlyAJobThatHasItsHighestRank) {
  EXPECT_TRUE(set_of({63}).fits(64));
  EXPECT_FALSE(set_of({64}).fits(64));
}

TEST(RankSet, HighRanksAloneTakeAFewBytesHoweverTheSetCameAbout) {
  RankSet high;
  high.insert(15'999);
  RankSet low;
  low.insert(3);
  RankSet both = high | low;
  EXPECT_EQ(both, low | high);
  EXPECT_EQ(both.ranks(), (std::vector<Rank>{3, 15'999}));
  EXPECT_EQ(both - low, high);
  EXPECT_EQ(both - both, RankSet{});
  EXPECT_FALSE(high.includes(low));
  both.erase(3);
  EXPECT_EQ(both, high);
  EXPECT_TRUE(both.fits(16'000));
  EXPECT_FALSE(both.fits(15'999));
  EXPECT_LT(wire::encode(both).size(), 16);
}

}  // namespace
}  // namespace relay::test
