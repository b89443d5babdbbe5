// Threads may take turns at a job. Two at once fail the phase, and never leave it done and wrong.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Counts = relay::Array<std::uint64_t>;

constexpr std::uint64_t thread_count = 3;

class Threads : public UpdatesScenario {
 protected:
  /// One update of each kind of container. Each process's own add up to a known sum everywhere.
  struct Containers {
    explicit Containers(relay::Updates& with) : updates(with), ranks(with.job().size()) {}

    void update(int kind, std::uint64_t step) {
      const auto target = static_cast<relay::Rank>(step % ranks);
      switch (kind) {
        case 0:
          return array.add(target, 1);
        case 1:
          return combined.add(target, 1);
        case 2:
          return map.add(keys[target], 1);
        case 3:
          return lists.append(target, 1);
        case 4:
          return mailbox.send(target, 1);
        case 5:
          return bytes.send(target, {});
        case 6:
          return gather.ask(target);
        default:
          while (!array.try_update(target, 1) && !has_failed()) updates.serve();
      }
    }

    /// Unlike failure(), this may be asked while another thread is in a call.
    bool has_failed() const { return updates.job().failure().has_value(); }

    std::uint64_t received() {
      std::uint64_t sum = array.local().values()[0] + combined.local().values()[0] +
                          lists.local().values()[0].size() + letters + gather.take_answers().size();
      map.local().for_each([&](std::uint64_t /*key*/, std::uint64_t count) { sum += count; });
      return sum;
    }

    std::vector<std::uint64_t> a_key_of_each_rank() const {
      std::vector<std::uint64_t> found;
      for (std::uint64_t key = 0; found.size() < ranks; ++key) {
        if (map.owner(key) == static_cast<relay::Rank>(found.size())) found.push_back(key);
      }
      return found;
    }

    static constexpr int kinds = 8;

    relay::Updates& updates;
    std::uint64_t ranks;
    std::uint64_t letters = 0;
    Counts array{updates, ranks};
    relay::Array<std::uint64_t, relay::Combining<relay::Add>> combined{updates, ranks};
    relay::HashMap<std::uint64_t, std::uint64_t> map{updates};
    relay::Lists<int> lists{updates, ranks};
    relay::Mailbox<int> mailbox{updates, [this](int /*item*/, relay::Rank /*from*/) { ++letters; }};
    relay::ByteMailbox bytes{updates, 8,
                             [this](auto /*item*/, relay::Rank /*from*/) { ++letters; }};
    relay::Gather<relay::ArrayPart<std::uint64_t>> gather{updates, array};
    std::vector<std::uint64_t> keys = a_key_of_each_rank();
  };

  /// The calling thread is one of them.
  static void in_threads(const std::function<void()>& work) {
    std::latch start{thread_count};
    const auto run = [&] {
      start.arrive_and_wait();
      work();
    };
    std::vector<std::jthread> others;
    for (std::uint64_t other = 1; other < thread_count; ++other) others.emplace_back(run);
    run();
  }

  static void expect_two_threads(const relay::Updates& failed) {
    const relay::Failure failure = failed.failure().value_or(relay::Failure{});
    EXPECT_EQ(failure.reason, relay::Reason::misuse);
    EXPECT_THAT(failure.message, testing::HasSubstr("two threads at once"));
  }
};

TEST_F(Threads, AtOnceAreNeverDoneAndWrong) {
  const std::uint64_t steps = 30'000 * ranks;
  for (int kind = 0; kind < Containers::kinds; ++kind) {
    SCOPED_TRACE(kind);
    bool has_failed = false;
    {
      relay::Updates racing{job};
      Containers containers{racing};
      racing.begin_and_serve();
      in_threads([&] {
        for (std::uint64_t step = 0; step < steps; ++step) containers.update(kind, step);
      });
      has_failed = racing.finish() == relay::Status::failed;
      if (has_failed) {
        expect_two_threads(racing);
      } else {
        EXPECT_EQ(containers.received(), thread_count * steps);
      }
    }
    if (has_failed) job = job.regroup();
  }
}

