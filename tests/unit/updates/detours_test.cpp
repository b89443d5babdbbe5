// The rules by which additions wait for company or go to a helper, on a clock of the test's own.
#include <gmock/gmock.h>

#include <chrono>
#include <cstdint>
#include <utility>
#include <vector>

#include "relay/updates/detail/helper_leases.hpp"
#include "relay/updates/detail/hold_timer.hpp"
#include "relay/updates/detail/hot_owners.hpp"
#include "updates/coding_verdict.hpp"
#include "updates/stream_watch.hpp"

namespace relay::detail {
namespace {

using Signal = HelperLeases::Signal;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

std::vector<std::pair<Rank, Signal>> signals_of(HelperLeases& leases) {
  std::vector<std::pair<Rank, Signal>> signals;
  leases.send([&](Rank target, Signal signal) {
    signals.emplace_back(target, signal);
    return true;
  });
  return signals;
}

TEST(HelperLeases, AHelperStaysOpenUntilReleasedUnlessItHadClosed) {
  HelperLeases helper{3, 0};
  helper.begin_phase();
  helper.hear(1, Signal::ask, /*has_closed=*/false);
  EXPECT_THAT(signals_of(helper), ElementsAre(Pair(1, Signal::accept)));
  helper.release_all();
  EXPECT_TRUE(helper.is_pending());
  helper.hear(1, Signal::release, /*has_closed=*/false);
  EXPECT_FALSE(helper.is_pending());
  for (const Signal signal : {Signal::ask, Signal::release}) {
    helper.hear(2, signal, /*has_closed=*/true);
    EXPECT_FALSE(helper.is_pending());
  }
}

TEST(HelperLeases, AnAnswerAfterTheReleaseMakesNoHelper) {
  HelperLeases client{2, 1};
  client.begin_phase();
  client.ask_all_but(0);
  client.release_all();
  EXPECT_THAT(signals_of(client), ElementsAre(Pair(1, Signal::ask), Pair(1, Signal::release)));
  client.hear(1, Signal::accept, /*has_closed=*/true);
  EXPECT_FALSE(client.is_helper(1));
  EXPECT_FALSE(client.may_ask());
}

TEST(HelperLeases, AnAskFromBeforeThePhaseIsNeverSent) {
  HelperLeases client{2, 1};
  client.begin_phase();
  client.ask_all_but(0);
  client.begin_phase();
  EXPECT_THAT(signals_of(client), IsEmpty());
}

TEST(HoldTimer, SteadyNewsDoNotHoldUpdatesForEver) {
  HoldTimer timer;
  HoldTimer::Clock::time_point now;
  for (; !timer.is_due(now); now += HoldTimer::longest_lull / 2) timer.note_news();
  EXPECT_EQ(now.time_since_epoch(), HoldTimer::longest_hold);
}

TEST(HotOwners, AnOwnerCoolsOffWithTheNextSurvey) {
  HotOwners owners{32, 1};
  for (const bool is_skewed : {true, false}) {
    for (Rank step = 0; step < Rank{HotOwners::survey_samples}; ++step) {
      owners.add({.owner = is_skewed && step % 3 == 0 ? 7 : step % 32, .helper = step % 32});
    }
    for (Rank rank = 0; rank < 32; ++rank) {
      EXPECT_EQ(owners.is_overloaded(rank), is_skewed && rank == 7);
    }
  }
}

TEST(CodingVerdict, GivesUpRunsOnACheapNetworkAndIsWarierAfterAMistake) {
  CodingVerdict verdict;
  const auto pays_after = [&](int lost_ns_a_key) {
    verdict.judge(1000, 1000 * CodingVerdict::Duration{lost_ns_a_key});
    return verdict.pays();
  };
  EXPECT_TRUE(pays_after(300));
  EXPECT_FALSE(pays_after(5));
  for (const int lost : {18, 300, 300, 18, 40, 40}) EXPECT_FALSE(pays_after(lost));
  EXPECT_TRUE(pays_after(40));
  for (const int lost : {5, 5, 5, 18, 5, 5, 5}) EXPECT_TRUE(pays_after(lost));
  EXPECT_FALSE(pays_after(5));
}

TEST(StreamWatch, ALullNeedsTwoTurnsWithoutKeysOrAWait) {
  StreamWatch::Clock::time_point now;
  StreamWatch watch{now, 0, 1};
  const auto has_ended_later = [&](std::uint64_t keys) {
    return watch.has_ended(now += StreamWatch::longest_lull, keys);
  };
  EXPECT_FALSE(has_ended_later(1));
  EXPECT_FALSE(has_ended_later(1));
  EXPECT_FALSE(has_ended_later(2));
  EXPECT_FALSE(has_ended_later(2));
  watch.note_wait_for_room();
  EXPECT_FALSE(has_ended_later(2));
  EXPECT_FALSE(has_ended_later(2));
  EXPECT_TRUE(has_ended_later(2));
}

TEST(StreamWatch, ATrickleIsAStreamOnlyIfItWaitsForRoom) {
  StreamWatch::Clock::time_point now;
  StreamWatch watch{now, 0, 100};
  EXPECT_FALSE(watch.has_ended(now += StreamWatch::interval, 100));
  watch.note_wait_for_room();
  EXPECT_FALSE(watch.has_ended(now += StreamWatch::interval, 101));
  EXPECT_TRUE(watch.has_ended(now += StreamWatch::interval, 200));
}

}  // namespace
}  // namespace relay::detail
