// The hardest endgame: all have closed, 10 million items still sit at intermediate hops behind a
// target that takes 30% of the traffic, and nobody may be done until the last has been pulled.
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t items_to_hold = 10'000'000;
constexpr int hops = 3;

/// Sized for 4 nodes of 2, where each process has one ring on the way to the hot target.
const relay::ConveyorOptions roomy{.memory_bytes = 512 << 20,
                                   .hops = hops,
                                   .buffers = {.ring_bytes = 32 << 20, .socket_bytes = 256 << 10}};

class Endgame : public testing::Test {
 protected:
  /// Advances, and returns at least how many items have not reached the buffers of their last hop.
  /// One that has was forwarded twice.
  std::int64_t advance_and_count_held(bool closed) {
    if (!conveyor.working(closed)) throw std::runtime_error("P3: done with nothing pulled");
    const std::span<Counter> counts = forwarded.counters();
    counts[job.rank()] = conveyor.statistics().forwarded;
    const auto forwards = std::accumulate(counts.begin(), counts.end(), std::int64_t{0});
    return static_cast<std::int64_t>(conveyor.pushed_by_all()) - forwards / (hops - 1);
  }

  void push_until_jammed() {
    Targets targets{job, /*hot_share=*/0.3};
    Timer standstill{1s};
    while (!jammed.is_reached_by_all()) {
      const bool holds_enough = advance_and_count_held(false) >= items_to_hold;
      if (conveyor.push_some(targets, 10'000) > 0) standstill = Timer{1s};
      if (holds_enough && standstill.has_run_out()) jammed.reach();
    }
  }

  void close_and_wait() {
    for (const Timer timer{1s}; !held.is_reached_by_all();) {
      const std::int64_t items_held = advance_and_count_held(true);
      if (!timer.has_run_out()) continue;
      // Once all are here they start to pull, and this count may already show it.
      if (!held.is_reached_by_all()) {
        ASSERT_GE(items_held, items_to_hold);
      }
      held.reach();
    }
  }

  /// Sits on the last of its items for a while, when nothing else is left in the whole job.
  void drain_as_hot_target() {
    std::optional<Timer> reluctance;
    const std::uint64_t due = conveyor.pushed_to(job.rank());
    std::uint64_t pulled = 0;
    while (conveyor.working(true)) {
      if (pulled < due - 1) {
        pulled += conveyor.pull_some(std::min<std::uint64_t>(due - 1 - pulled, 20'000));
        std::this_thread::sleep_for(1ms);
      } else if (!reluctance && conveyor.pulled_by_all() == conveyor.pushed_by_all() - 1) {
        reluctance.emplace(1s);
      } else if (reluctance && reluctance->has_run_out()) {
        conveyor.pull_some();
      }
    }
  }

  relay::Job job = relay::Job::join();
  Board forwarded{job, static_cast<std::size_t>(job.size())};
  Milestone jammed{job};
  Milestone held{job};
  AuditedConveyor conveyor{job, roomy};
};

TEST_F(Endgame, NobodyIsDoneWhileTenMillionItemsAreHeldAtHops) {
  conveyor.begin();
  push_until_jammed();
  ASSERT_NO_FATAL_FAILURE(close_and_wait());
  if (job.rank() == Targets::hot_rank) {
    drain_as_hot_target();
  } else {
    while (conveyor.working(true)) conveyor.pull_some();
  }
}

TEST(EmptyEpochs, HideNoItemThatFollowsThemWhoeverSendsIt) {
  const relay::Job job = relay::Job::join();
  relay::Conveyor<relay::Rank> conveyor{job};
  for (relay::Rank sender = 0; sender < job.size(); ++sender) {
    const relay::Rank target = (sender + 1) % job.size();
    for (const bool has_item : {false, false, false, true}) {
      conveyor.begin();
      int pulled = 0;
      bool is_closed = !has_item || job.rank() != sender;
      while (conveyor.advance(is_closed) == relay::Status::working) {
        is_closed = is_closed || conveyor.push(target, sender);
        while (conveyor.pull()) ++pulled;
      }
      ASSERT_FALSE(conveyor.failure());
      ASSERT_EQ(pulled, has_item && job.rank() == target ? 1 : 0);
    }
  }
}

}  // namespace
}  // namespace cluster
