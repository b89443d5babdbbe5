// Which agents are named after a cut, a split or a dead link, and how the epochs ended.
#include "membership/blame.hpp"

#include <gmock/gmock.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;
using Links = std::vector<std::pair<int, int>>;

struct Reports {
  explicit Reports(int size) : electorate(spread_roster(size)), by_agent(size) {}

  std::vector<int> named_by(int self) const {
    return name_agents(ReportTable{by_agent}, electorate, self, {}).ranks();
  }

  Electorate electorate;
  std::vector<Report> by_agent;
};

/// The first of each pair complains of the second, and every agent answers everyone else.
std::vector<int> named_for(const Links& dead_links, int size, int self = 0) {
  Reports reports{size};
  for (const auto& [from, to] : dead_links) reports.by_agent[from].unreachable.insert(to);
  for (int agent = 0; agent < size; ++agent) {
    Report& report = reports.by_agent[agent];
    report.vouched = reports.electorate.everyone() - report.unreachable - set_of({agent});
  }
  return reports.named_by(self);
}

TEST(Blame, EachSideOfACutNamesTheOther) {
  Reports larger{5};
  larger.by_agent[0].unreachable = set_of({3, 4});
  EXPECT_THAT(larger.named_by(1), ElementsAre(3, 4));
  Reports smaller{5};
  smaller.by_agent[4].unreachable = set_of({0, 1, 2});
  EXPECT_THAT(smaller.named_by(4), ElementsAre(0, 1, 2));
}

TEST(Blame, ADeadLinkCostsOneEndAndEveryoneNamesTheSame) {
  for (int self = 0; self < 4; ++self) {
    EXPECT_THAT(named_for({{1, 2}}, 4, self), ElementsAre(2));
    EXPECT_THAT(named_for({{1, 2}, {2, 1}}, 4, self), ElementsAre(2));
  }
}

TEST(Blame, ANodeThatAccusesSeveralHealthyOnesIsLostItself) {
  EXPECT_THAT(named_for({{0, 1}, {0, 2}}, 4), ElementsAre(0));
}

TEST(Blame, ASuspectGoesOnlyWhereEitherEndWouldDo) {
  Reports reports{4};
  for (Report& report : reports.by_agent) report.vouched = reports.electorate.everyone();
  reports.by_agent[0].is_suspect = true;
  reports.by_agent[0].unreachable = set_of({3});
  EXPECT_THAT(reports.named_by(1), ElementsAre(0));
  reports.by_agent[2].unreachable = set_of({3});
  EXPECT_THAT(reports.named_by(1), ElementsAre(3));
}

/// Commits have two copies. Even agents hold each other's, and so do odd ones.
struct ReportsWithCopies : Reports {
  explicit ReportsWithCopies(int size) : Reports(size) {
    for (Report& report : by_agent) {
      report.vouched = electorate.everyone();
      report.spare_nodes = 2;
    }
  }

  void kill_link(int one, int other) {
    by_agent[one].unreachable.insert(other);
    for (const int end : {one, other}) {
      for (int partner = end % 2; partner < electorate.size(); partner += 2)
        by_agent[end].partners.insert(partner);
    }
  }
  void crash(int agent) { by_agent[agent].exited = electorate.ranks_of(agent); }
};

TEST(Blame, SparesTheEndThatHoldsTheLastCopy) {
  ReportsWithCopies reports{6};
  reports.kill_link(1, 2);
  reports.crash(0);
  EXPECT_THAT(reports.named_by(3), ElementsAre(2));
  reports.crash(4);
  EXPECT_THAT(reports.named_by(3), ElementsAre(1));
  reports.by_agent[4] = {};
  reports.by_agent[3].gone = set_of({4});
  EXPECT_THAT(reports.named_by(3), ElementsAre(1, 4));
}

TEST(Blame, TakesAnEndThatHasNotToldItsPartnersToHoldAnything) {
  ReportsWithCopies reports{6};
  reports.kill_link(1, 2);
  reports.by_agent[2].partners = {};
  reports.crash(0);
  reports.crash(4);
  EXPECT_THAT(reports.named_by(3), ElementsAre(1));
}

TEST(Blame, TheEndsOfSeveralDeadLinksAreNotAllOfOneGroup) {
  ReportsWithCopies reports{8};
  for (const int even : {2, 4, 6}) reports.kill_link(even - 1, even);
  EXPECT_THAT(reports.named_by(0), ElementsAre(2, 4, 5));
}

