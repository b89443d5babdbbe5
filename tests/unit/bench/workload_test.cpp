// The keys, traffic patterns and quantiles of the benchmarks are what they are said to be.
#include <gtest/gtest.h>

#include <chrono>
#include <variant>
#include <vector>

#include "workload/patterns.hpp"
#include "workload/stream.hpp"
#include "workload/wait_histogram.hpp"

namespace bench {
namespace {

using std::chrono::microseconds;

std::vector<double> shares_of(PatternKind kind, int targets) {
  constexpr std::uint64_t draws = 1'000'000;
  const AnyPattern any = make_pattern(kind, targets);
  std::vector<double> shares(targets);
  for (KeyStream keys{/*seed=*/1, /*sender=*/0, draws}; !keys.empty(); keys.pop()) {
    const int owner = std::visit([&](auto& pattern) { return pattern.owner(keys.front()); }, any);
    shares.at(owner) += 1.0 / draws;
  }
  return shares;
}

TEST(Patterns, UniformLoadsAllTargetsAlike) {
  for (const double share : shares_of(PatternKind::uniform, 7)) EXPECT_NEAR(share, 1.0 / 7, 0.002);
}

TEST(Patterns, HotSendsThirtyPercentToRankZeroAndSpreadsTheRest) {
  const std::vector<double> shares = shares_of(PatternKind::hot, 64);
  EXPECT_NEAR(shares[0], 0.3 + 0.7 / 64, 0.002);
  for (int rank = 1; rank < 64; ++rank) EXPECT_NEAR(shares[rank], 0.7 / 64, 0.001);
}

TEST(Patterns, ZipfSharesFallAsOneOverTheRank) {
  for (const int targets : {1, 2, 13, 4096}) {
    const std::vector<double> shares = shares_of(PatternKind::zipf, targets);
    for (int rank = 0; rank < targets; ++rank) {
      EXPECT_NEAR(shares[rank], shares[0] / (rank + 1), 0.002) << rank << " of " << targets;
    }
  }
}

TEST(KeyStream, GivesTheSameKeysInPartsAsWhole) {
  KeyStream whole{/*seed=*/5, /*sender=*/3, 10};
  for (KeyStream parts = whole; !parts.empty();) {
    for (KeyStream part = parts.take(4); !part.empty(); part.pop(), whole.pop()) {
      EXPECT_EQ(part.front(), whole.front());
    }
    EXPECT_EQ(parts.size(), whole.size());
  }
  EXPECT_TRUE(whole.empty());
}

TEST(KeyStream, DiffersBySeedAndBySender) {
  EXPECT_NE(KeyStream(1, 0, 1).front(), KeyStream(2, 0, 1).front());
  EXPECT_NE(KeyStream(1, 0, 1).front(), KeyStream(1, 1, 1).front());
  EXPECT_NE(KeyStream(1, 1, 1).front(), KeyStream(2, 0, 1).front());
}

TEST(WaitHistogram, KeepsItsQuantilesThroughAMerge) {
  WaitHistogram part;
  for (int wait = 1; wait <= 1000; ++wait) part.add(microseconds(wait));
  WaitHistogram merged;
  for (const WaitHistogram::Bucket& bucket : part.buckets()) merged.add(bucket);

  EXPECT_EQ(merged.samples(), 1000);
  EXPECT_GE(merged.quantile(0.5), microseconds(500));
  EXPECT_LE(merged.quantile(0.5), microseconds(516));
  EXPECT_GE(merged.quantile(0.99), microseconds(990));
  EXPECT_EQ(merged.quantile(1), microseconds(1000));
}

}  // namespace
}  // namespace bench
