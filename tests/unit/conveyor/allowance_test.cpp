#include "conveyor/allowance.hpp"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace relay {
namespace {

TEST(Allowance, TricklesLeaveTheJobStillForARollCallAndKeepTheirRate) {
  constexpr Duration step = 100ms;
  std::array<Allowance, 20> processes;
  Duration moved_at{};
  Duration longest_stillness{};
  for (Duration time{}; time <= 16s; time += step) {
    for (int rank = 0; rank < std::ssize(processes); ++rank) {
      Allowance& allowance = processes[rank];
      const std::size_t before = allowance.bytes();
      allowance.grow(Time{time}, Relief::none);
      allowance.set_used_up(time >= rank * step, Time{time}, time);
      if (allowance.bytes() == before) continue;
      longest_stillness = std::max(longest_stillness, time - std::exchange(moved_at, time));
    }
  }
  EXPECT_GE(longest_stillness, 5s);
  EXPECT_EQ(processes[0].bytes(), 16 << 20);
}

}  // namespace
}  // namespace relay
