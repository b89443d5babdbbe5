// When the mesh finds a peer unreachable, with each packet's fate set by hand.
#include <gtest/gtest.h>

#include "membership/mesh.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

using enum Connection::State;

/// An agent that has had both connections with its one peer for a while.
struct Pair {
  explicit Pair(Duration timeout, Duration round_trip = {}) : mesh(network, {1}, timeout) {
    step();
    outgoing = &calls().back();
    outgoing->state = open;
    run_for(timeout, [&] { answer_after(round_trip); });
  }

  std::deque<Line>& calls() { return network.calls_to(2); }
  void step() { mesh.step(wire::encode(PeerMessage{.body = Ping{}}), now); }
  void send() { mesh.send(2, wire::encode(PeerMessage{.body = Pong{}}), now); }

  /// The peer says something, which hides what its kernel has answered.
  void hear() {
    incoming->inbox.push_back(wire::encode(PeerMessage{.body = Pong{}}));
    incoming->data_at = now;
    incoming->answered_at.reset();
  }

  void answer_after(Duration round_trip) {
    if (round_trip == 0s) incoming->answered_at = now;
    sent_at.resize(outgoing->sent.size(), now);
    std::size_t& count = outgoing->acknowledged;
    while (count < sent_at.size() && sent_at[count] + round_trip <= now) ++count;
  }

  /// Returns how long it took the peer to be unreachable, if it was within that span.
  template <typename Action>
  std::optional<Duration> run_for(Duration span, Action at_each_step) {
    for (const Time start = now; now < start + span; now += 10ms) {
      at_each_step();
      step();
      if (status.is_unreachable()) return now - start;
    }
    return std::nullopt;
  }
  std::optional<Duration> run_for(Duration span) {
    return run_for(span, [] {});
  }

  void set_new_calls(Connection::State state) {
    if (&calls().back() != outgoing) calls().back().state = state;
  }

  Time now = Time{} + 1h;
  ScriptedNetwork network;
  Mesh mesh;
  const PeerStatus& status = mesh.add({2}, now);
  Line* incoming = &network.call_from(2);
  Line* outgoing = nullptr;
  std::vector<Time> sent_at;
};

TEST(Detector, AConnectionThatWasNotProbedDuringAPauseShowsNoSilence) {
  Pair pair{10s};
  pair.incoming = &pair.network.call_from(2);
  pair.hear();
  pair.now += 100s;
  EXPECT_FALSE(pair.run_for(9s));
}

TEST(Detector, AnAnswerThatCameDuringAPauseDoesNotMakeTheNetworkFast) {
  Pair pair{10s, 1s};
  ASSERT_GT(pair.status.latency, 800ms);
  pair.send();
  pair.outgoing->acknowledge();
  pair.now += 100s;
  pair.step();
  EXPECT_GT(pair.status.latency, 800ms);
}

TEST(Detector, ASlowNetworkAddsToTheTimeoutOnlyWhileItIsSlow) {
  Pair slow{4s, 1s};
  const Duration time = slow.run_for(1min).value();
  EXPECT_GT(time, 7s);
  EXPECT_LT(time, 10s);

  Pair recovered{10s, 1s};
  ASSERT_FALSE(recovered.run_for(10s, [&] { recovered.answer_after(0s); }));
  EXPECT_LT(recovered.run_for(1min).value(), 10s + 100ms);
}

TEST(Detector, ACutThatHealsJustBeforeTheTimeoutIsSeenToHaveHealed) {
  for (const Duration timeout : {2s, 30s}) {
    Pair pair{timeout};
    ASSERT_FALSE(pair.run_for(pair.status.answered_at + timeout - 150ms - pair.now));
    pair.incoming->forced_probes = 0;
    EXPECT_FALSE(pair.run_for(500ms, [&] {
      if (pair.incoming->forced_probes > 0) pair.incoming->answered_at = pair.now;
    }));
  }
}

TEST(Detector, ALastingCutLeavesTheKernelMostOfItsProbes) {
  Pair pair{2s};
  pair.run_for(1min);
  for (const Time end = pair.now + 1min; pair.now < end; pair.now += 10ms) pair.step();
  EXPECT_LE(pair.incoming->forced_probes, 15);
}

