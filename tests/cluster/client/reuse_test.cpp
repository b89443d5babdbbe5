// Containers that come and go take over each other's conveyors, and nobody can tell.
#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <optional>
#include <thread>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using Word = std::uint64_t;
using Counts = relay::Array<Word>;

class Reuse : public UpdatesScenario {
 protected:
  /// Afterwards arrays with these labels find a spare conveyor.
  void leave_spares(relay::Updates& phases, std::initializer_list<Word> labels) const {
    for (int round = 0; round < 2; ++round) {
      std::deque<Counts> arrays;
      for (const Word label : labels) arrays.emplace_back(phases, ranks, with_label(label));
      ASSERT_EQ(phases.finish(), relay::Status::done);
    }
    ASSERT_EQ(phases.finish(), relay::Status::done);
    ASSERT_GT(phases.memory_bound_bytes(), 0);
  }
};

TEST_F(Reuse, EachContainerIsExactAndCountsOnlyItsOwn) {
  for (Word round = 1; round <= 12; ++round) {
    std::optional<Counts> unused{std::in_place, updates, ranks, with_label(1)};
    if (self == round % ranks) unused.reset();
    Counts counts{updates, ranks, tight};
    relay::Gather gather{updates, counts};
    unused.reset();
    for (Word step = 0; step < 100 * round * ranks; ++step) counts.add(step % ranks, 1);
    finish();
    EXPECT_EQ(counts.statistics().epochs_done, 1);
    EXPECT_EQ(counts.statistics().pushed, 100 * round * ranks);
    EXPECT_EQ(counts.statistics().pulled, 100 * round * ranks);
    gather.ask(next_rank());
    finish();
    EXPECT_THAT(gather.take_answers(), testing::ElementsAre(100 * round * ranks));
  }
}

TEST_F(Reuse, ASpareIsTakenWithoutWaitingOrFreedInTheEnd) {
  Milestone has_sent{job};
  leave_spares(updates, {0});
  while (self != 0 && !has_sent.is_reached_by_any()) std::this_thread::yield();
  {
    Counts counts{updates, ranks};
    EXPECT_EQ(updates.memory_bound_bytes(), counts.memory_bound_bytes());
    counts.add(next_rank(), 7);
    updates.begin_and_serve();
    has_sent.reach();
    finish();
    EXPECT_THAT(counts.local().values(), testing::ElementsAre(7));
  }
  for (int phase = 0; phase < 9; ++phase) finish();
  EXPECT_EQ(updates.memory_bound_bytes(), 0);
  (void)Counts{updates, ranks};
  finish();
  EXPECT_EQ(updates.memory_bound_bytes(), 0);
}

TEST_F(Reuse, OneProcessMayChangeTheOptionsThatAreItsOwn) {
  leave_spares(updates, {0});
  for (const relay::ConveyorOptions& own :
       {relay::ConveyorOptions{.max_nap = std::chrono::microseconds{0}}, {.packing = false}}) {
    {
      Counts counts{updates, ranks, {.conveyor = self == 0 ? own : relay::ConveyorOptions{}}};
      counts.add(next_rank(), 7);
      finish();
      EXPECT_THAT(counts.local().values(), testing::ElementsAre(7));
      EXPECT_FALSE(self == 0 && own.max_nap && counts.statistics().naps > 0);
    }
    finish();
  }
}

// The odd one takes another spare, or makes a new conveyor.
TEST_F(Reuse, DifferentContainersAreMisuseAndApplyNothing) {
  for (const Word odd_label : {1, 2}) {
    for (const Word odd : {Word{0}, ranks - 1}) {
      relay::Updates fresh{job};
      leave_spares(fresh, {0, 1});
      Counts counts{fresh, ranks, with_label(self == odd ? odd_label : 0)};
      if (self != odd) counts.add(odd, 1);
      ASSERT_EQ(fresh.finish(), relay::Status::failed);
      EXPECT_EQ(fresh.failure()->reason, relay::Reason::misuse);
      EXPECT_THAT(fresh.failure()->message, testing::HasSubstr("destroy the same ones"));
      EXPECT_THAT(counts.local().values(), testing::Each(0));
      job = job.regroup();
    }
  }
}

TEST_F(Reuse, ALossBesideASpareFailsTheNextPhase) {
  Milestone is_ready{job};
  leave_spares(updates, {0});
  is_ready.reach();
  if (self == 1) {
    while (!is_ready.is_reached_by_all()) std::this_thread::yield();
    (void)std::raise(SIGKILL);
  }
  Counts counts{updates, ranks};
  counts.add(1, 1);
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_THAT(updates.failure()->lost, testing::ElementsAre(1));
  expect_recovery(ranks - 1);
}

}  // namespace
}  // namespace cluster
