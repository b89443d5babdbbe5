// Which requests to remove hosts are granted, given all the reports.
#include "membership/removals.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"
#include "membership/next_generation.hpp"
#include "roster/loss_budget.hpp"

namespace relay::test {
namespace {

/// As agent 0 sees a job with two copies, and one process on each host.
class Judge {
 public:
  explicit Judge(int hosts) : Judge(spread_roster(hosts)) {}
  explicit Judge(Roster roster) : roster_(std::move(roster)) { known_.own.spare_nodes = 2; }

  void hear(int author, Report report) {
    report.version = 1;
    known_.merge({&author, 1}, report, 30s, Time{});
  }
  void request(int author, const AgentSet& agents) { hear(author, {.requests = {{agents}}}); }
  Report& own() { return known_.own; }
  AgentSet granted(const AgentSet& unheard = {}) const {
    return grant_removals(known_, {}, unheard);
  }
  AgentSet named() const { return name_agents(known_.reports, electorate_, 0, {}); }
  /// For a replacement of rank 0, with time left.
  bool waits() const {
    Deadline deadline;
    return !has_waited_enough(known_, {.replacements_due = Time{10s}}, {.lost = set_of({0})},
                              deadline, Time{2s});
  }

 private:
  Roster roster_;
  Electorate electorate_{roster_};
  Findings known_{roster_, electorate_, 0};
};

TEST(ARegroup, WaitsUntilTheReportWithItsOwnReplacementIsSent) {
  Judge judge{2};
  judge.hear(0, {.expects_applicant = true});
  EXPECT_TRUE(judge.waits());
  Judge control{2};
  control.hear(0, {});
  EXPECT_FALSE(control.waits());
}

TEST(Removals, DoNotAddUpPastTheCopies) {
  Judge judge{7};
  for (const int author : {1, 3, 5}) judge.request(author, set_of({author + 1}));
  EXPECT_EQ(judge.granted(), set_of({2, 4}));
}

TEST(Removals, OfEachOtherCostOneHost) {
  Judge judge{7};
  judge.request(1, set_of({2}));
  judge.request(2, set_of({1}));
  EXPECT_EQ(judge.granted(), set_of({2}));
}

TEST(Removals, CountAnAgentThatHasNotSpokenAsLostAndIgnoreItsRequest) {
  Judge judge{7};
  judge.request(1, set_of({2, 3}));
  judge.request(5, set_of({6}));
  EXPECT_EQ(judge.granted(set_of({5})), AgentSet{});
}

TEST(Removals, CostTheHostWithSeveralDeadLinksAndNotTheirOtherEnds) {
  Judge judge{7};
  judge.request(1, set_of({2, 3}));
  for (const int author : {2, 3}) judge.request(author, set_of({1}));
  EXPECT_EQ(judge.granted(), set_of({1}));
}

TEST(Removals, OfSeveralSilentHostsNeedASecond) {
  Judge judge{7};
  const Report report{.requests = {{.agents = set_of({2, 3}), .is_for_silence = true}}};
  judge.hear(1, report);
  EXPECT_EQ(judge.granted(), AgentSet{});
  judge.hear(4, report);
  EXPECT_EQ(judge.granted(), set_of({2, 3}));
}

Report failing_with(const AgentSet& peers) {
  return {.requests = {{.agents = peers, .is_for_either_end = true}}};
}

TEST(Removals, ForFailingLinksCostTheHostThatHasTheMostThoughAnotherEndIsPaused) {
  Judge judge{7};
  judge.hear(1, failing_with(set_of({2, 3})));
  EXPECT_EQ(judge.granted(/*unheard=*/set_of({3})), set_of({1}));
}

TEST(Removals, ForFailingLinksAreRefusedIfCongestionHasStruckTooMany) {
  Judge judge{7};
  for (const int author : {1, 3, 5}) judge.hear(author, failing_with(set_of({author + 1})));
  EXPECT_EQ(judge.granted(), AgentSet{});
}

TEST(Removals, ForAFailingLinkCostTheOtherEndIfTheCheaperHasTheQuorum) {
  Judge judge{2};
  judge.hear(0, {.is_suspect = true});
  judge.hear(1, failing_with(set_of({0})));
  EXPECT_EQ(judge.granted(), set_of({1}));
}

TEST(NewHosts, WaitForProgressOnceSeveralRegroupsHaveBeenFruitless) {
  Roster roster = spread_roster(3);
  roster.first_added_rank = 3;
  roster.fruitless_regroups = 3;
  const Electorate electorate{roster};
  const Findings known{roster, electorate, 0};
  for (const bool has_progressed : {false, true}) {
    Succession succession{.applicants = {{.incarnation = 99, .launch_rank = 3, .agent = 99}},
                          .news = {.has_progressed = has_progressed, .has_checkpoints = true}};
    limit_new_hosts(known, succession);
    EXPECT_EQ(succession.applicants.empty(), !has_progressed);
  }
}

TEST(Removals, WaitUntilTheLossesOfAnInterimHaveBeenCounted) {
  Judge judge{spread_roster(7).after({.lost = set_of({5, 6}), .unlisted = set_of({5, 6})})};
  judge.request(1, set_of({2}));
  EXPECT_EQ(judge.granted(), AgentSet{});
}

TEST(Removals, LeaveAnHeir) {
  Judge judge{3};
  judge.hear(1, {.requests = {{set_of({2})}}, .has_notice = true});
  EXPECT_EQ(judge.granted(), set_of({2}));
  judge.own().has_notice = true;
  EXPECT_EQ(judge.granted(), AgentSet{});
}

TEST(Removals, LeaveAHostThatHoldsTheState) {
  Judge judge{3};
  judge.hear(1, {.requests = {{set_of({2})}}, .holds_nothing = true});
  EXPECT_EQ(judge.granted(), set_of({2}));
  judge.own().holds_nothing = true;
  EXPECT_EQ(judge.granted(), AgentSet{});
}

TEST(Removals, ADeadLinkCostsTheEndsThatHoldNothing) {
  Judge judge{7};
  judge.hear(1, {.vouched = set_of({2, 3, 4})});
  judge.hear(4, {.unreachable = set_of({2, 3})});
  for (const int agent : {2, 3})
    judge.hear(agent, {.unreachable = set_of({4}), .holds_nothing = true});
  EXPECT_EQ(judge.named(), set_of({2, 3}));
}

TEST(Removals, ADeadLinkDoesNotCostTheLastHeir) {
  Judge judge{3};
  judge.hear(0, {.vouched = set_of({1, 2}), .has_notice = true});
  judge.hear(1, {.unreachable = set_of({2}), .has_notice = true});
  judge.hear(2, {.unreachable = set_of({1})});
  EXPECT_EQ(judge.named(), set_of({1}));
}

TEST(Removals, ADeadLinkCostsTheEndThatHasNotice) {
  for (const int leaver : {1, 2}) {
    Judge judge{4};
    judge.hear(0, {.vouched = set_of({1, 2})});
    judge.hear(1, {.unreachable = set_of({2}), .has_notice = leaver == 1});
    judge.hear(2, {.unreachable = set_of({1}), .has_notice = leaver == 2});
    EXPECT_EQ(judge.named(), set_of({leaver}));
  }
}

TEST(LossBudget, MachinesThatShareANameCountApartAndSoDoClonesThatShareAKernel) {
  Roster roster = spread_roster(5);
  for (Member& member : roster.members) member.host = "twin";
  roster.members[4].host = "other";
  EXPECT_TRUE(is_within_budget(roster, set_of({0, 1}), set_of({4}), 1));
  EXPECT_FALSE(is_within_budget(roster, set_of({0, 4}), set_of({1}), 1));
  roster.members[1].kernel_key = 7;
  EXPECT_FALSE(is_within_budget(roster, set_of({0, 1}), set_of({4}), 1));
}

TEST(Removals, ADeadLinkCostsTheEndThatAlreadyCountsAgainstTheCopies) {
  Roster roster = spread_roster(4);
  roster.members[3].agent = roster.members[1].agent;
  roster.members[3].node_key = roster.members[1].node_key;
  Judge judge{roster};
  judge.hear(0, {.vouched = set_of({1, 2})});
  judge.hear(1, {.exited = set_of({3}), .unreachable = set_of({2}), .spare_nodes = 1});
  judge.hear(2, {.unreachable = set_of({1}), .spare_nodes = 1});
  EXPECT_EQ(judge.named(), set_of({1}));
}

}  // namespace
}  // namespace relay::test
