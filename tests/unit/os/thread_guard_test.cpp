#include "relay/base/detail/thread_guard.hpp"

#include <gtest/gtest.h>

#include <future>
#include <utility>

namespace relay::detail {
namespace {

void open(ThreadGuard::Gate& gate) {
  const ThreadGuard::Entry entry{gate.guard()};
  gate.set_open(true);
  ASSERT_TRUE(gate.is_open());
}

bool admits_another_thread(ThreadGuard& guard) {
  const auto enter = [&] { return static_cast<bool>(ThreadGuard::Entry{guard}); };
  return std::async(std::launch::async, enter).get();
}

TEST(ThreadGuard, RefusesAThreadWhileAnotherPassesAGate) {
  ThreadGuard guard;
  ThreadGuard::Gate gate{guard};
  open(gate);
  const ThreadGuard::Gate::Pass pass{gate};
  EXPECT_FALSE(admits_another_thread(guard));
  EXPECT_TRUE(guard.has_refused());
}

TEST(ThreadGuard, AdmitsAThreadWhileTheLastOnePassesAGateOfAnotherJob) {
  ThreadGuard handed_on;
  ThreadGuard kept;
  ThreadGuard::Gate left_open{handed_on};
  ThreadGuard::Gate in_use{kept};
  open(left_open);
  open(in_use);
  const ThreadGuard::Gate::Pass pass{in_use};
  EXPECT_TRUE(admits_another_thread(handed_on));
  EXPECT_FALSE(left_open.is_open());
}

TEST(ThreadGuard, ClosesAGateThatWasMovedToIt) {
  ThreadGuard first;
  ThreadGuard second;
  ThreadGuard::Gate gate{first};
  gate = ThreadGuard::Gate{second};
  open(gate);
  EXPECT_TRUE(admits_another_thread(second));
  EXPECT_FALSE(gate.is_open());
}

}  // namespace
}  // namespace relay::detail
