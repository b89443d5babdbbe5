// Lists of numbers as messages show them.
#include "os/text.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace relay {
namespace {

TEST(Text, ListsRunsOfNumbers) {
  EXPECT_EQ(list_numbers(std::vector{3, 8, 9, 10, 11, 20}), "3, 8-11, 20");
  EXPECT_EQ(list_named("rank", std::vector{3}), "rank 3");
  EXPECT_EQ(list_named("rank", std::vector{3, 4}), "ranks 3-4");
}

TEST(Text, CutsALongListShortAndSaysHowManyAreLeft) {
  std::vector<int> even;
  for (int number = 0; number < 200; number += 2) even.push_back(number);
  EXPECT_TRUE(list_numbers(even).ends_with("62 and 68 more"));
}

}  // namespace
}  // namespace relay
