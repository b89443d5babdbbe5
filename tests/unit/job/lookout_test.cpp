// When a connection that was never accepted vouches for its peer, and when silence sets scouts off.
#include "job/lookout.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "../sockets.hpp"

namespace relay {
namespace {

/// Rank 0 of two on two nodes. Rank 1's kernel takes connections, and that is its only answer.
class LookoutTest : public testing::Test {
 protected:
  static Roster roster_with(const os::Socket& peer) {
    Roster roster = Roster::first(
        1, {{.incarnation = 1, .launch_rank = 0}, {.incarnation = 2, .launch_rank = 1}});
    roster.members[1].node_key = 1;
    roster.members[1].ip = "127.0.0.1";
    roster.members[1].port = peer.own_address().port();
    return roster;
  }

  /// By the kernel's clock, which no test can set. Zero until every line is connected.
  Duration silence() {
    Duration shortest = Duration::max();
    for (Line* const line : lookout.peers().at(1).lines()) {
      line->receive(news_at);
      shortest = std::min(shortest, news_at - line->last_answer(news_at).value_or(news_at));
    }
    return shortest;
  }

  void SetUp() override {
    ASSERT_TRUE(test::eventually(switchboard.poller,
                                 [&] { return silence() >= Membership::settling_time; }));
    generation.ledger.raise_alarm({Reason::aborted, "gave up"});
    membership.tick(news_at);
  }

  /// Picks the time at which the kernel's answer lies that long after the news. A slow machine
  /// can only make it look older.
  bool is_present_with_answer_after(Duration span) {
    lookout.step(news_at + span + silence());
    return membership.gossip().roll_call.present.contains(1);
  }

  const Time news_at = Time{} + 1h;
  os::Socket listener = test::listen_on_loopback();
  /// So long a timeout that no keepalive brings a fresh answer.
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 24h}};
  Generation generation{roster_with(listener), 0, [] {}};
  Membership membership{generation.roster, generation.shape, generation.self, generation.ledger};
  Lookout lookout{switchboard, generation, membership, news_at};
};

TEST_F(LookoutTest, AnAnswerFromWhenThePeerMayHaveBeenDyingDoesNotVouchForIt) {
  EXPECT_FALSE(is_present_with_answer_after(70ms));
}

TEST_F(LookoutTest, ALaterAnswerVouchesForAPausedPeer) {
  EXPECT_TRUE(is_present_with_answer_after(5min));
}

/// Rank 0 of a job with one process a node, on a network that has delivered no answer yet.
struct UnansweredLookout {
  static constexpr Duration timeout = 30s;

  static Roster roster_of(int nodes, const os::Socket& listener) {
    std::vector<Member> members;
    for (Rank rank = 0; rank < nodes; ++rank) {
      Member& member = members.emplace_back();
      member.incarnation = member.node_key = rank + 1;
      member.launch_rank = rank;
      member.ip = "127.0.0.1";
      member.port = listener.own_address().port();
    }
    return Roster::first(1, std::move(members));
  }

  explicit UnansweredLookout(int nodes) : generation(roster_of(nodes, listener), 0, [] {}) {
    // A listener with a full queue drops calls without a word.
    EXPECT_EQ(::listen(listener.descriptor().number(), 0), 0);
    queued = test::connect_to(listener.own_address());
  }

  std::size_t watches_at(Duration age) {
    while (now < start + age) lookout.step(now += 100ms);
    return lookout.peers().size();
  }

  const Time start = Time{} + 1h;
  Time now = start;
  os::Socket listener = test::listen_on_loopback();
  os::Socket queued;
  Switchboard switchboard{Secret{"sesame"}, {.timeout = timeout}};
  Generation generation;
  Membership membership{generation.roster, generation.shape, 0, generation.ledger};
  Lookout lookout{switchboard, generation, membership, start};
};

TEST(Lookout, InAVeryLargeJobLateAnswersSetOffNoScoutingAndASplitIsStillOnTime) {
  constexpr int nodes = 257;
  UnansweredLookout job{nodes};
  const std::size_t at_first = job.watches_at(0s);
  EXPECT_EQ(job.watches_at(job.timeout / 2 - 1s), at_first);

  EXPECT_EQ(job.watches_at(job.timeout - 1s), nodes - 1);
  EXPECT_FALSE(job.membership.is_alarmed());
  job.watches_at(job.timeout + 1s);
  for (auto& [rank, peer] : job.lookout.peers()) EXPECT_TRUE(peer.watch->has_timed_out()) << rank;
}

}  // namespace
}  // namespace relay