TEST(Blame, NamesMoreNodesIfTheFewestWouldTakeTheCommitAlong) {
  ReportsWithCopies reports{8};
  reports.kill_link(1, 2);
  reports.kill_link(3, 2);
  EXPECT_THAT(reports.named_by(5), ElementsAre(2));
  reports.crash(0);
  reports.crash(4);
  EXPECT_THAT(reports.named_by(5), ElementsAre(1, 3));
}

TEST(Blame, FallsOnTheEndThatOnlyHostsThatHaveGoneBridgeToTheRest) {
  ReportsWithCopies reports{6};
  reports.kill_link(1, 2);
  reports.by_agent[1].detoured = set_of({0, 3, 4});
  reports.by_agent[2].detoured = set_of({5});
  reports.by_agent[2].is_suspect = true;
  EXPECT_THAT(reports.named_by(3), ElementsAre(2));
  reports.crash(5);
  EXPECT_THAT(reports.named_by(3), ElementsAre(2));
  reports.by_agent[3].gone = set_of({5});
  EXPECT_THAT(reports.named_by(3), ElementsAre(1, 5));
}

TEST(Blame, FallsOnTheEndsThatMostThirdsCannotReachThoughTheyAreMore) {
  ReportsWithCopies reports{8};
  reports.kill_link(2, 6);
  reports.kill_link(2, 7);
  reports.by_agent[2].unreachable = set_of({6, 7});
  EXPECT_THAT(reports.named_by(0), ElementsAre(2));
  reports.by_agent[2].cut_off = set_of({6, 7});
  EXPECT_THAT(reports.named_by(0), ElementsAre(6, 7));
}

TEST(Blame, OfEndsThatAreOtherwiseAlikeFallsOnTheOneWithMoreDetours) {
  ReportsWithCopies reports{5};
  reports.kill_link(1, 4);
  reports.by_agent[4].unreachable = set_of({1});
  reports.by_agent[4].detoured = set_of({3});
  EXPECT_THAT(reports.named_by(0), ElementsAre(4));
  reports.by_agent[1].detoured = set_of({0, 2});
  EXPECT_THAT(reports.named_by(0), ElementsAre(1));
}

TEST(Blame, AComplaintFromOneThatHasGoneCountsForNothing) {
  Reports reports{4};
  reports.by_agent[1].unreachable = set_of({2});
  reports.by_agent[3].gone = set_of({1});
  EXPECT_THAT(reports.named_by(0), ElementsAre(1));
}

TEST(Blame, FallsOnTheSmallerSideOfASplitEvenIfTheLargerHasTheWorstNode) {
  EXPECT_THAT(named_for({{0, 4}, {0, 5}, {0, 6}, {1, 4}, {2, 5}, {3, 6}}, 7), ElementsAre(4, 5, 6));
}

TEST(Blame, SparesTheHalfWithTheLowestRank) {
  for (int self = 0; self < 4; ++self) {
    EXPECT_THAT(named_for({{0, 1}, {0, 2}, {3, 1}, {3, 2}}, 4, self), ElementsAre(1, 2));
  }
}

TEST(Blame, FallsOnTheEndOfADeadLinkThatHasNoProcessLeft) {
  for (const int vacant : {1, 2}) {
    Reports reports{3};
    reports.by_agent[0].vouched = set_of({1, 2});
    reports.by_agent[1].unreachable = set_of({2});
    reports.by_agent[2].unreachable = set_of({1});
    reports.by_agent[vacant].exited = set_of({vacant});
    EXPECT_THAT(reports.named_by(0), ElementsAre(vacant));
  }
}

TEST(Blame, SparesTheHalfWithTheLowestRankThoughThatHasFewerAgents) {
  Roster roster = spread_roster(6);
  roster.members[1].agent = roster.members[2].agent = 1;
  std::vector<Report> reports(4);
  // The cut has healed, and agent 1 never found it to time out.
  reports[0] = {.unreachable = set_of({1, 2, 3})};
  reports[1] = {.vouched = set_of({0, 2, 3})};
  reports[2] = reports[3] = {.unreachable = set_of({0})};
  EXPECT_THAT(name_agents(ReportTable{reports}, Electorate{roster}, 1, {}).ranks(),
              ElementsAre(1, 2, 3));
}

TEST(Blame, DoesNotTakeTwoBadNodesForASplit) {
  EXPECT_THAT(named_for({{0, 1}, {0, 2}, {0, 3}, {1, 4}, {1, 5}}, 6), ElementsAre(0, 1));
}

