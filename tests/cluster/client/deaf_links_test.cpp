// Scenarios about links that go deaf, or might be taken for it. The scripts make the faults.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <set>
#include <thread>

#include "loop.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

/// Sends a few packets' worth that can't be packed to each process, or only to rank 0.
relay::Status exchange(const relay::Job& job, relay::Conveyor<std::uint64_t>& conveyor,
                       bool is_gather, std::uint64_t items = 6000) {
  conveyor.begin();
  relay::Status status = relay::Status::working;
  for (std::uint64_t next = 0;
       (status = conveyor.advance(next == items)) == relay::Status::working;) {
    const auto target = [&] { return is_gather ? 0 : static_cast<relay::Rank>(next % job.size()); };
    while (next < items && conveyor.push(target(), next * 0x9e3779b97f4a7c15)) ++next;
    while (conveyor.pull()) continue;
  }
  if (status == relay::Status::failed) {
    std::cout << "failed: " << to_string(conveyor.failure()->reason) << ", "
              << conveyor.failure()->lost.size() << " named" << std::endl;
  }
  return status;
}

relay::Status exchange(const relay::Job& job, bool is_gather) {
  relay::Conveyor<std::uint64_t> conveyor{job};
  return exchange(job, conveyor, is_gather);
}

/// Until an epoch is done without some process.
void recover_without_someone(bool is_gather) {
  relay::Job job = relay::Job::join();
  const int first_size = job.size();
  const auto phase = [&](relay::Job& current) {
    while (exchange(current, is_gather) == relay::Status::done) {
      if (current.size() < first_size) return relay::Status::done;
    }
    return relay::Status::failed;
  };
  if (!job.run_with_recovery(phase, {.max_regroups = 5})) std::cout << "went on" << std::endl;
}

TEST(DeafLinks, AllToAll) {
  recover_without_someone(/*is_gather=*/false);
}

TEST(DeafLinks, Gather) {
  recover_without_someone(/*is_gather=*/true);
}

/// The last host's port on the fabric goes down between two conveyors.
void lose_the_port(bool comes_back) {
  relay::Job job = relay::Job::join();
  ASSERT_EQ(exchange(job, /*is_gather=*/false), relay::Status::done);
  std::jthread mender;
  if (job.rank() == job.size() - 1) {
    ASSERT_EQ(std::system("ip link set last down"), 0);
  }
  const auto phase = [&](relay::Job& current) {
    relay::Conveyor<std::uint64_t> conveyor{current};
    if (comes_back && current.rank() == current.size() - 1) {
      mender = std::jthread{[] { EXPECT_EQ(std::system("sleep 1 && ip link set last up"), 0); }};
    }
    return exchange(current, conveyor, /*is_gather=*/false);
  };
  if (!job.run_with_recovery(phase, {.max_regroups = 5})) std::cout << "went on" << std::endl;
}

TEST(DeafLinks, PortFlaps) {
  lose_the_port(/*comes_back=*/true);
}

TEST(DeafLinks, PortStaysDown) {
  lose_the_port(/*comes_back=*/false);
}

// For two hosts, with a pause limit that is shorter than the cut. The cut holds up the verdict.
TEST(DeafLinks, AbortDuringACut) {
  relay::Job job = relay::Job::join();
  std::jthread mender;
  const auto phase = [&](relay::Job& current) {
    relay::Conveyor<std::uint64_t> conveyor{current};
    relay::Status status = exchange(current, conveyor, /*is_gather=*/false);
    if (current.rank() == 0) {
      EXPECT_EQ(std::system(std::getenv("CUT")), 0);
      mender = std::jthread{[] { EXPECT_EQ(std::system(std::getenv("HEAL")), 0); }};
      current.abort("bad input");
      return relay::Status::failed;
    }
    while (status == relay::Status::done) status = exchange(current, conveyor, /*is_gather=*/false);
    return status;
  };
  const relay::Failure failure = job.run_with_recovery(phase).value();
  EXPECT_EQ(failure.reason, relay::Reason::aborted);
  EXPECT_THAT(failure.lost, testing::IsEmpty());
}