TEST(Detector, AnswersOnAPlainCallMakeUpForLostProbesButNotForLong) {
  Pair pair{2s};
  const auto take_calls = [&] {
    pair.set_new_calls(greeting);
    pair.calls().back().answered_at = pair.now;
  };
  ASSERT_FALSE(pair.run_for(10s, [&] {
    take_calls();
    pair.send();
    pair.incoming->answered_at = pair.now;
  }));
  const Duration time = pair.run_for(1min, take_calls).value();
  EXPECT_GT(time, 3400ms);
  EXPECT_LT(time, 3600ms);
}

TEST(Detector, WhatBrokeEarlyInALongPauseNeedsNoSecondTimeout) {
  Pair pair{30s};
  pair.incoming->state = pair.outgoing->state = failed;
  pair.now += 100s;
  const Duration time = pair.run_for(1min, [&] { pair.set_new_calls(failed); }).value();
  EXPECT_GT(time, 1s);
  EXPECT_LT(time, 2s);
}

TEST(Detector, NotEvenIfItsLastWordsAreReadOnWaking) {
  Pair pair{30s};
  pair.hear();
  pair.incoming->state = pair.outgoing->state = failed;
  pair.now += 100s;
  EXPECT_LT(pair.run_for(1min, [&] { pair.set_new_calls(failed); }).value(), 2s);
}

TEST(Detector, ButItDoesIfThePeerMayStillBePaused) {
  Pair pair{30s};
  pair.incoming->state = pair.outgoing->state = failed;
  pair.now += 100s;
  EXPECT_FALSE(pair.run_for(25s, [&] { pair.set_new_calls(greeting); }));
}

TEST(Detector, WhatBrokeLateInAPauseHasTheRestOfItsTimeout) {
  Pair pair{30s};
  pair.incoming->state = pair.outgoing->state = failed;
  pair.now += 100s;
  pair.incoming->answered_at = pair.now - 5s;
  EXPECT_FALSE(pair.run_for(24s, [&] { pair.set_new_calls(failed); }));
}

TEST(Detector, AnswersNoRollCallThatMayHaveWaitedForItToWake) {
  // If the peer has died meanwhile, the answer would turn its close into a reset.
  Pair pair{30s};
  pair.outgoing->state = failed;
  pair.now += 100s;
  const auto call_the_roll = [&] {
    pair.incoming->inbox.push_back(wire::encode(PeerMessage{.body = RollCall{}}));
  };
  pair.incoming->answered_at = pair.now;
  pair.run_for(50ms, call_the_roll);
  EXPECT_TRUE(pair.incoming->sent.empty());
  pair.run_for(100ms, call_the_roll);
  EXPECT_FALSE(pair.incoming->sent.empty());
}

TEST(Detector, CallsOnWakingBeforeItCountsThePeersSilenceThroughItsOwnPause) {
  Pair pair{10s};
  pair.send();
  ASSERT_FALSE(pair.run_for(7s));
  pair.incoming->inbox.push_back(wire::encode(PeerMessage{.body = RollCall{7000}}));
  ASSERT_FALSE(pair.run_for(100ms));
  pair.now += 5s;
  const auto answer_probes = [&] { pair.incoming->answered_at = pair.now; };
  EXPECT_FALSE(pair.run_for(500ms, answer_probes));
  EXPECT_TRUE(pair.run_for(200ms, answer_probes));
}

TEST(Detector, APeerThatTakesNoWritesIsFoundSoonAfterALongTimeout) {
  Pair pair{30s};
  pair.send();
  const Duration time = pair.run_for(1min, [&] { pair.incoming->answered_at = pair.now; }).value();
  EXPECT_GE(time, 30s);
  EXPECT_LT(time, 31500ms);
}

