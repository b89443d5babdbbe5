// Which removals would part the hosts that stay, and whom a bridge takes along.
#include "membership/bridges.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "agent_among_peers.hpp"
#include "membership/removals.hpp"

namespace relay::test {
namespace {

using testing::HasSubstr;

class Bridges : public testing::Test {
 protected:
  Bridges() { known.own.spare_nodes = 2; }

  void cut(int end, const AgentSet& others) {
    known.merge({&end, 1}, {.version = 1, .detoured = others}, 30s, Time{});
  }
  bool would_part(const AgentSet& leavers, const AgentSet& doubtful = {}) const {
    return objection_to_parting(leavers, electorate.everyone() - leavers, known, doubtful)
        .has_value();
  }
  AgentSet taken_along_by(const AgentSet& leavers) const {
    return hosts_to_take_along(leavers, electorate.everyone() - leavers, known);
  }

  const Roster roster = spread_roster(5);
  const Electorate electorate{roster};
  Findings known{roster, electorate, 0};
};

TEST_F(Bridges, TheOnlyOneIsNotEvicted) {
  for (const int end : {2, 3}) cut(end, set_of({0, 1}));
  EXPECT_THAT(objection_to_removing(set_of({4}), {}, known).value_or(""),
              HasSubstr("only through this host"));
  EXPECT_EQ(objection_to_removing(set_of({3}), {}, known), std::nullopt);
}

TEST_F(Bridges, NorWhileThoseBehindItHaveYetToHandOver) {
  for (const int end : {2, 3})
    known.merge({&end, 1}, {.version = 1, .detoured = set_of({0, 1}), .has_notice = true}, 30s,
                Time{});
  EXPECT_TRUE(objection_to_removing(set_of({4}), {}, known));
}

TEST_F(Bridges, AHostThatHasADeadPathToEitherEndIsNone) {
  cut(1, set_of({0, 2}));
  cut(3, set_of({0}));
  EXPECT_TRUE(would_part(set_of({4})));
  EXPECT_FALSE(would_part(set_of({0})));
}

TEST_F(Bridges, EitherOfTwoMayGoButNotBothNorBesideOneThatIsLate) {
  cut(2, set_of({0, 1}));
  EXPECT_FALSE(would_part(set_of({3})));
  EXPECT_FALSE(would_part(set_of({4})));
  EXPECT_TRUE(would_part(set_of({3, 4})));
  EXPECT_TRUE(would_part(set_of({3}), /*doubtful=*/set_of({4})));
}

TEST_F(Bridges, ThoseThatMustGoTakeTheSmallerSideAlong) {
  cut(2, set_of({0, 1}));
  EXPECT_EQ(taken_along_by(set_of({3})), AgentSet{});
  EXPECT_EQ(taken_along_by(set_of({3, 4})), set_of({2}));
}

TEST_F(Bridges, TheMiddleOfAStarLeavesOneHost) {
  cut(1, set_of({0}));
  cut(2, set_of({0, 1}));
  cut(3, set_of({0, 1, 2}));
  EXPECT_EQ(taken_along_by(set_of({4})), set_of({1, 2, 3}));
}

TEST_F(Bridges, OneWhoseDrainIsCalledOffInTheRegroupTakesNobodyAlong) {
  for (const int end : {2, 3}) cut(end, set_of({0, 1}));
  known.assessment.emplace();
  const int bridge = 4;
  const auto taken_along = [&](std::uint64_t version, const RegroupNews& news) {
    known.merge({&bridge, 1}, {.version = version, .news = news}, 30s, Time{});
    return draw_succession(known, {}, {}, /*is_minority=*/false).taken_along;
  };
  EXPECT_EQ(taken_along(1, {.asks_for_hand_over = true, .has_notice = true}), AgentSet{});
  EXPECT_EQ(taken_along(2, {.asks_for_hand_over = true}), set_of({2, 3}));
}

class AgentBesideDeadPaths : public AgentAmongPeers {
 protected:
  AgentBesideDeadPaths() { ledger.header().recovery.has_checkpoints = true; }

