// One agent of a sparse mesh. tests/sim/ has whole jobs.
#include <gmock/gmock.h>

#include "membership/survey.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

using testing::ElementsAre;

/// The 20th of 40, at a timeout of 30 s. It has just met all the others, as at the start of a job.
class SparseMesh : public testing::Test {
 protected:
  static constexpr AgentId size = 40;
  static constexpr AgentId self = 20;
  static constexpr AgentId hub = 2;
  static constexpr AgentId neighbour = 22;
  static constexpr AgentId distant = 35;

  SparseMesh() {
    std::vector<AgentAddress> agents;
    for (AgentId peer = 1; peer <= size; ++peer) agents.push_back({peer});
    mesh_.set_members(std::make_shared<const AgentList>(agents));
    mesh_.choose_ties(now_);
    std::erase(agents, AgentAddress{self});
    for (const AgentAddress& agent : agents) mesh_.add(agent, now_);
    mesh_.step({}, now_);
    for (const AgentAddress& agent : agents) {
      line_to(agent.id).state = Connection::State::open;
      inbound_[agent.id] = &network_.call_from(agent.id);
    }
    run_for(200ms);
  }

  Mesh& mesh() { return mesh_; }
  Time now() const { return now_; }
  Line& line_to(AgentId peer) { return network_.calls_to(peer).back(); }
  std::size_t calls_to(AgentId peer) { return network_.calls_to(peer).size(); }
  bool is_probed(AgentId peer) { return inbound_.at(peer)->probe_interval > 0s; }
  void silence(AgentId peer) { silent_ = peer; }
  void hear(AgentId peer, PeerMessage::Body message) {
    inbound_.at(peer)->inbox.push_back(wire::encode(PeerMessage{0, -1, std::move(message)}));
  }

  void let_all_offer_to_hang_up() {
    for (const AgentId peer : mesh_.peers()) hear(peer, HangUpOffer{line_to(peer).sent.size()});
    run_for(100ms);
  }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 50ms) {
      for (const auto& [peer, line] : inbound_) {
        if (peer != silent_) line_to(peer).acknowledge();
      }
      for (const Mesh::Event& event : mesh_.step(wire::encode(PeerMessage{}), now_)) {
        if (event.message) survey_.hear(event.peer, event.message->body, now_);
      }
      survey_.step(now_);
    }
  }

  void run_until_the_hubs_are_asked() {
    for (int step = 0; step < 100 && line_to(hub).all<SurveyRequest>().empty(); ++step)
      run_for(50ms);
    ASSERT_EQ(line_to(hub).all<SurveyRequest>().size(), 1);
  }

 private:
  ScriptedNetwork network_;
  Mesh mesh_{network_, {self}, 30s, {.most_to_watch_all = 32}};
  Survey survey_{mesh_};
  Time now_ = Time{} + 1h;
  std::map<AgentId, Line*> inbound_;
  AgentId silent_ = 0;
};

TEST_F(SparseMesh, KeepsItsNeighboursAndTheHubsAndProbesOnlyTheFormer) {
  let_all_offer_to_hang_up();
  EXPECT_THAT(mesh().peers(), ElementsAre(1, 2, 3, 16, 17, 18, 19, 21, 22, 23, 24));
  EXPECT_TRUE(is_probed(neighbour));
  EXPECT_FALSE(is_probed(hub));
  EXPECT_TRUE(mesh().has_met(distant));
  mesh().add({distant}, now());
  run_for(60s);
  EXPECT_EQ(calls_to(distant), 1);
  EXPECT_EQ(line_to(hub).sent.size(), 1);
}

TEST_F(SparseMesh, OffersOnceToHangUpAndTakesAResetForTheAnswer) {
  run_for(20s);
  EXPECT_EQ(line_to(distant).all<HangUpOffer>().size(), 1);
  EXPECT_TRUE(line_to(hub).all<HangUpOffer>().empty());
  line_to(distant).state = Connection::State::failed;
  run_for(100ms);
  EXPECT_TRUE(mesh().status_of(distant).is_dormant);
}

TEST_F(SparseMesh, DoesNotHangUpOnAMessageThatIsUnread) {
  mesh().send(distant, wire::encode(PeerMessage{}), now());
  run_for(200ms);
  hear(distant, HangUpOffer{line_to(distant).sent.size() - 1});
  run_for(100ms);
  EXPECT_TRUE(mesh().status_of(distant).is_connected);
}

TEST_F(SparseMesh, ADormantSuspectHasTheTimeoutLessOneProbe) {
  let_all_offer_to_hang_up();
  run_for(50s);
  mesh().watch(distant, now());
  run_for(26s);
  EXPECT_FALSE(mesh().status_of(distant).is_unreachable());
  run_for(2s);
  EXPECT_TRUE(mesh().status_of(distant).is_unreachable());
}

TEST_F(SparseMesh, ASuspectThatAnswersRestsAgainAfterTheTimeout) {
  mesh().watch(hub, now());
  run_for(25s);
  EXPECT_TRUE(is_probed(hub));
  run_for(10s);
  EXPECT_FALSE(is_probed(hub));
}

TEST_F(SparseMesh, LeavesTheSurveyToAHubThatReplies) {
  let_all_offer_to_hang_up();
  silence(neighbour);
  run_until_the_hubs_are_asked();
  hear(hub, Surveying{});
  run_for(2s);
  EXPECT_EQ(calls_to(distant), 1);
}

TEST_F(SparseMesh, CallsEveryoneIfNoHubReplies) {
  let_all_offer_to_hang_up();
  silence(neighbour);
  run_until_the_hubs_are_asked();
  run_for(2s);
  EXPECT_EQ(calls_to(distant), 2);
}

}  // namespace
}  // namespace relay::test
