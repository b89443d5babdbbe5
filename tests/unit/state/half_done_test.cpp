#include "state/half_done.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace relay::state {
namespace {

TEST(HalfDone, EachSliceIsMadeOnceThroughUnevenStopsOfJobsOfAnySize) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int phase = 0; phase < 2000; ++phase) {
    HalfDone half_done{.slices = random() % 60};
    std::vector<int> times_made(half_done.slices);
    for (int stop = 0; stop < 1000 && half_done.slices_left() > 0; ++stop) {
      std::vector<std::uint64_t> made_by_place(1 + random() % 7);
      for (std::size_t place = 0; place < made_by_place.size(); ++place) {
        std::uint64_t index = place;
        SlicesLeft left{half_done};
        for (; index < half_done.slices_left() && random() % 3 != 0; ++made_by_place[place]) {
          ++times_made.at(left.at(index));
          index += made_by_place.size();
        }
      }
      half_done.add_finished(made_by_place);
      ASSERT_TRUE(half_done.is_sound());
      ASSERT_EQ(half_done.slices_left(), std::uint64_t(std::ranges::count(times_made, 0)));
    }
    ASSERT_EQ(times_made, std::vector<int>(half_done.slices, 1));
  }
}

TEST(HalfDone, AReplayHasJustTheSlicesSinceTheCommit) {
  const HalfDone committed{.slices = 9, .finished = {{0, 2}, {4, 5}}};
  const HalfDone saved{.slices = 9, .finished = {{0, 3}, {4, 6}, {8, 9}}};
  const HalfDone rest = saved.only_those_beyond(committed);
  ASSERT_EQ(rest.slices_left(), 3U);
  SlicesLeft left{rest};
  EXPECT_EQ(left.at(0), 2U);
  EXPECT_EQ(left.at(1), 5U);
  EXPECT_EQ(left.at(2), 8U);
}

TEST(HalfDone, AnEvenStopIsOneRangeHoweverManySlicesItHas) {
  HalfDone half_done{.slices = std::uint64_t{1} << 50};
  half_done.add_finished(std::vector<std::uint64_t>(4, std::uint64_t{1} << 40));
  EXPECT_EQ(half_done.finished, (std::vector<SliceRange>{{0, std::uint64_t{1} << 42}}));
}

// A step for each range and slice, or for each place and round, would not end.
TEST(HalfDone, AProcessThatIsFarBehindInALargeJobLeavesItsSlicesInOrder) {
  constexpr std::uint64_t places = 1 << 20;
  constexpr std::uint64_t lag = 1 << 20;
  HalfDone half_done{.slices = places * lag};
  std::vector<std::uint64_t> made_by_place(places, lag);
  made_by_place[7] = 0;
  half_done.add_finished(made_by_place);
  ASSERT_EQ(half_done.slices_left(), lag);
  SlicesLeft left{half_done};
  for (std::uint64_t index = 0; index < lag; ++index) ASSERT_EQ(left.at(index), index * places + 7);
}

}  // namespace
}  // namespace relay::state
