// What a process that stands still posts for a roll call, on a clock that the test sets.
#include "conveyor/lookout.hpp"

#include <gtest/gtest.h>

#include "../os/scoped_variable.hpp"
#include "conveyor/station.hpp"

namespace relay {
namespace {

struct LookoutTest : testing::Test {
  LookoutTest() { station.engine().attach(push, pull); }

  /// The process has been making a conveyor since the clock began.
  WaitBoard::Notice notice_after(Duration stillness) {
    while (now < Time{} + stillness)
      lookout.while_connecting(now += 100ms, /*is_containers=*/false);
    return generation->wait_board.read().value();
  }

  const ScopedVariable no_launcher{"RELAY_LAUNCHER", "none"};
  std::shared_ptr<Process> process = std::make_shared<Process>(JobOptions{});
  std::shared_ptr<Generation> generation = process->join();
  detail::PushState push;
  detail::PullState pull;
  Station station{process, generation, 8, {}, nullptr};
  Lookout lookout{*generation};
  Time now{};
};

// The roll call that brings relief needs a second of stillness. A target's allowance grows by
// itself at its first poll after 2 s, which ends the stillness, and the job would crawl on so.
TEST_F(LookoutTest, AWaitStaysTheSameUntilAnAllowanceWouldHaveGrown) {
  const WaitBoard::Notice first = notice_after(200ms);
  const WaitBoard::Notice last = notice_after(2300ms);
  EXPECT_EQ(last.since, first.since);
  EXPECT_EQ(last.until, now);
}

// The tests that no deadlock is found in a right program wait only so long that one would be.
TEST_F(LookoutTest, TheNetworkIsLookedAtSoonAfter) {
  const WaitBoard::Notice notice = notice_after(2700ms);
  EXPECT_EQ(notice.wait.stances.at(0).network_balance, 0);
}

}  // namespace
}  // namespace relay