void recover_from_growing_packets(std::uint64_t first_items, std::uint64_t later_items) {
  relay::Job job = relay::Job::join();
  const auto phase = [&](relay::Job& current) {
    if (current.size() == 1) return relay::Status::done;
    relay::Conveyor<std::uint64_t> conveyor{current};
    for (int epoch = 0; exchange(current, conveyor, /*is_gather=*/false,
                                 epoch < 40 ? first_items : later_items) == relay::Status::done;
         ++epoch)
      std::this_thread::sleep_for(std::chrono::milliseconds{50});
    return relay::Status::failed;
  };
  if (!job.run_with_recovery(phase, {.max_regroups = 3})) std::cout << "went on" << std::endl;
}

// For two processes. Each generation begins with packets of about 1,300 bytes.
TEST(DeafLinks, MiddlingPacketsFirst) {
  recover_from_growing_packets(310, 6000);
}

// For two processes. Packets of about 1,100 bytes come first, and then some of 1,300.
TEST(DeafLinks, NoPacketIsFull) {
  recover_from_growing_packets(260, 310);
}

// For two processes, whose network loses every `done`. Rank 0 stops calling, destroys the conveyor,
// and leaves, and each time waits until rank 1 has had `done` all the same.
TEST(DeafLinks, DoneArrivesWithoutItsSender) {
  const relay::Job job = relay::Job::join();
  const auto meet = [&](const char* name) {
    const auto path = std::filesystem::path{std::getenv("MEETING_DIR")} / name;
    if (job.rank() == 1) std::ofstream{path} << '\n';
    while (!std::filesystem::exists(path))
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
  };
  {
    relay::Conveyor<std::uint64_t> conveyor{job};
    ASSERT_EQ(exchange(job, conveyor, /*is_gather=*/false), relay::Status::done);
    meet("kept");
  }
  ASSERT_EQ(exchange(job, /*is_gather=*/false), relay::Status::done);
  meet("destroyed");
  ASSERT_EQ(exchange(job, /*is_gather=*/false), relay::Status::done);
  std::cout << "done" << std::endl;
}

/// That option of each of this process's connections that has keepalive on.
std::set<int> keepalive_times(int option) {
  std::set<int> times;
  for (int number = 0; number < 1024; ++number) {
    const auto get = [&](int level, int name) {
      int value = 0;
      socklen_t length = sizeof value;
      return ::getsockopt(number, level, name, &value, &length) == 0 ? value : 0;
    };
    if (get(SOL_SOCKET, SO_KEEPALIVE) != 0) times.insert(get(IPPROTO_TCP, option));
  }
  return times;
}

// Linux drops a probe that an acknowledgement has overtaken, and ends in step would do so each
// time.
TEST(DeafLinks, TheTwoEndsOfAnIdleLinkDoNotProbeInStep) {
  const relay::Job job = relay::Job::join();
  relay::Conveyor<int> conveyor{job};
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    const std::set<int> own = keepalive_times(option);
    ASSERT_EQ(own.size(), 1);
    conveyor.begin();
    std::vector<int> others;
    for (bool is_sent = false; still_working(conveyor, is_sent);) {
      is_sent = is_sent || conveyor.push(1 - job.rank(), *own.begin());
      if (const auto delivery = conveyor.pull()) others.push_back(delivery->item);
    }
    EXPECT_THAT(others, testing::ElementsAre(testing::Ne(*own.begin())));
  }
}

TEST(DeafLinks, AnIdleLinkAsksSixTimesWithinThePatience) {
  const relay::Job job = relay::Job::join();
  const relay::Conveyor<int> conveyor{job};
  constexpr int patience_s = 62;
  EXPECT_THAT(keepalive_times(TCP_KEEPIDLE), testing::ElementsAre(testing::Le(patience_s / 6)));
  EXPECT_THAT(keepalive_times(TCP_KEEPINTVL), testing::ElementsAre(testing::Le(patience_s / 6)));
  ASSERT_EQ(exchange(job, /*is_gather=*/false), relay::Status::done);
}

// Linux counts them towards the 15 retries after which it ends a link whose data can't leave.
TEST(DeafLinks, FewProbesOfAnIdleLinkFitIntoACut) {
  const relay::Job job = relay::Job::join();
  const relay::Conveyor<int> conveyor{job};
  constexpr int timeout_s = 30;
  EXPECT_THAT(keepalive_times(TCP_KEEPINTVL), testing::ElementsAre(testing::Gt(timeout_s / 5)));
  ASSERT_EQ(exchange(job, /*is_gather=*/false), relay::Status::done);
}

}  // namespace
}  // namespace cluster
