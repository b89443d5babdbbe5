// How long a part-filled window may wait.
#include "porter/flush_timer.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

constexpr Time start = Time{} + 1h;
constexpr std::uint64_t one_item = 16;
constexpr std::uint64_t a_flood = 1 << 20;

Time due_after(std::uint64_t bytes, Haste haste) {
  FlushTimer timer;
  timer.observe(start, bytes);
  return timer.due(start, haste);
}

TEST(FlushTimer, AStreamWaitsLongerThanALoneItem) {
  EXPECT_GT(due_after(a_flood, Haste::none), due_after(one_item, Haste::none));
}

TEST(FlushTimer, NothingWaitsOnceNoMoreItemsWillCome) {
  EXPECT_LE(due_after(a_flood, Haste::finished), start);
}

TEST(FlushTimer, AnEndlessStreamOnOtherLinksDoesNotHoldAWindowForEver) {
  FlushTimer timer;
  std::uint64_t bytes = 0;
  Time now = start;
  for (; now < start + 5s; now += 100us) timer.observe(now, bytes += a_flood);
  EXPECT_LT(timer.due(start, Haste::none), now - 1s);
}

TEST(FlushTimer, ALoneItemLongAfterAStreamLeavesAsPromptlyAsEver) {
  FlushTimer timer;
  timer.observe(start - 1min, a_flood);
  timer.observe(start, a_flood + one_item);
  EXPECT_EQ(timer.due(start, Haste::none), due_after(one_item, Haste::none));
}

}  // namespace
}  // namespace relay
