// Two agents leave at once, and only one of their connections stands.
#include <gtest/gtest.h>

#include "agent_among_peers.hpp"

namespace relay::test {
namespace {

class OneOfTwoLeavers : public AgentAmongPeers {
 protected:
  OneOfTwoLeavers() : AgentAmongPeers(2) {}

  const Farewell farewell{{.version = 1, .has_left = true}};
};

TEST_F(OneOfTwoLeavers, SaysFarewellOnTheOtherOnesConnection) {
  out[1]->state = Connection::State::failed;
  core.leave(now);
  say(1, farewell);
  step();
  EXPECT_TRUE(core.has_left());
  EXPECT_EQ(in[1]->all<Farewell>().size(), 1U);
}

TEST_F(OneOfTwoLeavers, AlsoIfItIsTheSecond) {
  out[1]->state = Connection::State::failed;
  say(1, farewell);
  step();
  core.leave(now);
  EXPECT_EQ(in[1]->all<Farewell>().size(), 1U);
}

TEST_F(OneOfTwoLeavers, ButNotWhileItsOwnStands) {
  say(1, farewell);
  step();
  core.leave(now);
  EXPECT_TRUE(in[1]->sent.empty());
}

TEST_F(OneOfTwoLeavers, EndsOnceItHasSuchAFarewell) {
  in[1]->state = Connection::State::failed;
  core.leave(now);
  out[1]->inbox.push_back(wire::encode(PeerMessage{roster.id, 0, farewell}));
  out[1]->state = Connection::State::finished;
  step();
  EXPECT_TRUE(core.has_left());
}

}  // namespace
}  // namespace relay::test
