// A process that can only wait uses next to no CPU.
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <thread>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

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

TEST(Sleep, WithNoBoundOnNaps) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, {.max_nap = std::chrono::microseconds::max()}};
  Targets targets{job};
  conveyor.begin();
  const Timer patience{20s};
  while (conveyor.statistics().naps == 0 && !patience.has_run_out()) {
    ASSERT_TRUE(conveyor.working(false));
  }
  EXPECT_GT(conveyor.statistics().naps, 0);
  conveyor.finish_epoch(targets, 0);
}

}  // namespace
}  // namespace cluster
