// When a connection that was never accepted vouches for its peer at a roll call.
#include "job/lookout.hpp"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace relay
