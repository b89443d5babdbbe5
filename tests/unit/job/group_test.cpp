// Job::join() with a group of the caller's own making: threads, and a broadcast through a future.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <future>

#include "relay/relay.hpp"

namespace relay {
namespace {

class ThreadGroup {
 public:
  explicit ThreadGroup(int size) : size_(size) {}

  Group member(Rank rank) {
    const auto broadcast = [this, rank, received = received_](std::span<std::byte> bytes) {
      if (rank == 0) sent_.set_value({bytes.begin(), bytes.end()});
      std::ranges::copy(received.get(), bytes.begin());
    };
    return {rank, size_, broadcast};
  }

 private:
  int size_;
  std::promise<std::vector<std::byte>> sent_;
  std::shared_future<std::vector<std::byte>> received_ = sent_.get_future();
};

/// Each sends its rank in the group to the next. Returns what this one got.
int pass_ranks_round(const Group& group) {
  Job job = Job::join(group, {.interface = "lo"});
  Conveyor<int> conveyor{job};
  conveyor.begin();
  bool has_pushed = false;
  int received = -1;
  while (conveyor.advance(has_pushed) == Status::working) {
    has_pushed = has_pushed || conveyor.push((job.rank() + 1) % job.size(), group.rank);
    while (const auto arrival = conveyor.pull()) received = arrival->item;
  }
  return received;
}

TEST(JoinGroup, KeepsTheGroupsRanks) {
  for (const int size : {1, 3}) {
    ThreadGroup group{size};
    std::vector<std::future<int>> received;
    for (Rank rank = 0; rank < size; ++rank) {
      received.push_back(std::async(std::launch::async, pass_ranks_round, group.member(rank)));
    }
    for (Rank rank = 0; rank < size; ++rank) EXPECT_EQ(received[(rank + 1) % size].get(), rank);
  }
}

TEST(JoinGroup, LeavesNobodyInTheBroadcastIfRankZeroCannotListen) {
  ThreadGroup group{2};
  EXPECT_THROW(Job::join(group.member(0), {.interface = "no-such"}), MisuseError);
  EXPECT_THAT([&] { Job::join(group.member(1)); },
              testing::ThrowsMessage<StartupError>(testing::HasSubstr("rank 0")));
}

TEST(JoinGroup, RefusesARankOutsideTheGroup) {
  EXPECT_THROW(Job::join(ThreadGroup{2}.member(2)), MisuseError);
}

}  // namespace
}  // namespace relay
