// Peers that rest. tests/sim/ has whole jobs, with --checks-per-second.
#include <gtest/gtest.h>

#include "membership/mesh.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

/// A mesh that takes 20 s to check its 20 peers, at a timeout of 30 s. All are at rest.
class RestingPeers : public testing::Test {
 protected:
  static constexpr AgentId peers = 20;

  RestingPeers() {
    for (AgentId peer = 1; peer <= peers; ++peer) mesh_.add({peer}, now_);
    mesh_.step({}, now_);
    for (AgentId peer = 1; peer <= peers; ++peer) {
      line_to(peer).state = Connection::State::open;
      inbound_[peer] = &network_.call_from(peer);
    }
    run_for(100ms);
  }

  Line& line_to(AgentId peer) { return network_.calls_to(peer).front(); }
  Line& line_from(AgentId peer) { return *inbound_.at(peer); }
  bool is_probed(AgentId peer) { return line_from(peer).probe_interval > 0s; }
  const PeerStatus& status_of(AgentId peer) const { return mesh_.status_of(peer); }
  void silence(AgentId peer) { silent_ = peer; }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 50ms) {
      for (AgentId peer = 1; peer <= peers; ++peer) {
        if (peer != silent_) line_to(peer).acknowledge();
      }
      mesh_.step(wire::encode(PeerMessage{}), now_);
    }
  }

 private:
  ScriptedNetwork network_;
  Mesh mesh_{network_, {peers + 1}, 30s, /*checks_per_second=*/1};
  Time now_ = Time{} + 1h;
  std::map<AgentId, Line*> inbound_;
  AgentId silent_ = 0;
};

TEST_F(RestingPeers, GetOneCheckInEachSweepAndNothingElse) {
  run_for(20s);
  for (AgentId peer = 1; peer <= peers; ++peer) {
    const std::size_t before = line_to(peer).sent.size();
    run_for(60s);
    EXPECT_EQ(line_to(peer).sent.size() - before, 3);
    EXPECT_FALSE(is_probed(peer));
    EXPECT_FALSE(status_of(peer).is_late);
  }
}

TEST_F(RestingPeers, AllAreToldOnceOfOneThatFailsItsCheck) {
  silence(7);
  run_for(60s);
  EXPECT_TRUE(status_of(7).is_unreachable());
  const std::vector<Suspicion> suspicions = line_to(3).all<Suspicion>();
  ASSERT_EQ(suspicions.size(), 1);
  EXPECT_EQ(suspicions.front().agents, std::vector<AgentId>{7});
}

TEST_F(RestingPeers, ASuspectHasTheTimeoutLessOneProbeHoweverLongItHasRested) {
  run_for(50s);
  silence(7);
  line_from(3).inbox.push_back(wire::encode(PeerMessage{0, -1, Suspicion{{7}}}));
  run_for(26s);
  EXPECT_TRUE(is_probed(7));
  EXPECT_FALSE(status_of(7).is_unreachable());
  run_for(2s);
  EXPECT_TRUE(status_of(7).is_unreachable());
  EXPECT_TRUE(line_to(3).all<Suspicion>().empty());
}

TEST_F(RestingPeers, ASuspectThatAnswersRestsAgainAfterTheTimeout) {
  line_from(3).inbox.push_back(wire::encode(PeerMessage{0, -1, Suspicion{{7, 999}}}));
  run_for(25s);
  EXPECT_TRUE(is_probed(7));
  run_for(10s);
  EXPECT_FALSE(is_probed(7));
}

}  // namespace
}  // namespace relay::test
