// Which rosters a process that wants to regroup takes for the next generation.
#include <gtest/gtest.h>

#include <limits>

#include "membership/membership.hpp"

namespace relay {
namespace {

bool is_taken_as_successor(int generation) {
  const Roster roster =
      Roster::first(1, {{.incarnation = 1}, {.incarnation = 2, .launch_rank = 1}});
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 0, ledger};
  membership.ask_to_regroup({}, Time{});
  Roster next = successor_of(roster, {});
  next.generation = generation;
  membership.hear(1, next, Time{});
  return membership.successor().has_value();
}

TEST(Successor, MustBeOfTheVeryNextGeneration) {
  EXPECT_TRUE(is_taken_as_successor(1));
  EXPECT_FALSE(is_taken_as_successor(0));
  EXPECT_FALSE(is_taken_as_successor(std::numeric_limits<int>::max()));
}

}  // namespace
}  // namespace relay
