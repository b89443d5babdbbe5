// When the mesh calls. tests/unit/agent/ has it on sockets, and tests/sim/ in whole jobs.
#include "membership/mesh.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

TEST(Mesh, CallsAtOnceOnAHostThatHasJustBooted) {
  struct CountingNetwork : NoNetwork {
    std::unique_ptr<Connection> dial(const AgentAddress&) override {
      ++calls;
      return nullptr;
    }
    int calls = 0;
  } network;
  Mesh mesh{network, {1}, 24h};
  const Time now = Time{} + 1min;
  mesh.add({2}, now);
  mesh.step({}, now);
  EXPECT_EQ(network.calls, 1);
}

using enum Connection::State;

/// An agent with peers from 2 on, whose kernels have taken its first calls.
struct Crowd {
  Crowd(AgentId count, std::uint16_t signed_port)
      : mesh{network, {.id = 1, .signed_port = signed_port}, 30s} {
    for (AgentId id = 2; id < 2 + count; ++id)
      mesh.add({.id = id, .signed_port = signed_port}, now);
    step();
    for (Line& call : network.signed_calls) call.state = greeting;
  }

  std::vector<Mesh::Event> step() {
    return mesh.step(wire::encode(PeerMessage{.body = Ping{}}), now);
  }
  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += 10ms) step();
  }

  /// Returns the connection that peer 2 has made.
  Line& connect_plainly() {
    Line& incoming = network.call_from(2);
    network.calls_to(2).back().state = open;
    step();
    network.calls_to(2).back().acknowledge();
    run_for(100ms);
    return incoming;
  }

  Time now = Time{} + 1h;
  ScriptedNetwork network;
  Mesh mesh;
};

TEST(Mesh, MakesNoPlainCallWhileOtherSignedOnesAreStillOpening) {
  Crowd crowd{4, /*signed_port=*/1};
  for (const std::size_t call : {0, 1, 2}) {
    crowd.run_for(7s);
    crowd.network.signed_calls[call].state = open;
  }
  crowd.run_for(7s);
  EXPECT_TRUE(crowd.network.calls_to(5).empty());
  crowd.run_for(3s);
  EXPECT_FALSE(crowd.network.calls_to(5).empty());
}

TEST(Mesh, NorBecauseItWasLateInTryingASignedOne) {
  Crowd crowd{1, /*signed_port=*/1};
  crowd.network.signed_calls[0].carries_data = false;
  crowd.now += 2s;
  crowd.run_for(100ms);
  crowd.network.signed_calls[0].carries_data = true;
  crowd.run_for(1s);
  EXPECT_TRUE(crowd.network.calls_to(2).empty());
}

TEST(Mesh, LeavesAQuietPeerAloneUntilItStirs) {
  Crowd crowd{1, /*signed_port=*/0};
  Line& incoming = crowd.connect_plainly();
  incoming.can_report = crowd.network.calls_to(2).back().can_report = true;
  crowd.step();
  incoming.reads = 0;
  crowd.run_for(1s);
  ASSERT_EQ(incoming.reads, 0);

  incoming.inbox.push_back(wire::encode(PeerMessage{.body = Pong{}}));
  *incoming.is_stirred = true;
  EXPECT_EQ(crowd.step().size(), 1U);
  // Nor may it miss the look.
  crowd.run_for(4s);
  EXPECT_EQ(crowd.network.calls_to(2).back().all<Ping>().size(), 1U);
}

TEST(Mesh, EndsTheKernelsBackOffWithOnePingAsSoonAsACutHasHealed) {
  Crowd crowd{1, /*signed_port=*/0};
  crowd.connect_plainly();
  Line& outgoing = crowd.network.calls_to(2).back();
  outgoing.keeps_back_off = true;
  crowd.mesh.send(2, wire::encode(PeerMessage{.body = Pong{}}), crowd.now);
  crowd.run_for(2s);
  ASSERT_TRUE(outgoing.all<Ping>().empty());
  for (int turn = 0; turn < 3; ++turn) {
    outgoing.acknowledge();
    crowd.run_for(100ms);
    EXPECT_EQ(outgoing.all<Ping>().size(), 1U);
  }
}

TEST(Mesh, AmongManyALateReplyBringsAProbeAndNoPingUnlessThatFails) {
  for (const bool is_answered : {true, false}) {
    Crowd crowd{300, /*signed_port=*/0};
    Line& incoming = crowd.connect_plainly();
    const Line& outgoing = crowd.network.calls_to(2).back();
    crowd.run_for(2s);
    incoming.data_at = crowd.now;
    for (const Time end = crowd.now + 2800ms; crowd.now < end; crowd.run_for(10ms)) {
      if (is_answered && incoming.probe_interval == 1s) incoming.answered_at = crowd.now;
    }
    EXPECT_EQ(outgoing.all<Ping>().size(), is_answered ? 0U : 1U);
    EXPECT_EQ(incoming.probe_interval, 3s);
  }
}

}  // namespace
}  // namespace relay::test
