// When one connection counts as deaf, on a virtual clock and at the default timeout.
#include "link/deafness_watch.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration patience = 62s;

/// A connection that is looked at once a second, and that backs off as Linux does.
struct Watched : testing::Test {
  /// It gets no answer.
  void send() {
    signs.is_waiting = true;
    signs.backlog_bytes = signs.packet_bytes = 1448;
    retry_interval = 400ms;
    next_retry = now + retry_interval;
  }

  void acknowledge() {
    signs = {};
    next_retry = never;
  }

  /// Returns whether it was found deaf in that time, and stops there if so.
  bool is_deaf_within(Duration time, bool is_host_late = false) {
    for (const Time end = now + time; now < end;) {
      now += 1s;
      signs.silence += 1s;
      for (; next_retry <= now; next_retry += retry_interval) {
        signs.unanswered = ++signs.tries;
        retry_interval = std::min<Duration>(2 * retry_interval, 120s);
      }
      if (is_host_late) late_at = now;
      if (!is_agent_paused) agent_ran_at = now;
      if (watch.look(signs, patience, now)) return true;
      if (watch.take_probe(signs, patience, now)) ++probes;
    }
    return false;
  }

  bool is_deaf_in_a_cut_of(Duration time) { return is_deaf_within(time, /*is_host_late=*/true); }

  Time now{1h};
  os::PeerSigns signs;
  Time next_retry = never;
  Duration retry_interval{};
  std::atomic<Time> late_at{};
  bool is_agent_paused = false;
  std::atomic<Time> agent_ran_at{};
  int reports = 0;
  int probes = 0;
  DeafnessWatch watch{late_at, &agent_ran_at, [this] { ++reports; }};
};

TEST_F(Watched, IsDeafAfterThePatienceWhileItsHostAnswers) {
  send();
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  EXPECT_TRUE(is_deaf_within(1s));
}

TEST_F(Watched, TimeInWhichItAskedNothingDoesNotCount) {
  EXPECT_FALSE(is_deaf_within(37s));
  send();
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  EXPECT_TRUE(is_deaf_within(1s));
}

TEST_F(Watched, AnAnswerEndsTheWait) {
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(20s));
  acknowledge();
  EXPECT_FALSE(is_deaf_within(10min));
  send();
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  EXPECT_TRUE(is_deaf_within(1s));
}

TEST_F(Watched, CutsThatEachCoverARetryDoNotAddUp) {
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(16s));
  for (int cut = 0; cut < 20; ++cut) {
    ASSERT_FALSE(is_deaf_within(next_retry - now - 5s)) << cut;
    ASSERT_FALSE(is_deaf_in_a_cut_of(10s)) << cut;
  }
}

TEST_F(Watched, OneThatACutLeftDeafIsFound) {
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(20s));
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  EXPECT_TRUE(is_deaf_within(30s));
}

TEST_F(Watched, AShortCutBetweenItsRetriesDoesNotPutOffTheVerdict) {
  send();
  EXPECT_FALSE(is_deaf_within(40s));
  EXPECT_FALSE(is_deaf_in_a_cut_of(3s));
  EXPECT_FALSE(is_deaf_within(patience - 44s));
  EXPECT_TRUE(is_deaf_within(1s));
}

TEST_F(Watched, FrequentShortCutsDoNotHideIt) {
  send();
  for (int cut = 0; cut < 2; ++cut) {
    EXPECT_FALSE(is_deaf_within(20s));
    EXPECT_FALSE(is_deaf_in_a_cut_of(2s));
  }
  EXPECT_TRUE(is_deaf_within(patience - 44s));
}

TEST_F(Watched, RetriesInACutThatIsNotYetNoticedDoNotCount) {
  send();
  EXPECT_FALSE(is_deaf_within(5s));
  EXPECT_FALSE(is_deaf_in_a_cut_of(11s));
  for (int cut = 0; cut < 20; ++cut) {
    ASSERT_FALSE(is_deaf_within(next_retry - now + 5s)) << cut;
    ASSERT_FALSE(is_deaf_in_a_cut_of(2s)) << cut;
  }
}

TEST_F(Watched, TheQuickRetriesOfOneUnnoticedCutCountOnce) {
  send();
  EXPECT_FALSE(is_deaf_within(11s));
  EXPECT_FALSE(is_deaf_in_a_cut_of(5s));
  for (int cut = 0; cut < 20; ++cut) {
    ASSERT_FALSE(is_deaf_within(next_retry - now - 5s)) << cut;
    ASSERT_FALSE(is_deaf_in_a_cut_of(10s)) << cut;
  }
}

TEST_F(Watched, AnAnswerWipesOutTheRetriesThatFailed) {
  send();
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  acknowledge();
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(2 * patience));
}

