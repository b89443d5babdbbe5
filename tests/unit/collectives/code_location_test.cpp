// A program's own operations are told apart within one build, and never between two.
#include "collectives/code_location.hpp"

#include <gtest/gtest.h>

#include "relay/collectives/detail/call.hpp"

namespace relay::collectives {
namespace {

TEST(CodeLocation, NothingThatACompilerChoosesIsComparedBetweenBuilds) {
  auto any = [](int& bits, const int& next) { bits |= next; };
  auto common = [](int& bits, const int& next) { bits &= next; };
  EXPECT_EQ(detail::name_of_operation<decltype(any)>(),
            detail::name_of_operation<decltype(common)>());

  const auto one = CodeLocation::of(detail::address_of_operation<int>(any));
  auto other = CodeLocation::of(detail::address_of_operation<int>(common));
  EXPECT_TRUE(one.surely_differs_from(other));
  ++other.build;
  EXPECT_FALSE(one.surely_differs_from(other));
}

}  // namespace
}  // namespace relay::collectives
