// The rules by which additions wait for a bundle or go to a helper, on a clock of the test's own.
#include <gmock/gmock.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "relay/updates/detail/helper_leases.hpp"
#include "relay/updates/detail/hold_timer.hpp"
#include "relay/updates/detail/hot_owners.hpp"
#include "relay/updates/detail/key_bins.hpp"
#include "relay/updates/key.hpp"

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

class KeyBinsTest : public testing::Test {
 protected:
  void start() {
    while (!bins.needs_turn()) bins.note_single();
    EXPECT_THAT(take_turn_after_an_interval(), IsEmpty());
    ASSERT_TRUE(bins.is_collecting());
  }

  /// Returns the keys that leave alone.
  std::vector<std::uint64_t> take_turn_after_an_interval(
      KeyBins::Stream stream = KeyBins::Stream::free) {
    std::vector<std::uint64_t> keys;
    now += KeyBins::check_interval;
    bins.take_turn(stream, now, [&](Rank /*owner*/, std::uint64_t key) {
      keys.push_back(key);
      return true;
    });
    return keys;
  }

  KeyBins bins{fresh_map(64), 5};
  KeyBins::Clock::time_point now;
};

TEST_F(KeyBinsTest, ALoneKeyLeavesBesideAStreamAndTheRestAfterIt) {
  start();
  ASSERT_TRUE(bins.try_add(hash_key(std::uint64_t{1})));
  const std::uint64_t streamed = hash_key(std::uint64_t{2});
  for (std::uint64_t step = 0; step <= 2 * bins.count() * KeyBundle::keys; ++step) {
    if (!bins.try_add(streamed)) bins.add_last(streamed);
  }
  EXPECT_THAT(take_turn_after_an_interval(), ElementsAre(1));
  EXPECT_THAT(take_turn_after_an_interval(KeyBins::Stream::waits_for_room), IsEmpty());
  EXPECT_THAT(take_turn_after_an_interval(), ElementsAre(2));
  EXPECT_FALSE(bins.may_hold_keys());
}

TEST_F(KeyBinsTest, ABinWithSeveralOwnersTakesNoKey) {
  std::vector<PartitionMap::Member> survivors;
  for (Rank rank = 100; rank < 1000; ++rank) survivors.push_back({.previous_rank = rank});
  const auto map = std::make_shared<const PartitionMap>(fresh_map(1000)->rebalanced(survivors));
  bins.begin_phase(map);
  start();
  int refused = 0;
  for (std::uint64_t key = 0; key < 10'000; ++key) {
    const std::uint64_t hash = hash_key(key);
    const bool is_taken = bins.try_add(hash);
    ASSERT_EQ(bins.has_one_owner(hash), is_taken);
    refused += is_taken ? 0 : 1;
  }
  EXPECT_NEAR(refused, 1000, 200);
  int sent = 0;
  bins.take_turn(KeyBins::Stream::has_ended, now, [&](Rank owner, std::uint64_t key) {
    sent += owner == map->owner_of(hash_key(key)) ? 1 : 0;
    return true;
  });
  EXPECT_EQ(sent + refused, 10'000);
}

}  // namespace
}  // namespace relay::detail