TEST_F(Watched, CutsWhileNobodyLookedStillExcuseIt) {
  signs = {.silence = 130s, .unanswered = 8, .is_waiting = true, .tries = 8};
  late_at = now - 10s;
  next_retry = now + 100s;
  retry_interval = 120s;
  EXPECT_FALSE(is_deaf_within(100s));
}

TEST_F(Watched, RetriesFromBeforeThePeerWasLastHeardDoNotCount) {
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(105s));
  EXPECT_FALSE(is_deaf_within(2s));
  // A retry of the peer's own arrives. It acknowledges nothing new, so this end still backs off.
  signs.silence = 0s;
  EXPECT_FALSE(is_deaf_within(next_retry - now));
  EXPECT_TRUE(is_deaf_within(5min));
}

TEST_F(Watched, AHostThatIsAlwaysLateDoesNotHideItForEver) {
  send();
  EXPECT_TRUE(is_deaf_in_a_cut_of(1h));
}

TEST_F(Watched, RetriesThatAPausedAgentCouldNotWatchDoNotCount) {
  is_agent_paused = true;
  send();
  EXPECT_FALSE(is_deaf_within(2 * patience));
  EXPECT_EQ(reports, 0);
  is_agent_paused = false;
  EXPECT_TRUE(is_deaf_within(7min));
}

TEST_F(Watched, ReportsItsSilenceFromHalfWayToTheVerdict) {
  send();
  EXPECT_FALSE(is_deaf_within(patience / 2 - 1s));
  EXPECT_EQ(reports, 0);
  EXPECT_FALSE(is_deaf_within(5s));
  EXPECT_EQ(reports, 5);
  acknowledge();
  EXPECT_FALSE(is_deaf_within(5s));
  EXPECT_EQ(reports, 5);
}

TEST_F(Watched, ReportsNoSilenceThatCutsExplain) {
  send();
  EXPECT_FALSE(is_deaf_in_a_cut_of(2 * patience));
  EXPECT_EQ(reports, 0);
}

TEST_F(Watched, ReportsTheSilenceOfSmallPacketsToo) {
  send();
  signs.backlog_bytes = 100;
  EXPECT_TRUE(is_deaf_within(patience));
  EXPECT_GT(reports, 0);
}

TEST_F(Watched, HurriedRetriesGetAsLongAsSlowingOnes) {
  constexpr Duration short_patience = 6s;
  signs = {.is_waiting = true, .is_resending = true, .first_retry = 200ms};
  while (signs.silence < 1min && !watch.look(signs, short_patience, agent_ran_at = now += 1s)) {
    signs.silence += 1s;
    signs.unanswered = ++signs.tries;
  }
  EXPECT_EQ(signs.silence, 12s);
}

TEST_F(Watched, QuickRetriesAreReportedNoSoonerThanSlowingOnes) {
  constexpr Duration short_patience = 2s;
  send();
  signs.is_resending = true;
  signs.first_retry = 200ms;
  signs.unanswered = signs.tries = 5;
  signs.silence = 500ms;
  watch.look(signs, short_patience, agent_ran_at = now += 1s);
  EXPECT_EQ(reports, 0);
  signs.silence += 1s;
  EXPECT_FALSE(watch.look(signs, short_patience, agent_ran_at = now += 1s));
  EXPECT_EQ(reports, 1);
}

TEST_F(Watched, TheKernelsTicksDoNotMakeAnOldAcknowledgementNew) {
  signs = {.is_waiting = true};
  for (Duration waited{}; waited < patience; waited += 1s) {
    signs.silence = waited < patience / 2 ? waited : waited - 4ms;
    watch.look(signs, patience, agent_ran_at = now += 1s);
    signs.unanswered = ++signs.tries;
  }
  signs.silence = patience;
  EXPECT_TRUE(watch.look(signs, patience, agent_ran_at = now += 1s));
}

TEST_F(Watched, AnIdleOneIsProbedOftenAndIsDeafNoLater) {
  send();
  signs.backlog_bytes = 0;
  EXPECT_FALSE(is_deaf_within(patience - 1s));
  EXPECT_TRUE(is_deaf_within(1s));
  EXPECT_EQ(probes, 25);
}

TEST_F(Watched, NoProbeIsAddedToTheFourThatFitIntoATimeout) {
  signs.is_waiting = true;
  signs.unanswered = signs.tries = 4;
  EXPECT_FALSE(is_deaf_within(30s));
  EXPECT_EQ(probes, 0);
}

TEST_F(Watched, AWaitEndsWithItsAnswerThoughThatSeemsNoNewerThanTheLook) {
  send();
  EXPECT_FALSE(is_deaf_within(1s));
  acknowledge();
  EXPECT_FALSE(is_deaf_within(30s));
  send();
  EXPECT_FALSE(is_deaf_within(patience - 1s));
}

