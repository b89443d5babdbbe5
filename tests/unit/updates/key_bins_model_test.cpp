// Each key that the bins take leaves once, for its owner, however the conveyors refuse.
#include <gtest/gtest.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <random>
#include <unordered_map>

#include "relay/updates/detail/key_bins.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
using Stream = KeyBins::Stream;

/// Drives the bins as Bundles does, and keeps count of what they owe.
class KeyBinsModel : public testing::Test {
 protected:
  void add(Word key, bool has_room_for_a_bundle = true) {
    const Word hash = hash_key(key);
    if (!bins.is_collecting()) return bins.note_single();
    if (!bins.try_add(hash)) {
      if (bins.has_full_bin()) {
        if (!has_room_for_a_bundle) return;
        for (const Word sent : bins.full_bundle().decode(bins.count())) {
          receive(bins.owner_of_full_bin(), sent);
        }
      }
      bins.add_last(hash);
    }
    ++owed[key];
  }

  void take_turn(Stream stream, const std::function<bool(Rank)>& has_room) {
    bins.take_turn(stream, now, [&](Rank owner, Word key) {
      last_swept = key;
      if (!has_room(owner)) return false;
      receive(owner, key);
      return true;
    });
  }

  void receive(Rank owner, Word key) {
    ASSERT_EQ(owner, map->owner_of(hash_key(key)));
    if (--owed[key] == 0) owed.erase(key);
  }

  void end_phase() {
    while (bins.may_hold_keys()) take_turn(Stream::has_ended, [](Rank) { return true; });
    EXPECT_EQ(owed.size(), 0);
    owed.clear();
    bins.begin_phase(map);
  }

  SharedPartitionMap map = fresh_map(64);
  KeyBins bins{map, 5};
  KeyBins::Clock::time_point now;
  std::unordered_map<Word, std::int64_t> owed;
  Word last_swept = 0;
};

TEST_F(KeyBinsModel, AFullBinWhoseSweepIsRefusedLosesNoKey) {
  const auto never = [](Rank) { return false; };
  while (!bins.needs_turn()) add(1);
  take_turn(Stream::free, never);
  // Enough bundles for a sweep to be due. Then a bin fills that has sent none.
  for (Word step = 0; step <= 2 * bins.count() * KeyBundle::keys; ++step) add(1);
  for (Word step = 0; step < KeyBundle::keys; ++step) add(2);
  take_turn(Stream::free, never);
  add(2);
  end_phase();
}

TEST_F(KeyBinsModel, SkewedKeysLeaveOnceThroughRandomRefusals) {
  for (Word seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random{seed};
    Word slow_owners = 0;
    const auto has_room = [&](Rank owner) {
      return (slow_owners >> owner & 1) == 0 && random() % (16 * seed) != 0;
    };
    for (int step = 0; step < 1'000'000; ++step) {
      if (random() % 100'000 == 0) slow_owners = random() % 2 == 0 ? 0 : random();
      if (random() % 200'000 == 0) now += KeyBins::check_interval;
      const Word distinct_keys = random() % 8 == 0 ? 20'000 : 10;
      // Some fill the very bin at which a sweep stands.
      const Word key = random() % 8 == 0 ? last_swept : random() % distinct_keys;
      add(key, /*has_room_for_a_bundle=*/random() % 4 != 0);
      if (random() % 100 == 0) take_turn(Stream::free, has_room);
    }
    take_turn(Stream::has_ended, has_room);
    end_phase();
  }
}

}  // namespace
}  // namespace relay::detail
