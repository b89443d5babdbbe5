// Threads may take turns at a plain conveyor. Two at once never leave an epoch done and wrong.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using Numbers = std::vector<std::uint64_t>;

/// Each process sends to itself, so that it knows what has to arrive.
class PlainThreads : public testing::Test {
 protected:
  /// Gives each thread its number and a list of its own, and adds those lists to `all`.
  static void in_two_threads(Numbers& all, const std::function<void(int, Numbers&)>& work) {
    std::atomic<int> ready = 0;
    const auto run = [&](int thread, Numbers& own) {
      for (++ready; ready < 2;) std::this_thread::yield();
      work(thread, own);
    };
    Numbers others;
    std::thread other{run, 1, std::ref(others)};
    run(0, all);
    other.join();
    all.insert(all.end(), others.begin(), others.end());
  }

  void push(std::uint64_t number, Numbers& list) {
    if (conveyor.push(job.rank(), number)) list.push_back(number);
  }

  void pull(Numbers& list) {
    if (const auto arrival = conveyor.pull()) list.push_back(arrival->item);
  }

  /// If the epoch is done, just what was accepted must have been pulled.
  relay::Status end_epoch() {
    while (conveyor.advance(true) == relay::Status::working) {
      while (const auto arrival = conveyor.pull()) pulled.push_back(arrival->item);
    }
    if (conveyor.failure()) return relay::Status::failed;
    std::ranges::sort(accepted);
    std::ranges::sort(pulled);
    EXPECT_EQ(pulled, accepted);
    return relay::Status::done;
  }

  /// Short bursts, since long ones also meet where a buffer is full.
  void race_in_epochs(const std::function<void()>& race) {
    for (int epoch = 0; epoch < 15; ++epoch) {
      accepted = pulled = {};
      conveyor.begin();
      race();
      if (end_epoch() == relay::Status::done) continue;
      EXPECT_EQ(conveyor.failure()->reason, relay::Reason::misuse);
      EXPECT_THAT(conveyor.failure()->message, testing::HasSubstr("two threads at once"));
      job = job.regroup();
      conveyor = relay::Conveyor<std::uint64_t>{job};
    }
  }

  relay::Job job = relay::Job::join();
  relay::Conveyor<std::uint64_t> conveyor{job};
  Numbers accepted;
  Numbers pulled;
};

TEST_F(PlainThreads, PushingAtOnceAreNeverDoneAndWrong) {
  race_in_epochs([&] {
    push(0, accepted);
    in_two_threads(accepted, [&](int thread, Numbers& own) {
      for (int number = 1 + thread; number < 600; number += 2) push(number, own);
    });
  });
}

TEST_F(PlainThreads, PullingAtOnceAreNeverDoneAndWrong) {
  race_in_epochs([&] {
    for (int number = 0; number < 600; ++number) push(number, accepted);
    while (pulled.empty() && !accepted.empty() &&
           conveyor.advance(false) == relay::Status::working) {
      pull(pulled);
    }
    in_two_threads(pulled, [&](int /*thread*/, Numbers& own) {
      for (int left = 250; left > 0; --left) pull(own);
    });
  });
}

TEST_F(PlainThreads, MayTakeTurnsUnderALock) {
  std::mutex mutex;
  std::uint64_t next = 0;
  conveyor.begin();
  // In turns that are too short to win the fast path, and in turns that are long enough.
  for (const int turn : {1, 3000}) {
    in_two_threads(accepted, [&](int /*thread*/, Numbers& own) {
      for (int first = 0; first < 30'000; first += turn) {
        const std::scoped_lock lock{mutex};
        for (int step = 0; step < turn; ++step) {
          push(++next, own);
          pull(pulled);
          if (next % 500 == 0) still_working(conveyor, false);
        }
      }
    });
  }
  EXPECT_EQ(end_epoch(), relay::Status::done);
  EXPECT_FALSE(pulled.empty());
}

}  // namespace
}  // namespace cluster
