// When links that go deaf count as dead. tests/cluster/cuts_test.py has whole jobs.
#include "membership/deaf_links.hpp"

#include <gmock/gmock.h>

namespace relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct DeafLinksTest : testing::Test {
  /// A generation fails while the links with these agents are silent.
  std::vector<AgentId> fail_with(std::initializer_list<AgentId> silent) {
    now += 1min;
    for (const AgentId peer : silent) links.note_silence(peer, now);
    return links.judge(generation++, now + 1s);
  }

  DeafLinks links;
  int generation = 0;
  Time now{1h};
};

TEST_F(DeafLinksTest, AFirstDeafnessOfEachPairBlamesNobody) {
  EXPECT_THAT(fail_with({1, 2}), IsEmpty());
  EXPECT_THAT(fail_with({3}), IsEmpty());
}

TEST_F(DeafLinksTest, WhenOneRecursAllThatAreSilentCount) {
  fail_with({1, 2});
  fail_with({});
  EXPECT_THAT(fail_with({2, 3}), ElementsAre(2, 3));
}

TEST_F(DeafLinksTest, ProgressExcusesOnlyThreeInARow) {
  for (int failure = 0; failure < 3; ++failure) {
    links.note_progress();
    EXPECT_THAT(fail_with({1}), IsEmpty());
  }
  links.note_progress();
  EXPECT_THAT(fail_with({1}), ElementsAre(1));
}

TEST_F(DeafLinksTest, OneThatMendedBeforeTheFailureIsForgotten) {
  links.note_silence(1, now);
  fail_with({});
  EXPECT_THAT(fail_with({1}), IsEmpty());
}

TEST_F(DeafLinksTest, SoIsOneOfLongAgo) {
  fail_with({1});
  links.note_doubtful_blame(0);
  EXPECT_TRUE(links.is_under_suspicion(2));
  generation = 10;
  EXPECT_THAT(fail_with({1}), IsEmpty());
  EXPECT_FALSE(links.is_under_suspicion(generation));
}

}  // namespace
}  // namespace relay
