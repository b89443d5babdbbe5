// What a host's notice changes for others: newcomers that don't fit, and a wait for replacements.
#include <gtest/gtest.h>

#include "agent_among_peers.hpp"
#include "membership/departures.hpp"

namespace relay::test {
namespace {

/// Seven hosts with two spare copies. The last three are on probation.
class BesideANotice : public testing::Test {
 protected:
  BesideANotice() {
    roster.has_had_checkpoints = true;
    roster.probation.ranks = newcomers;
    known.own.spare_nodes = 2;
  }

  void hear(const AgentSet& authors, Report report) {
    report.version = ++version_;
    known.merge(authors.ranks(), report, 30s, Time{});
  }

  Ruling ruling_on_misuse() const {
    Ruling ruling{.verdict = {{Reason::misuse, "containers differ"}}};
    judge_misuse(known, ruling);
    return ruling;
  }

  bool waits_for_a_replacement_of_rank_1() const {
    Deadline deadline;
    const Wishes wishes{.replacements_due = Time{60s}, .unexpected_due = Time{60s}};
    return !has_waited_enough(known, wishes, {.lost = set_of({1})}, deadline, Time{2s});
  }

  const AgentSet newcomers = set_of({4, 5, 6});
  Roster roster = spread_roster(7);
  Electorate electorate{roster};
  Findings known{roster, electorate, 0};

 private:
  std::uint64_t version_ = 0;
};

TEST_F(BesideANotice, MisfitsStillHandOver) {
  for (const int leaver : {3, 5}) {
    hear(set_of({leaver}), {.has_notice = true});
    EXPECT_EQ(ruling_on_misuse().sent_away, newcomers);
    EXPECT_EQ(ruling_on_misuse().verdict.lost, RankSet{});
  }
}

TEST_F(BesideANotice, SoDoThoseThatHaveFailedOftenButNoHandOverLetsThemBackIn) {
  roster.probation.records = {{4, 3}, {9, 3}};
  EXPECT_EQ(ruling_on_misuse().sent_away, newcomers);
  roster.first_added_rank = 7;
  for (const bool follows_a_hand_over : {false, true}) {
    roster.begins_with_hand_over = follows_a_hand_over;
    Succession succession{
        .applicants = {{.incarnation = 99, .launch_rank = 9, .agent = 99}},
        .news = {.has_progressed = true, .goes_on = true, .has_checkpoints = true}};
    limit_new_hosts(known, succession);
    EXPECT_EQ(succession.applicants.empty(), follows_a_hand_over);
  }
}

TEST_F(BesideANotice, MisfitsGetOneChance) {
  hear(newcomers, {.has_notice = true, .was_sent_away = true});
  EXPECT_EQ(ruling_on_misuse().verdict.lost, newcomers);
}

TEST_F(BesideANotice, NoRegroupWaitsForReplacements) {
  hear(set_of({1}), {.has_notice = true});
  EXPECT_TRUE(waits_for_a_replacement_of_rank_1());
  hear(set_of({2}), {.has_notice = true});
  EXPECT_FALSE(waits_for_a_replacement_of_rank_1());
}

TEST_F(BesideANotice, UnlessOnlyAReplacementCouldTakeOver) {
  known.own.has_notice = true;
  hear(set_of({2, 3, 4, 5, 6}), {.has_notice = true});
  EXPECT_TRUE(waits_for_a_replacement_of_rank_1());
}

TEST_F(AgentAmongPeers, ThatHasNoticeLetsMisfitsGoFirst) {
  let_paths_pass_their_test(1);
  core.give_notice(now);
  run_for(1s);
  ASSERT_TRUE(ledger.header().recovery.has_notice);
  say(1, Ruling{.verdict = {regroup_cause()}, .sent_away = set_of({3})});
  run_for(100ms);
  EXPECT_FALSE(ledger.header().recovery.has_notice);
  core.hear(process, RegroupRequest{}, now);
  say(1, Succession{});
  step();
  let_paths_pass_their_test(1);
  run_for(100ms);
  EXPECT_TRUE(ledger.header().recovery.has_notice);
}

}  // namespace
}  // namespace relay::test