  void carry_links_among_the_rest() {
    core.set_bridge_gauge([](Time) {
      return detour::Paths{{2, 3}, {3, 2}, {2, 4}, {4, 2}, {3, 4}, {4, 3}};
    });
    run_for(200ms);
  }
};

TEST_F(AgentBesideDeadPaths, IsNotDrainedWhileItCarriesTheProcessesLinks) {
  carry_links_among_the_rest();
  EXPECT_THAT(core.drain().objection_to_order({}, now).value_or(""), HasSubstr("only through"));
  EXPECT_EQ(out[1]->all<CarriedLinks>().size(), 1U);
}

TEST_F(AgentBesideDeadPaths, CallsItsDrainOffOnTheWordOfTheEnds) {
  core.hear(process, Order{.id = 1}, now);
  run_for(100ms);
  ASSERT_TRUE(core.drain().has_notice());
  say(1, Report{.version = 1, .detoured = set_of({2, 3})});
  run_for(1s);
  EXPECT_FALSE(core.drain().has_notice());
  EXPECT_FALSE(ledger.header().is_halted);
}

TEST_F(AgentBesideDeadPaths, DoesNotLeaveBeforeThoseOfItsCommandThatNeedIt) {
  carry_links_among_the_rest();
  core.hear(process, Order{.id = 1, .to_drain = {id_of(0), id_of(2), id_of(3)}}, now);
  run_for(4s);
  EXPECT_TRUE(core.drain().has_notice());
  run_for(2s);
  EXPECT_FALSE(core.drain().has_notice());
  EXPECT_FALSE(ledger.header().is_halted);
}

TEST_F(AgentBesideDeadPaths, ForgetsTheLinksOfAGenerationOnceTheNextHasGotWorkDone) {
  core.set_bridge_gauge([ended_at = now](Time since) {
    return since > ended_at ? detour::Paths{}
                            : detour::Paths{{2, 3}, {3, 2}, {2, 4}, {4, 2}, {3, 4}, {4, 3}};
  });
  core.hear(process, RegroupRequest{}, now);
  run_for(200ms);
  say(1, Succession{});
  run_for(2s);
  EXPECT_TRUE(core.drain().objection_to_order({}, now));
  ledger.header().conduct.has_progressed = true;
  run_for(200ms);
  EXPECT_EQ(core.drain().objection_to_order({}, now), std::nullopt);
}

TEST_F(AgentBesideDeadPaths, IsNotDrainedWhileTheOnlyOtherThirdIsPaused) {
  core.hear(process, Order{.id = 1}, now);
  const auto tested = PathsTested::some_in_trouble;
  say(1, Report{.version = 1, .detoured = set_of({2}), .paths_tested = tested});
  say(2, Report{.version = 1, .detoured = set_of({1}), .paths_tested = tested});
  run_for(10s);
  EXPECT_FALSE(ledger.header().recovery.has_notice);
  EXPECT_FALSE(core.drain().has_notice());
}

TEST_F(AgentBesideDeadPaths, ButAPauseHoldsUpNoDrainThatPartsNobody) {
  core.hear(process, Order{.id = 1}, now);
  for (const int agent : {1, 2})
    say(agent, Report{.version = 1, .paths_tested = PathsTested::some_in_trouble});
  run_for(5s);
  EXPECT_TRUE(ledger.header().recovery.has_notice);
}

TEST_F(AgentBesideDeadPaths, TellsWhichEndOfADeadLinkMostThirdsCannotReach) {
  core.hear(process, DeadLink{.peer = 1, .near_thirds = 3, .far_thirds = 2}, now);
  core.hear(process, DeadLink{.peer = 2, .near_thirds = 5, .far_thirds = 1}, now);
  run_for(100ms);
  EXPECT_EQ(last_report().cut_off, set_of({2}));
  core.hear(process, DeadLink{.peer = 3, .far_thirds = 2}, now);
  run_for(100ms);
  EXPECT_EQ(last_report().cut_off, set_of({0, 2}));
}

TEST_F(AgentBesideDeadPaths, TestsItsPathsIfAVacantThirdAsks) {
  say(3, Report{.version = 1, .cause = crash_cause(), .exited = set_of({3})});
  run_for(100ms);
  EXPECT_TRUE(out[1]->all<FullPacket>().empty());
  say(3, FullPacket{});
  run_for(100ms);
  EXPECT_EQ(out[1]->all<FullPacket>().size(), 1U);
}

TEST_F(AgentBesideDeadPaths, WaitsOnlySoLongForTheTestIfItMustGo) {
  core.give_notice(now);
  run_for(7s);
  EXPECT_FALSE(ledger.header().recovery.has_notice);
  run_for(2s);
  EXPECT_TRUE(ledger.header().recovery.has_notice);
}

TEST_F(AgentBesideDeadPaths, WaitsForNoCommitIfItMustGo) {
  let_paths_pass_their_test(1);
  carry_links_among_the_rest();
  ledger.header().recovery.notice_wait = 15s;
  core.give_notice(now);
  run_for(1s);
  EXPECT_TRUE(ledger.header().is_halted);
  EXPECT_FALSE(ledger.header().recovery.leaves_at_commit);
}

TEST_F(AgentBesideDeadPaths, ReportsWhatADeadThirdHadCarriedForIt) {
  say(3, CarriedLinks{{id_of(2)}});
  run_for(1s);
  EXPECT_EQ(last_report().detoured, AgentSet{});
  say(1, Report{.version = 1, .cause = crash_cause(), .gone = set_of({3}), .dead = set_of({3})});
  run_for(1s);
  EXPECT_EQ(last_report().detoured, set_of({2}));
}

TEST_F(AgentBesideDeadPaths, HasNoticeAsTheHandOverThatTakesItAlongBegins) {
  core.hear(process, RegroupRequest{}, now);
  say(1, Succession{.news = {.asks_for_hand_over = true}, .taken_along = set_of({0})});
  step();
  EXPECT_TRUE(ledger.header().recovery.has_notice);
  EXPECT_FALSE(ledger.header().recovery.leaves_at_commit);
}

}  // namespace
}  // namespace relay::test