TEST_F(Watched, OnlyAnIdleOneThatWaitsIsProbed) {
  EXPECT_FALSE(is_deaf_within(patience));
  send();
  EXPECT_TRUE(is_deaf_within(patience));
  EXPECT_EQ(probes, 0);
}

TEST_F(Watched, FewProbesFitIntoACut) {
  send();
  signs.backlog_bytes = 0;
  EXPECT_FALSE(is_deaf_within(6s));
  // The agent's steps may be further apart than the looks.
  for (int step = 0; step < 12; ++step) {
    ASSERT_FALSE(is_deaf_in_a_cut_of(1s));
    ASSERT_FALSE(is_deaf_within(1s));
  }
  is_agent_paused = true;
  agent_ran_at = now - 2s;
  EXPECT_FALSE(is_deaf_within(patience));
  EXPECT_EQ(probes, 0);
}

TEST(DeafnessWatch, RepeatsTheLostProbeOfAnIdleSocketUntilItIsAnswered) {
  os::Socket listener = test::listen_on_loopback();
  os::Socket idle = test::connect_to(listener.own_address());
  idle.reset_on_close();
  os::Poller poller;
  DeafnessWatch watch;
  const auto comes_to = [&](auto condition) {
    return test::eventually(poller, [&] {
      watch.examine(idle, /*patience=*/10s);
      return condition(idle.peer_signs());
    });
  };

  test::hear_only(idle.descriptor().number(), test::no_port);
  idle.keep_alive(1s);
  ASSERT_TRUE(comes_to([](const os::PeerSigns& signs) { return signs.unanswered >= 5; }));
  idle.keep_alive(1s, /*retry_interval=*/1h);
  ASSERT_TRUE(comes_to([](const os::PeerSigns& signs) { return signs.unanswered >= 9; }));
  test::hear_only(idle.descriptor().number(), listener.own_address().port());
  EXPECT_TRUE(comes_to([](const os::PeerSigns& signs) { return !signs.is_waiting; }));
}

// Linux ends the connection if a retry comes due after a silence of twice the limit.
TEST(DeafnessWatch, LeavesAMarginForALostRetryToAPeerWithoutRoom) {
  const Duration second_retry = 2 * DeafnessWatch::longest_back_off(patience) + 4s;
  const os::PeerSigns signs{.silence = second_retry - DeafnessWatch::look_interval,
                            .is_waiting = true,
                            .backlog_bytes = 1};
  EXPECT_GT(2 * DeafnessWatch::back_off_limit(signs, patience), second_retry);
}

TEST(DeafnessWatch, KeepsASilentSocketFromBackingOffUntilItIsAnswered) {
  os::Socket listener = test::listen_on_loopback();
  os::Socket sender = test::connect_to(listener.own_address());
  const int number = sender.descriptor().number();
  const auto longest_retry = [&] {
    constexpr int longest_retry_ms = 44;
    int value = 0;
    socklen_t size = sizeof value;
    ::getsockopt(number, IPPROTO_TCP, longest_retry_ms, &value, &size);
    return value * 1ms;
  };
  if (longest_retry() == 0ms) GTEST_SKIP() << "this needs Linux 6.15";
  sender.reset_on_close();
  os::Poller poller;
  DeafnessWatch watch;
  const auto comes_to = [&](Duration limit) {
    return test::eventually(poller, [&] {
      watch.examine(sender, patience);
      return longest_retry() == limit;
    });
  };

  test::hear_only(number, test::no_port);
  sender.send(std::array{std::byte{}});
  ASSERT_TRUE(comes_to(3s));
  test::hear_only(number, listener.own_address().port());
  EXPECT_TRUE(comes_to(patience / 2));
}

// The wait for one that has gone deaf begins only with its next probe.
TEST(DeafnessWatch, KeepsAnIdleConnectionProbingAtItsShorterInterval) {
  const os::Socket listener = test::listen_on_loopback();
  os::Socket idle = test::connect_to(listener.own_address());
  idle.keep_alive(1s, 1h);
  os::Poller poller;
  DeafnessWatch watch;
  int answers = 0;
  Time answered_at = Clock::now();
  EXPECT_TRUE(test::eventually(poller, [&] {
    // Each look starts the kernel's timer anew.
    poller.wait(100ms);
    watch.examine(idle, patience);
    const Time now = Clock::now();
    const Time latest = now - idle.peer_signs().silence;
    if (latest > answered_at + 500ms) ++answers;
    answered_at = std::max(answered_at, latest);
    return answers >= 2;
  }));
}

}  // namespace
}  // namespace relay
