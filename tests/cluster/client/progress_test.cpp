// Epochs keep moving (P7), items do not linger (P8), and waiting costs no CPU.
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>
#include <thread>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

TEST(Progress, SeveralConveyorsRunAtOnce) {
  const relay::Job job = relay::Job::join();
  struct Lane {
    AuditedConveyor conveyor;
    std::uint64_t items;
    int epochs_left;
    std::uint64_t left = items;
  };
  std::array lanes{Lane{AuditedConveyor{job}, 50'000, 2}, Lane{AuditedConveyor{job}, 10, 40},
                   Lane{AuditedConveyor{job, tiny_buffers}, 2000, 5}};
  Targets targets{job};
  for (Lane& lane : lanes) lane.conveyor.begin();
  for (std::size_t running = lanes.size(); running > 0;) {
    for (Lane& lane : lanes) {
      if (lane.epochs_left == 0) continue;
      if (lane.conveyor.working(lane.left == 0)) {
        lane.left -= lane.conveyor.push_some(targets, lane.left);
        lane.conveyor.pull_some();
      } else if (--lane.epochs_left > 0) {
        lane.left = lane.items;
        lane.conveyor.begin();
      } else {
        --running;
      }
    }
  }
}

TEST(Progress, StalledConveyorDoesNotStallAnother) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor stalled{job};
  AuditedConveyor running{job};
  Milestone full{job};
  Targets targets{job};
  stalled.begin();
  stalled.fill_every_buffer(full);

  // The even ranks keep trying the stalled conveyor, and the odd ones neglect it altogether.
  for (int epoch = 0; epoch < 5; ++epoch) {
    std::uint64_t left = 50'000;
    running.begin();
    while (running.working(left == 0)) {
      left -= running.push_some(targets, left);
      running.pull_some();
      if (job.rank() % 2 == 0) {
        ASSERT_TRUE(stalled.working(false));
        stalled.push_some(targets, 1);
      }
    }
  }
  stalled.finish_epoch(targets, 0);
}

TEST(Progress, LoneItemArrivesWithoutAClose) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  Milestone arrived{job};
  // One token is all that ever travels. Its stride grows, so that it takes every kind of route.
  const auto size = static_cast<std::uint32_t>(job.size());
  const std::uint32_t last_move = size * size;
  std::optional<std::uint32_t> next_move;
  if (job.rank() == 0) next_move = 0;
  conveyor.begin();
  while (conveyor.working(arrived.is_reached_by_any())) {
    if (const auto note = conveyor.pull()) next_move = note->payload + 1;
    if (!next_move) continue;
    if (*next_move > last_move) {
      arrived.reach();
    } else if (conveyor.push((job.rank() + *next_move / size) % size, *next_move)) {
      next_move.reset();
    }
  }
  EXPECT_EQ(conveyor.pulled_by_all(), last_move + 1);
}

/// Of all this process's threads, in user space and in the kernel.
std::chrono::milliseconds cpu_time() {
  constexpr int fields_between_name_and_times = 11;
  std::ifstream stat{"/proc/self/stat"};
  std::string skipped;
  std::getline(stat, skipped, ')');
  for (int field = 0; field < fields_between_name_and_times; ++field) stat >> skipped;
  long user_ticks = 0;
  long kernel_ticks = 0;
  stat >> user_ticks >> kernel_ticks;
  if (!stat) throw std::runtime_error("could not read /proc/self/stat");
  return (user_ticks + kernel_ticks) * 1000ms / ::sysconf(_SC_CLK_TCK);
}

/// The last rank computes without calling advance, while the others take turns of their loop.
void expect_sleep_while_one_is_away(const relay::Job& job, Milestone& measured, auto take_turn) {
  constexpr auto window = 2000ms;
  if (job.rank() == job.size() - 1) {
    measured.reach();
    while (!measured.is_reached_by_all()) std::this_thread::sleep_for(10ms);
    return;
  }
  for (const Timer settling{300ms}; !settling.has_run_out();) take_turn();
  const auto before = cpu_time();
  for (const Timer timer{window}; !timer.has_run_out();) take_turn();
  EXPECT_LT((cpu_time() - before).count(), (window / 20).count()) << "ms of CPU";
  measured.reach();
}

TEST(Sleep, WhileOpenAndWhileClosed) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  Targets targets{job};
  for (const bool closed : {false, true}) {
    Milestone measured{job};
    conveyor.begin();
    expect_sleep_while_one_is_away(job, measured, [&] {
      EXPECT_TRUE(conveyor.working(closed));
      conveyor.pull_some();
    });
    conveyor.finish_epoch(targets, 0);
  }
}

TEST(Sleep, WhilePushesAreRefused) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, tiny_buffers};
  Milestone measured{job};
  Targets targets{job};
  conveyor.begin();
  expect_sleep_while_one_is_away(job, measured, [&] {
    EXPECT_TRUE(conveyor.working(false));
    conveyor.push_some(targets, AuditedConveyor::no_limit);
    conveyor.pull_some();
  });
  conveyor.finish_epoch(targets, 0);
}

}  // namespace
}  // namespace cluster
