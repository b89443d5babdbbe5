// Overflow memory keeps order and bytes, up to its capacity.
#include "relay/updates/detail/backlog.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

namespace relay::detail {
namespace {

TEST(Backlog, TakesExactlyItsCapacity) {
  const std::vector<std::byte> item(16);
  Backlog backlog{3 * 24};
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(backlog.push(0, item));
  EXPECT_FALSE(backlog.push(0, {}));
  backlog.pop();
  EXPECT_TRUE(backlog.push(0, item));
  EXPECT_FALSE(backlog.push(0, {}));
}

TEST(Backlog, KeepsOrderAndBytesAsItWrapsAndRefusesOnlyWhatDoesNotFit) {
  constexpr std::size_t capacity = 500;
  Backlog backlog{capacity};
  std::deque<std::vector<std::byte>> expected;
  std::mt19937 random{1};
  for (int step = 0; step < 100'000; ++step) {
    if (random() % 2 == 0) {
      const std::vector<std::byte> item(random() % 61, static_cast<std::byte>(step));
      if (backlog.push(static_cast<Rank>(item.size()), item)) {
        expected.push_back(item);
      } else {
        ASSERT_GT(backlog.used_bytes() + 8 + item.size(), capacity);
      }
    } else if (!expected.empty()) {
      ASSERT_EQ(backlog.front().target, std::ssize(expected.front()));
      ASSERT_TRUE(std::ranges::equal(backlog.front().item, expected.front()));
      backlog.pop();
      expected.pop_front();
    }
    ASSERT_EQ(backlog.empty(), expected.empty());
  }
}

}  // namespace
}  // namespace relay::detail
