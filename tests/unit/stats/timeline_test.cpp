// A timeline stays bounded, and keeps amounts at their times.
#include "stats/timeline.hpp"

#include <gtest/gtest.h>

namespace relay::insight {
namespace {

constexpr Microseconds some_day = 1'800'000'000'000'000;
constexpr Microseconds second = 1'000'000;

std::uint64_t delivered_before(const Timeline& timeline, Microseconds limit) {
  std::uint64_t sum = 0;
  Microseconds start = timeline.start();
  for (const Slice& slice : timeline.slices()) {
    if (start < limit) sum += slice.counts.delivered;
    start += timeline.slice_width();
  }
  return sum;
}

TEST(Timeline, ALongRunFitsInFewSlicesAndLosesNothing) {
  Timeline timeline;
  constexpr Microseconds step = 7 * second + 1;
  for (Microseconds from = some_day; from < some_day + 100'000 * step; from += step) {
    timeline.spread(from, from + step, {.counts = {.delivered = 1001}});
    ASSERT_LE(timeline.slices().size(), Timeline::max_slices);
  }
  EXPECT_GE(timeline.slices().size(), Timeline::max_slices / 2);
  EXPECT_EQ(delivered_before(timeline, 2 * some_day), 100'000U * 1001);
}

TEST(Timeline, AnAmountIsSharedOverItsTime) {
  Timeline timeline;
  timeline.spread(some_day, some_day + 2 * second, {.counts = {.delivered = 2000}});
  EXPECT_NEAR(static_cast<double>(delivered_before(timeline, some_day + second)), 1000, 40);
}

TEST(Timeline, AddingKeepsEventsAtTheirTimesWhateverTheWidths) {
  Timeline early;
  early.spread(some_day, some_day + second, {.counts = {.delivered = 5}});
  Timeline late;
  late.spread(some_day + 100 * second, some_day + 200 * second, {.counts = {.delivered = 900}});
  for (auto [sum, other] : {std::pair{early, late}, std::pair{late, early}}) {
    sum.add(other);
    EXPECT_TRUE(Timeline::of(sum.start(), sum.slice_width(), sum.slices()));
    EXPECT_EQ(delivered_before(sum, some_day + 50 * second), 5U);
    EXPECT_EQ(delivered_before(sum, some_day + 300 * second), 905U);
  }
}

}  // namespace
}  // namespace relay::insight
