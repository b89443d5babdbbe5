// The way of one report through a leader. tests/sim/ has whole jobs.
#include "membership/report_sender.hpp"

#include <gmock/gmock.h>

#include "jobs.hpp"
#include "membership/membership.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One of six agents, connected with the others. Their kernels answer, and they say nothing.
class ThroughALeader : public testing::Test {
 protected:
  static constexpr int size = 6;
  static constexpr int self = 4;

  ThroughALeader() {
    for (const int agent : others().ranks()) mesh_.add({electorate_.id_of(agent)}, now_);
    mesh_.step({}, now_);
    for (const int agent : others().ranks()) {
      line_to(agent).state = Connection::State::open;
      network_.call_from(electorate_.id_of(agent));
    }
    membership_.emplace(roster_, electorate_, mesh_, /*most_to_broadcast=*/0);
    run_for(100ms);
  }

  AgentSet others() const { return electorate_.everyone() - set_of({self}); }
  Line& line_to(int agent) { return network_.calls_to(electorate_.id_of(agent)).front(); }
  void hear(int from, const PeerMessage::Body& message) { membership_->hear(from, message, now_); }
  void cut_off(int agent) { cut_off_.insert(agent); }
  const RankSet& lost() const { return membership_->lost(); }

  void report_a_leaver() {
    membership_->own_report().exited.insert(self);
    run_for(10ms);
  }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 10ms) {
      for (const int agent : (others() - cut_off_).ranks()) line_to(agent).acknowledge();
      mesh_.step(wire::encode(PeerMessage{}), now_);
      membership_->step({}, now_);
    }
  }

  template <typename Body>
  std::vector<int> receivers_of() {
    std::vector<int> agents = others().ranks();
    std::erase_if(agents, [&](int agent) { return line_to(agent).all<Body>().empty(); });
    return agents;
  }

 private:
  Roster roster_ = spread_roster(size);
  Electorate electorate_{roster_};
  ScriptedNetwork network_;
  Mesh mesh_{network_, {self + 1}, 30s};
  Time now_ = Time{} + 1h;
  AgentSet cut_off_;
  std::optional<Membership> membership_;
};

TEST_F(ThroughALeader, AReportWithAReceiptIsSentOnlyToThoseThatTheLeaderMissed) {
  report_a_leaver();
  hear(0, Receipt{1, set_of({3})});
  run_for(2s);
  EXPECT_THAT(receivers_of<Submission>(), ElementsAre(0));
  EXPECT_THAT(receivers_of<Report>(), ElementsAre(3));
}

TEST_F(ThroughALeader, WithoutAReceiptItGoesToTwoDeputiesAndThenToMore) {
  report_a_leaver();
  run_for(500ms);
  EXPECT_THAT(receivers_of<Submission>(), ElementsAre(0, 1, 2));
  EXPECT_THAT(receivers_of<Report>(), IsEmpty());
  run_for(500ms);
  EXPECT_THAT(receivers_of<Submission>(), ElementsAre(0, 1, 2, 3, 5));
  EXPECT_THAT(receivers_of<Digest>(), ElementsAre(0, 1, 2, 3, 5));
}

TEST_F(ThroughALeader, AReceiptForAnOlderReportDoesNotCoverTheLatest) {
  report_a_leaver();
  hear(0, Receipt{0, {}});
  run_for(500ms);
  EXPECT_THAT(receivers_of<Submission>(), ElementsAre(0, 1, 2));
}

TEST_F(ThroughALeader, AProposerHasTheReportBeforeTheVote) {
  report_a_leaver();
  hear(2, Proposal<Ruling>{{1, 2}});
  run_for(10ms);
  const std::vector<wire::Bytes>& sent = line_to(2).sent;
  ASSERT_EQ(line_to(2).all<Report>().size(), 1);
  EXPECT_TRUE(std::holds_alternative<Vote<Ruling>>(wire::decode<PeerMessage>(sent.back())->body));
}

TEST_F(ThroughALeader, EqualReportsShareAnEntryAndTheReceiptsNameWhoHasNotAcknowledged) {
  cut_off(5);
  for (const int author : {1, 2}) hear(author, Submission{{.version = 1}});
  run_for(100ms);
  ASSERT_THAT(receivers_of<Digest>(), ElementsAre(0, 1, 2, 3, 5));
  const Digest digest = line_to(3).all<Digest>().front();
  ASSERT_EQ(digest.entries.size(), 1);
  EXPECT_EQ(digest.entries.front().authors, set_of({1, 2}));
  EXPECT_THAT(receivers_of<Receipt>(), IsEmpty());
  run_for(200ms);
  ASSERT_THAT(receivers_of<Receipt>(), ElementsAre(1, 2));
  EXPECT_EQ(line_to(1).all<Receipt>().front().missed, set_of({5}));
}

TEST_F(ThroughALeader, ADigestCountsOnlyForOtherAgentsOfThisJob) {
  const auto exit_of = [](Rank rank) { return Report{.version = 1, .exited = set_of({rank})}; };
  hear(0, Digest{{{set_of({1}), exit_of(1)},
                  {set_of({2, size}), exit_of(2)},
                  {set_of({3}), exit_of(size)},
                  {set_of({self}), exit_of(self)}}});
  EXPECT_EQ(lost(), set_of({1}));
}

}  // namespace
}  // namespace relay::test