TEST(Detector, APausedPeerWithFullQueuesLivesWhileItAnswersSignedProbes) {
  for (const bool does_wake : {false, true}) {
    Pair pair{4s};
    const auto answer_probes = [&] { pair.incoming->answered_at = pair.now; };
    pair.incoming->is_signed = true;
    pair.send();
    ASSERT_FALSE(pair.run_for(3s, [&] {
      answer_probes();
      pair.set_new_calls(greeting);
    }));
    for (Line& line : pair.calls()) line.state = failed;
    EXPECT_FALSE(pair.run_for(1min, answer_probes));

    // One that runs must take calls, and one that is paused must answer.
    if (does_wake) pair.hear();
    EXPECT_TRUE(does_wake ? pair.run_for(5s, answer_probes) : pair.run_for(5s));
  }
}

TEST(Detector, AStrangerThatTakesACallAtTheLastMomentBarelyDelaysTheNews) {
  Pair pair{30s};
  ASSERT_FALSE(pair.run_for(29s));
  EXPECT_LT(pair.run_for(1min, [&] { pair.set_new_calls(greeting); }).value(), 3s);
}

TEST(Detector, NorDoesOneBesideLastWordsThatComeLate) {
  Pair pair{10s};
  const auto take_calls = [&] { pair.set_new_calls(greeting); };
  ASSERT_FALSE(pair.run_for(8s, take_calls));
  pair.hear();
  pair.incoming->state = finished;
  EXPECT_LT(pair.run_for(1min, take_calls).value(), 5s);
}

TEST(Detector, NorDoesAKernelThatAnswersAgainForAnAgentThatDiedInTheCut) {
  Pair pair{30s};
  ASSERT_FALSE(pair.run_for(29s));
  EXPECT_LT(pair.run_for(1min, [&] { pair.incoming->answered_at = pair.now; }).value(), 2500ms);
}

TEST(Detector, APeerThatWasHeldUpAndEndsJustAsItTimesOutNeedsNoSecondTimeout) {
  Pair pair{10s};
  const auto say_held_up = [&] {
    pair.outgoing->acknowledge();
    pair.outgoing->inbox.push_back(wire::encode(PeerMessage{.body = HeldUp{}}));
  };
  ASSERT_FALSE(pair.run_for(10s, say_held_up));
  pair.outgoing->state = failed;
  EXPECT_LT(pair.run_for(1min).value(), 1500ms);
}

TEST(Detector, TellsALeaverWhoseConnectionIsResetThatItsFarewellCame) {
  Pair pair{30s};
  pair.incoming->inbox.push_back(wire::encode(PeerMessage{.body = Farewell{}}));
  pair.incoming->state = failed;
  pair.step();
  EXPECT_EQ(pair.outgoing->all<FarewellHeard>().size(), 1U);
}

TEST(Detector, AndTheLeaverThenWaitsForItNoLonger) {
  Pair pair{30s};
  pair.mesh.begin_to_leave(wire::encode(PeerMessage{.body = Farewell{}}));
  pair.incoming->inbox.push_back(wire::encode(PeerMessage{.body = FarewellHeard{}}));
  pair.incoming->state = pair.outgoing->state = failed;
  pair.step();
  EXPECT_TRUE(pair.status.is_gone);
}

// On a lossy network the connection backs off, and the peer's data keeps the kernel from probing.

TEST(Detector, CallsMoreOftenAsTheTimeoutDrawsNear) {
  Pair pair{4s};
  ASSERT_FALSE(pair.run_for(2s));
  const std::size_t before = pair.calls().size();
  ASSERT_FALSE(pair.run_for(1900ms));
  EXPECT_GE(pair.calls().size() - before, 5U);
}

TEST(Detector, BeginsAgainAHandshakeThatStallsWithARunningPeer) {
  Pair pair{4s};
  ASSERT_FALSE(pair.run_for(1500ms, [&] { pair.hear(); }));
  // The next call is answered, and gets no further.
  const std::size_t index = pair.calls().size();
  while (pair.calls().size() == index) ASSERT_FALSE(pair.run_for(10ms));
  pair.calls()[index].state = greeting;
  ASSERT_FALSE(pair.run_for(700ms));
  EXPECT_TRUE(pair.calls()[index].is_hung_up);
}

