// What becomes of newcomers that are lost before the job has made progress with them.
#include "agent_among_peers.hpp"

namespace relay::test {
namespace {

const RegroupNews stuck{.goes_on = true, .has_checkpoints = true};
const RegroupNews progress{.has_progressed = true, .goes_on = true, .has_checkpoints = true};

Member applicant(Rank launch_rank, AgentId agent) {
  static std::uint64_t incarnation = 100;
  return {
      .incarnation = ++incarnation, .launch_rank = launch_rank, .node_key = agent, .agent = agent};
}

/// The last of four ranks is replaced, by a new launcher, so many times.
Roster after_replacements(int count) {
  Roster roster = spread_roster(4);
  for (int time = 0; time < count; ++time)
    roster =
        roster.after({.lost = set_of({3}), .applicants = {applicant(3, 20 + time)}, .news = stuck});
  return roster;
}

std::vector<Member> admitted(const Roster& roster, Succession succession) {
  const Electorate electorate{roster};
  Findings known{roster, electorate, 0};
  known.lost = succession.lost;
  limit_new_hosts(known, succession);
  return succession.applicants;
}

TEST(Probation, SparesTheRegroupsOnlyUntilThereIsProgress) {
  const Roster roster = after_replacements(3);
  EXPECT_EQ(roster.fruitless_regroups, 1);
  EXPECT_EQ(roster.after({.lost = set_of({2, 3}), .news = stuck}).fruitless_regroups, 2);
  const Roster proven = roster.after({.news = progress, .is_orderly = true});
  EXPECT_EQ(proven.probation, Probation{});
  EXPECT_EQ(proven.after({.lost = set_of({3}), .news = stuck}).fruitless_regroups, 1);
}

TEST(Probation, CountsAnInterimByAllThatItHasLost) {
  for (const Rank first : {2, 3}) {
    const Roster interim = after_replacements(1).after(
        {.lost = set_of({first, 3}), .unlisted = set_of({3}), .news = stuck});
    EXPECT_EQ(interim.after({.news = stuck}).fruitless_regroups, first == 3 ? 1 : 2);
  }
}

TEST(Probation, HasHostsWaitForProgressAfterThreeRegroupsWithoutAny) {
  const Succession again{.lost = set_of({3}), .applicants = {applicant(3, 30)}, .news = stuck};
  EXPECT_EQ(admitted(after_replacements(1), again).size(), 1U);
  EXPECT_EQ(admitted(after_replacements(2), again).size(), 0U);
  const Roster without = after_replacements(3).after({.lost = set_of({3}), .news = stuck});
  EXPECT_EQ(admitted(without, {.applicants = again.applicants, .news = progress}).size(), 1U);
}

TEST(Probation, LetsNoFailedHostKeepAnotherOut) {
  const Roster roster =
      spread_roster(3)
          .after({.lost = set_of({1, 2}), .applicants = {applicant(1, 8)}, .news = stuck})
          .after({.lost = set_of({1}), .news = stuck});
  const Member fresh = applicant(2, 10);
  EXPECT_EQ(admitted(roster, {.applicants = {applicant(1, 9), fresh}, .news = progress}),
            std::vector{fresh});
}

TEST(Probation, HasADeadLinkBetweenTwoHostsSpareTheOneThatWinsTheTie) {
  const Roster roster =
      spread_roster(2).after({.lost = set_of({0}), .applicants = {applicant(0, 9)}, .news = stuck});
  const Electorate electorate{roster};
  const int old = electorate.number_of(2).value();
  ASSERT_TRUE(electorate.is_quorum(set_of({old}), {}));
  DeadLinks links;
  add_links(links, 0, set_of({1}));
  EXPECT_EQ(ends_to_drop(links, ReportTable{2}, electorate, {}), set_of({1 - old}));
}

TEST(Generations, NeverRegainAQuorumThatTheyHaveGoneOnWithout) {
  const Roster roster = spread_roster(4).after({.lost = set_of({3})});
  EXPECT_FALSE(roster.lacks_quorum);
  const Roster apart = roster.after({.lost = set_of({1, 2}), .minority = set_of({0})}).after({});
  EXPECT_TRUE(PackedRoster{apart}.unpack().value().lacks_quorum);
}

TEST_F(AgentAmongPeers, KnowsThatAReplacementLacksNothingInAJobWithoutCheckpoints) {
  const Member replacement = applicant(0, id_of(0));
  EmptyLedger its_ledger;
  its_ledger.header().recovery.holds_nothing = true;
  core.enrol(replacement, /*is_applicant=*/true, {30s}, its_ledger);
  say(1, Succession{.lost = set_of({0}), .applicants = {replacement}});
  step();
  core.hear(replacement.incarnation, regroup_cause(), now);
  run_for(100ms);
  EXPECT_EQ(last_report().spare_nodes, RecoveryFlags::any_number);
  EXPECT_FALSE(last_report().holds_nothing);
}

TEST_F(AgentAmongPeers, StopsTheJobLessOftenForAnApplicantThatKeepsFailing) {
  const auto regroup = [&](Succession succession) {
    core.hear(process, RegroupRequest{}, now);
    succession.news = stuck;
    in[1]->inbox.push_back(
        wire::encode(PeerMessage{core.roster()->id, core.roster()->generation, succession}));
    step();
  };
  for (int time = 0; time < 2; ++time)
    regroup({.lost = set_of({3}), .applicants = {applicant(3, 20 + time)}});
  regroup({.lost = set_of({3})});
  EmptyLedger its_ledger;
  core.enrol(applicant(3, id_of(0)), /*is_applicant=*/true, {30s}, its_ledger);
  run_for(3s);
  EXPECT_FALSE(ledger.header().recovery.has_applicant);
  run_for(2s);
  EXPECT_TRUE(ledger.header().recovery.has_applicant);
}

}  // namespace
}  // namespace relay::test
