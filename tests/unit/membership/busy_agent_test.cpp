// What a mesh asks and concludes among many peers, when it or its thirds are always late.
#include <gtest/gtest.h>

#include "membership/mesh.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

using detector::own_message;
using enum Connection::State;

constexpr Duration timeout = 30s;

/// Agent 1 of a job. Those from `first_cut_` on are behind a cut, and the rest answer as thirds.
class AmongMany : public testing::Test {
 protected:
  void connect(AgentId size, bool is_signed = false) {
    const std::uint16_t port = is_signed ? 1 : 0;
    mesh_.emplace(network, AgentAddress{.id = 1, .signed_port = port}, timeout);
    std::vector<AgentAddress> members{{1}};
    for (AgentId id = 2; id <= size; ++id) {
      members.push_back({.id = id, .signed_port = port});
      mesh_->add(members.back(), now);
      in[id] = &network.call_from(id);
      step();
      out[id] = is_signed ? &network.signed_calls.back() : &network.calls_to(id).back();
      out[id]->state = open;
      out[id]->is_signed = in[id]->is_signed = is_signed;
      step();
    }
    mesh_->set_members(std::make_shared<const AgentList>(members));
    // Each counts, as on the larger side of an even split.
    mesh_->set_quorum_rule([this, size](const std::vector<AgentId>& absent) {
      return absent.size() <= size + 1 - first_cut_;
    });
    run_for(1s);
  }

  void send_to(AgentId peer) { mesh_->send(peer, own_message(Pong{}), now); }
  void cut_from(AgentId first) { first_cut_ = first; }

  void run_for(Duration span, Duration time_between_steps = 10ms) {
    for (const Time end = now + span; now < end;) {
      now += time_between_steps;
      step();
    }
  }

  bool is_named(AgentId id) const { return mesh_->status_of(id).is_unreachable(); }
  bool has_route_to(AgentId id) const { return mesh_->is_detoured(id); }

  Time now = Time{} + 1h;
  ScriptedNetwork network;
  std::map<AgentId, Line*> in;
  std::map<AgentId, Line*> out;
  Duration time_to_answer{};
  std::function<Sighting(AgentId third, AgentId peer)> sight = [](AgentId, AgentId peer) {
    return Sighting{peer};
  };
  int questions = 0;

 private:
  void step() {
    for (const auto& [id, line] : out) {
      if (id >= first_cut_) continue;
      in[id]->answered_at = now;
      line->acknowledge();
      answer_as(id);
    }
    mesh_->step(own_message(Ping{}), now);
  }

  void answer_as(AgentId third) {
    for (std::size_t& read = read_[third]; read < out[third]->sent.size(); ++read) {
      const auto message = wire::decode<PeerMessage>(out[third]->sent[read]);
      const auto* const query = message ? std::get_if<SightingQuery>(&message->body) : nullptr;
      if (query == nullptr) continue;
      if (now < Time{Duration{query->asked_ticks}} + time_to_answer) return;
      ++questions;
      Sightings answer{query->asked_ticks};
      for (const AgentId peer : query->peers) answer.sightings.push_back(sight(third, peer));
      in[third]->inbox.push_back(own_message(std::move(answer)));
    }
  }

  std::optional<Mesh> mesh_;
  AgentId first_cut_ = 1000;
  std::map<AgentId, std::size_t> read_;
};

TEST_F(AmongMany, AnAgentThatIsLateAtEveryStepFindsASilentPeer) {
  connect(2, /*is_signed=*/true);
  cut_from(2);
  run_for(timeout - 1s, 700ms);
  EXPECT_FALSE(is_named(2));
  run_for(3s, 700ms);
  EXPECT_TRUE(is_named(2));
}

TEST_F(AmongMany, AndOneWhoseConnectionsAreReset) {
  connect(2);
  cut_from(2);
  in[2]->state = out[2]->state = failed;
  run_for(timeout - 1s, 700ms);
  EXPECT_FALSE(is_named(2));
  run_for(3s, 700ms);
  EXPECT_TRUE(is_named(2));
}

TEST_F(AmongMany, ButItCallsOnceMoreAfterALongPause) {
  connect(2, /*is_signed=*/true);
  cut_from(2);
  run_for(timeout / 2);
  run_for(timeout, timeout);
  run_for(1s);
  EXPECT_FALSE(is_named(2));
  network.signed_calls.back().state = open;
  run_for(2s);
  EXPECT_FALSE(is_named(2));
}

TEST_F(AmongMany, ThirdsThatAreAlwaysSlowDoNotPutOffTheVerdict) {
  connect(40);
  time_to_answer = 700ms;
  cut_from(22);
  run_for(timeout + 1500ms);
  EXPECT_TRUE(is_named(40));
  EXPECT_LT(questions, 20 * 30);
}

TEST_F(AmongMany, CallsBackOffInASplitAndEachPeerHasItsLastTries) {
  connect(128);
  cut_from(66);
  run_for(timeout - 4s);
  const std::size_t before = network.calls_to(128).size();
  EXPECT_LE(before, 1U + 3);
  run_for(3900ms);
  EXPECT_GE(network.calls_to(128).size(), before + 2);
  EXPECT_FALSE(is_named(128));
  run_for(500ms);
  EXPECT_TRUE(is_named(128));
}

TEST_F(AmongMany, AWriteThatIsAsSlowAsTheLastBringsNoCallAndNoSearch) {
  connect(4);
  const auto hold_a_write_for = [&](Duration span) {
    send_to(4);
    cut_from(4);
    run_for(span);
    cut_from(5);
    run_for(1s);
  };
  hold_a_write_for(2500ms);
  questions = 0;
  const std::size_t calls = network.calls_to(4).size();
  hold_a_write_for(5s);
  EXPECT_EQ(questions, 0);
  EXPECT_EQ(network.calls_to(4).size(), calls);
  hold_a_write_for(9s);
  EXPECT_GT(questions, 0);
  EXPECT_GT(network.calls_to(4).size(), calls);
}

Sighting reached(AgentId peer) {
  return {.peer = peer, .is_sound = true, .answered_ms_ago = 0, .worked_ms_ago = 0};
}

TEST_F(AmongMany, TheSearchSoonLeavesItsOwnRack) {
  connect(201);
  sight = [](AgentId third, AgentId peer) {
    return third > 100 && third <= 150 ? reached(peer) : Sighting{peer};
  };
  cut_from(201);
  bool has_had_route = false;
  for (const Time end = now + 7s; now < end; run_for(10ms)) has_had_route |= has_route_to(201);
  EXPECT_TRUE(has_had_route);
}

TEST_F(AmongMany, AndFollowsAnotherAgentToTheOnlyThird) {
  connect(201);
  sight = [](AgentId third, AgentId peer) {
    return third == 77 ? reached(peer) : Sighting{.peer = peer, .reached_through = 77};
  };
  cut_from(201);
  bool has_had_route = false;
  for (const Time end = now + 7s; now < end; run_for(10ms)) has_had_route |= has_route_to(201);
  EXPECT_TRUE(has_had_route);
}

}  // namespace
}  // namespace relay::test