TEST_F(Threads, ACallDuringAnotherFailsThePhaseEverywhere) {
  Counts counts{updates, ranks};
  relay::Mailbox<int> mailbox{updates, [&](int /*item*/, relay::Rank /*from*/) {
                                const std::jthread second{[&] {
                                  counts.add(0, 1);
                                  EXPECT_THROW((void)updates.finish(), relay::MisuseError);
                                }};
                              }};
  if (self == 0) mailbox.send(0, 1);
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  expect_two_threads(updates);
  expect_recovery(ranks);
}

TEST_F(Threads, MayTakeTurnsUnderALock) {
  Containers containers{updates};
  std::mutex mutex;
  std::uint64_t expected = 0;
  // In turns that are too short to win the fast path, and in turns that are long enough.
  for (const std::uint64_t turn : {1, 500}) {
    const std::uint64_t steps = 2000 * ranks;
    in_threads([&] {
      for (std::uint64_t first = 0; first < steps; first += turn) {
        const std::scoped_lock lock{mutex};
        for (std::uint64_t step = first; step < first + turn; ++step) {
          for (int kind = 0; kind < Containers::kinds; ++kind) containers.update(kind, step);
        }
      }
    });
    expected += thread_count * steps * Containers::kinds;
  }
  finish();
  EXPECT_EQ(containers.received(), expected);
}

TEST_F(Threads, MayHandAPhaseOnAsTheyExit) {
  Counts counts{updates, ranks};
  const std::uint64_t steps = 5000 * ranks;
  const auto add = [&] {
    for (std::uint64_t step = 0; step < steps; ++step) counts.add(step % ranks, 1);
  };
  for (int round = 0; round < 5; ++round) {
    std::thread{add}.join();
    std::thread{add}.join();
    add();
  }
  std::thread{[&] { EXPECT_EQ(updates.finish(), relay::Status::done); }}.join();
  EXPECT_EQ(counts.local().values()[0], 15 * steps);
}

// This program exports no symbols, so the plugin has thread-local variables of its own.
TEST_F(Threads, APluginIsNoSecondThread) {
  void* const plugin = dlopen(PLUGIN_PATH, RTLD_NOW);
  ASSERT_NE(plugin, nullptr);
  auto* const add_one =
      reinterpret_cast<void (*)(Counts&, std::uint64_t)>(dlsym(plugin, "add_one"));
  ASSERT_NE(add_one, nullptr);

  Counts counts{updates, ranks};
  relay::Mailbox<int> mailbox{updates,
                              [&](int /*item*/, relay::Rank /*from*/) { add_one(counts, self); }};
  const std::uint64_t steps = 20'000 * ranks;
  for (std::uint64_t step = 0; step < steps; ++step) {
    add_one(counts, step % ranks);
    mailbox.send(static_cast<relay::Rank>(step % ranks), 1);
  }
  finish();
  EXPECT_EQ(counts.local().values()[0], 2 * steps);

  relay::Mailbox<char> overlap{updates, [&](char /*item*/, relay::Rank /*from*/) {
                                 const std::jthread second{[&] { add_one(counts, 0); }};
                               }};
  if (self == 0) overlap.send(0, 1);
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  expect_two_threads(updates);
  expect_recovery(ranks);
}

// The gate takes the place of a test of each owner's rank.
TEST_F(Threads, APartOfALargerJobIsRefused) {
  Counts old_array{updates, ranks};
  relay::HashMap<std::uint64_t, std::uint64_t> old_map{updates};
  finish();
  if (self == ranks - 1) return job.leave();
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  relay::Updates fresh{job.regroup()};
  Counts array{fresh, ranks};
  relay::HashMap<std::uint64_t, std::uint64_t> map{fresh};
  EXPECT_THROW(array.local() = old_array.local(), relay::MisuseError);
  EXPECT_THROW(map.local() = old_map.local(), relay::MisuseError);
  EXPECT_THROW(map.local() = std::move(old_map.local()), relay::MisuseError);
  EXPECT_EQ(fresh.finish(), relay::Status::done);
}

}  // namespace
}  // namespace cluster