TEST(Blame, SeesASplitThatOnlyOneSideHasReported) {
  // Nodes 0 to 11 are one side, and 12 to 19 the other.
  Links links;
  for (int accuser = 12; accuser < 20; ++accuser) {
    for (int accused = 0; accused < 12; ++accused) links.emplace_back(accuser, accused);
  }
  EXPECT_THAT(named_for(links, 20), ElementsAre(12, 13, 14, 15, 16, 17, 18, 19));
}

TEST(Blame, SeesASplitThatBothSidesHaveReported) {
  // As above. The judge is the first of the larger side, or a node that the split has spared.
  Links links;
  for (int few = 12; few < 20; ++few) {
    for (int many = 0; many < 12; ++many) links.insert(links.end(), {{few, many}, {many, few}});
  }
  for (const int self : {0, 20}) {
    EXPECT_THAT(named_for(links, 21, self), ElementsAre(12, 13, 14, 15, 16, 17, 18, 19));
  }
}

TEST(Blame, LeavesNoDeadLinkInATriangle) {
  EXPECT_THAT(named_for({{0, 1}, {0, 2}, {1, 2}}, 4), ElementsAre(1, 2));
}

TEST(Blame, CoversAnyDeadLinksAmongFiveWithAtMostOneMoreThanTheFewest) {
  constexpr int size = 5;
  // A sixth agent is healthy, and vouches for all.
  for (unsigned pattern = 0; pattern < 1 << (size * (size - 1) / 2); ++pattern) {
    Links links;
    for (int from = 0, bit = 0; from < size; ++from) {
      for (int to = 0; to < from; ++to, ++bit) {
        if ((pattern >> bit & 1) != 0) links.emplace_back(from, to);
      }
    }
    const auto covers = [&](unsigned agents) {
      return std::ranges::all_of(links, [&](auto link) {
        return ((agents >> link.first | agents >> link.second) & 1) != 0;
      });
    };
    int fewest = size;
    for (unsigned agents = 0; agents < 1 << size; ++agents) {
      if (covers(agents)) fewest = std::min(fewest, std::popcount(agents));
    }
    unsigned named = 0;
    for (const int agent : named_for(links, size + 1, size)) named |= 1U << agent;
    ASSERT_TRUE(covers(named)) << pattern;
    ASSERT_LE(std::popcount(named), fewest + 1) << pattern;
  }
}

TEST(Assessment, OneThatIsNamedIsToldExcludedEvenIfAnotherHasAborted) {
  Reports reports{3};
  reports.by_agent[0] = {.cause = Cause{Reason::aborted, "a full disk"}};
  reports.by_agent[1] = {.cause = crash_cause()};
  const Ruling ruling =
      assess(ReportTable{reports.by_agent}, reports.electorate, set_of({2})).ruling;
  EXPECT_EQ(verdict_for(0, ruling).cause.reason, Reason::aborted);
  EXPECT_EQ(verdict_for(2, ruling).cause.reason, Reason::excluded);
}

TEST(Assessment, AnEpochIsDoneIfAnyKnowsSoAndPossibleOnlyIfAllThatHaltedHadVoted) {
  Reports reports{3};
  reports.by_agent[0] = {.cause = crash_cause(), .done = {1, 1, 0}, .possible = {2, 1, 1}};
  reports.by_agent[1] = {.cause = crash_cause(), .done = {1, 0, 0}, .possible = {2, 1, 0}};
  const Assessment assessment =
      assess(ReportTable{reports.by_agent}, reports.electorate, set_of({2}));
  EXPECT_THAT(assessment.ruling.done, ElementsAre(1, 1, 0));
  EXPECT_THAT(assessment.possible, ElementsAre(2, 1, 0));
  EXPECT_EQ(verdict_for(0, assessment.ruling).cause.reason, Reason::lost);
  EXPECT_EQ(verdict_for(2, assessment.ruling).cause.reason, Reason::excluded);
}

TEST(Assessment, AnAgentWithOnlyAnApplicantRulesOutNoEpoch) {
  const Roster first = spread_roster(3);
  Member replacement = first.members[0];
  replacement.incarnation = 50;
  const Electorate electorate{
      first.after({.lost = set_of({0}), .applicants = {replacement}, .unlisted = set_of({0})})};
  ASSERT_TRUE(electorate.ranks_of(0).empty());
  std::vector<Report> reports(3);
  reports[0] = {.cause = crash_cause()};
  EXPECT_THAT(assess(ReportTable{reports}, electorate, {}).possible, ElementsAre(1));

  reports[1] = {.cause = crash_cause(), .done = {1}, .possible = {2}};
  EXPECT_THAT(assess(ReportTable{reports}, electorate, {}).possible, ElementsAre(2));
}

}  // namespace
}  // namespace relay::test
