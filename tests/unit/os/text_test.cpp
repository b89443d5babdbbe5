// Lists of numbers as messages show them.
#include "os/text.hpp"

#include <gtest/gtest.h>

#include <locale>
#include <vector>

#include "bootstrap/invitation.hpp"

namespace relay {
namespace {

TEST(Text, ListsRunsOfNumbers) {
  EXPECT_EQ(list_numbers(std::vector{3, 8, 9, 10, 11, 20}), "3, 8-11, 20");
  EXPECT_EQ(list_named("rank", std::vector{3}), "rank 3");
  EXPECT_EQ(list_named("rank", std::vector{3, 4}), "ranks 3-4");
}

TEST(Text, IsWrittenAndReadAlikeInAnyLocale) {
  struct Grouping : std::numpunct<char> {
    char do_thousands_sep() const override { return ' '; }
    std::string do_grouping() const override { return "\3"; }
  };
  const std::locale before = std::locale::global({std::locale{}, new Grouping});
  EXPECT_EQ(concat(1234567), "1234567");
  EXPECT_TRUE(bootstrap::Invitation::parse("relay-invitation-1 host 7000 123456\n"));
  std::locale::global(before);
}

TEST(Text, CutsALongListShortAndSaysHowManyAreLeft) {
  std::vector<int> even;
  for (int number = 0; number < 200; number += 2) even.push_back(number);
  EXPECT_TRUE(list_numbers(even).ends_with("62 and 68 more"));
}

}  // namespace
}  // namespace relay
