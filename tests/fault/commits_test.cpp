// When the checker of P11 excuses a commit that is gone, in jobs with leavers and newcomers.
#include "check/commits.hpp"

#include <gtest/gtest.h>

#include <initializer_list>
#include <string>
#include <vector>

namespace chaos {
namespace {

/// Each process has a node of its own.
StateRecord generation_of(std::initializer_list<std::uint64_t> processes) {
  StateRecord generation;
  for (const std::uint64_t process : processes) {
    generation.members.push_back({.process = process, .node = std::to_string(process)});
  }
  return generation;
}

/// Its first member leaves.
StateRecord handed_over(StateRecord generation) {
  for (StateRecord::Member& member : generation.members) {
    member.has_seen_hand_over = true;
    member.has_left = &member == generation.members.data();
    member.is_heir = !member.has_left;
  }
  return generation;
}

/// Processes 1 to 4 commit with one copy. The last of the later generations is told that it's gone.
bool is_excused(std::vector<StateRecord> later) {
  for (StateRecord::Member& member : later.back().members) {
    member.abort = "the committed state is gone";
  }
  StateRecord first = generation_of({1, 2, 3, 4});
  for (StateRecord::Member& member : first.members) {
    member.seen = {{.is_restore = true}, {.phase = 1, .stamp = 1}};
  }
  later.insert(later.begin(), first);
  Report report;
  check_commits(later, {.copies = 1}, report);
  return report.findings.empty();
}

TEST(CommitCheck, NewcomersThatInheritedNothingAreNoExcuse) {
  EXPECT_FALSE(is_excused({handed_over(generation_of({1, 2, 3, 4})), generation_of({2, 3, 4, 5, 6}),
                           generation_of({2, 3})}));
}

TEST(CommitCheck, NewcomersThatInheritedCountAsHolders) {
  const StateRecord hand_over = handed_over(generation_of({1, 2, 3, 4, 5}));
  EXPECT_FALSE(is_excused({hand_over, generation_of({2, 3, 4})}));
  EXPECT_TRUE(is_excused({hand_over, generation_of({2, 3})}));
}

TEST(CommitCheck, ANewcomerThatCaughtUpMustOutliveTheLastHolder) {
  StateRecord catch_up = generation_of({4, 5});
  for (StateRecord::Member& member : catch_up.members) {
    member.has_seen_hand_over = member.is_heir = true;
  }
  std::vector later{handed_over(generation_of({1, 2, 3, 4})), handed_over(generation_of({2, 3, 4})),
                    handed_over(generation_of({3, 4})), catch_up, generation_of({5})};
  EXPECT_FALSE(is_excused(later));
  later[3] = generation_of({4, 5});
  EXPECT_TRUE(is_excused(later));
}

TEST(CommitCheck, AHandOverMakesUpForEarlierLosses) {
  EXPECT_FALSE(is_excused({handed_over(generation_of({1, 2, 3})), generation_of({2})}));
}

TEST(CommitCheck, AHandOverDoesNotBringBackWhatWasGone) {
  EXPECT_TRUE(is_excused({handed_over(generation_of({1, 2})), generation_of({2})}));
}

}  // namespace
}  // namespace chaos