TEST(Detector, CallsThatAreTakenAndWordFromThePeerAreAnAnswer) {
  Pair pair{4s};
  EXPECT_FALSE(pair.run_for(20s, [&] {
    pair.hear();
    pair.set_new_calls(greeting);
  }));
}

TEST(Detector, ACloseAndARefusalShowAnExitThoughTheOtherConnectionIsDeaf) {
  Pair pair{30s};
  pair.incoming->state = finished;
  pair.run_for(500ms, [&] { pair.set_new_calls(failed); });
  EXPECT_TRUE(pair.status.is_gone);
}

TEST(Detector, ButNotIfTheOtherConnectionAnswers) {
  Pair pair{30s};
  pair.incoming->state = finished;
  const auto refuse = [&] { pair.set_new_calls(failed); };
  pair.run_for(200ms, refuse);
  pair.outgoing->acknowledge();
  pair.run_for(20s, refuse);
  EXPECT_FALSE(pair.status.is_gone);
}

TEST(Detector, NorIfTheCallsAreLostOrLeftToLie) {
  for (const Connection::State state : {connecting, greeting}) {
    Pair pair{30s};
    pair.incoming->state = finished;
    pair.run_for(20s, [&] { pair.set_new_calls(state); });
    EXPECT_FALSE(pair.status.is_gone);
  }
}

/// An agent whose one peer has a kernel that takes each signed call at once.
struct SigningPair {
  void run_for(Duration span, bool passes_more_than_syn) {
    for (const Time end = now + span; now < end && !status.is_unreachable(); now += 10ms) {
      mesh.step(wire::encode(PeerMessage{.body = Ping{}}), now);
      Line& call = network.signed_calls.back();
      if (call.state != connecting) continue;
      call.state = greeting;
      call.carries_data = passes_more_than_syn;
    }
  }

  void connect() {
    Line& incoming = network.call_from(2);
    run_for(10ms, true);
    network.signed_calls.back().state = open;
    for (const Time end = now + 5s; now < end; run_for(10ms, true)) {
      incoming.answered_at = now;
      network.signed_calls.back().acknowledge();
    }
  }

  Time now = Time{} + 1h;
  ScriptedNetwork network;
  Mesh mesh{network, {.id = 1, .signed_port = 1}, 30s};
  const PeerStatus& status = mesh.add({.id = 2, .signed_port = 1}, now);
};

TEST(Detector, ACutThatPassesOnlySynsIsFoundInTime) {
  SigningPair pair;
  pair.connect();
  pair.run_for(29s, false);
  EXPECT_FALSE(pair.status.is_unreachable());
  pair.run_for(2600ms, false);
  EXPECT_TRUE(pair.status.is_unreachable());
}

TEST(Detector, ASignedCallThatIsTakenOnWakingIsAnAnswer) {
  SigningPair pair;
  pair.connect();
  pair.now += 100s;
  pair.run_for(5s, true);
  EXPECT_FALSE(pair.status.is_unreachable());
}

TEST(Detector, TheFirstAnswerAfterACutThatStalledTheFirstSignedCallShowsNoPause) {
  SigningPair pair;
  Line& incoming = pair.network.call_from(2);
  pair.run_for(100ms, true);
  const Time asked_at = pair.now;
  const auto is_paused_after_an_answer = [&] {
    pair.run_for(1s, true);
    incoming.answered_at = pair.now;
    pair.run_for(100ms, true);
    return pair.mesh.is_paused(2, asked_at, pair.now);
  };
  ASSERT_FALSE(pair.mesh.is_paused(2, asked_at, pair.now));
  EXPECT_FALSE(is_paused_after_an_answer());
  EXPECT_TRUE(is_paused_after_an_answer());
}

TEST(Detector, APlainCallWaitsOnlyForASignedOneThatCarriesData) {
  for (const bool carries_data : {false, true}) {
    SigningPair pair;
    pair.run_for(500ms, carries_data);
    EXPECT_EQ(pair.network.calls_to(2).empty(), carries_data);
  }
}

}  // namespace
}  // namespace relay::test
