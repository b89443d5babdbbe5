// Tables that are large enough for updates to wait in a log, on real processes.
#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <span>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Word = std::uint64_t;
using LoggedTables = UpdatesScenario;

struct CallHook {
  void operator()(Word& value, const Word& argument) const {
    value = argument;
    (*hook)(argument);
  }

  const std::function<void(Word)>* hook;
};
using HookedMap = relay::HashMap<Word, Word, CallHook>;

constexpr Word many_updates = 600'000;

void update_in_order(HookedMap& map) {
  map.reserve(1'000'000);
  for (Word number = 0; number < many_updates; ++number) map.update(number % 1000, number);
}

TEST_F(LoggedTables, AnOperationKeepsItsOrderAcrossKeysUnlessTheProgramAsks) {
  for (const bool asks : {false, true}) {
    std::vector<Word> seen;
    const std::function<void(Word)> note = [&](Word number) { seen.push_back(number); };
    HookedMap map{updates, {.may_reorder_keys = asks}, {&note}};
    update_in_order(map);
    finish();
    EXPECT_EQ(seen.size(), many_updates);
    EXPECT_EQ(std::ranges::is_sorted(seen), !asks);
    map.local().for_each([](Word key, Word last) { EXPECT_EQ(last, many_updates - 1000 + key); });
  }
}

TEST_F(LoggedTables, AnOperationThatRunsInAReadIsHeldToItsRules) {
  std::function<void(Word)> hook = [](Word /*number*/) {};
  HookedMap map{updates, {.may_reorder_keys = true}, {&hook}};
  update_in_order(map);
  hook = [&](Word /*number*/) {
    EXPECT_TRUE(map.local().contains(0));
    EXPECT_THROW(map.local().erase(0), relay::MisuseError);
    EXPECT_THROW(updates.serve(), relay::MisuseError);
    throw std::range_error{"refused"};
  };
  EXPECT_THROW(static_cast<void>(map.local().size()), std::range_error);
  hook = [](Word /*number*/) {};
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_recovery(ranks);
}

/// In each phase every key gets a few elements from one sender, which count on from the key.
class ListsThroughALoss {
 public:
  static constexpr Word keys = 200'000;
  static constexpr Word phases = 4;

  ListsThroughALoss(const relay::Job& job, Word launched) : job_(job), launched_(launched) {}

  relay::Status run(relay::Checkpoints& checkpoints) {
    relay::State state{checkpoints, updates_};
    if (state.run(phases, [&](Word phase) { append(phase); }) == relay::Status::failed) {
      return relay::Status::failed;
    }
    for (Word key = job_.rank(); key < keys + 10; key += job_.size()) gather_.ask(key);
    if (updates_.finish() == relay::Status::failed) return relay::Status::failed;
    expect_answers();
    expect_part();
    return updates_.finish();
  }

 private:
  static Word each_phase(Word key) { return key >= keys ? 0 : key == 0 ? 20'000 : 1 + key % 3; }

  static bool is_late(Word key) { return key % 16 == 0; }

  static bool is_whole(Word key, std::span<const Word> list) {
    Word next = key;
    return list.size() == phases * each_phase(key) &&
           std::ranges::all_of(list, [&](Word element) { return element == next++; });
  }

  void append(Word phase) {
    const Word pulled = lists_.statistics().pulled;
    for (Word key = job_.rank(); key < keys; key += job_.size()) {
      if (phase == 2 && key > keys / 2 && job_.rank() == 1 && Word(job_.size()) == launched_) {
        static_cast<void>(std::raise(SIGKILL));
      }
      for (Word step = 0; step + (is_late(key) ? 1 : 0) < each_phase(key); ++step) {
        lists_.append(key, key + phase * each_phase(key) + step);
      }
    }
    // Only a process that has not yet called finish() lets appends wait.
    while (lists_.statistics().pulled < pulled + keys / launched_ && !updates_.failure()) {
      updates_.serve();
    }
    // What comes after this read is too little to be merged with the rest.
    static_cast<void>(lists_.local().size());
    for (Word key = job_.rank(); key < keys; key += job_.size()) {
      if (is_late(key)) lists_.append(key, key + (phase + 1) * each_phase(key) - 1);
    }
  }

  void expect_answers() {
    Word key = job_.rank();
    for (const auto& answer : gather_.take_optional_answers()) {
      ASSERT_TRUE(answer ? key < keys && is_whole(key, *answer) : key >= keys) << key;
      key += job_.size();
    }
  }

  void expect_part() const {
    const auto& part = lists_.local();
    std::size_t own = 0;
    for (Word key = 0; key < keys; ++key) {
      const bool is_own = lists_.owner(key) == job_.rank();
      own += is_own ? 1 : 0;
      ASSERT_EQ(part.contains(key), is_own);
      ASSERT_TRUE(is_own ? is_whole(key, part.list(key)) : !part.list(key).is_found()) << key;
    }
    EXPECT_EQ(part.size(), own);
    EXPECT_TRUE(part.is_packed());
    // The first find() unpacks them under the walk.
    part.for_each_list([&](Word key, std::span<const Word> list) {
      ASSERT_TRUE(is_whole(key, *part.find(key)) && is_whole(key, list)) << key;
      --own;
    });
    EXPECT_EQ(own, 0);
    EXPECT_FALSE(part.is_packed());
  }

  const relay::Job& job_;
  Word launched_;
  relay::Updates updates_{job_};
  relay::KeyedLists<Word, Word> lists_{updates_};
  relay::Gather<relay::HashMapPart<Word, std::vector<Word>>> gather_{updates_, lists_};
};

TEST_F(LoggedTables, PackedListsAreGatheredAndOutliveALoss) {
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    const relay::Status status = ListsThroughALoss{now, ranks}.run(checkpoints);
    EXPECT_TRUE(status == relay::Status::failed || now.size() + Word{1} == ranks);
    return status;
  });
  EXPECT_FALSE(failure);
}

}  // namespace
}  // namespace cluster
