// Processes that wait for each other fail with `misuse`, and those that wait for a slow one don't.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <filesystem>
#include <thread>
#include <vector>

#include "board.hpp"
#include "hello_filter.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;

std::vector<int> tcp_sockets(int state = TCP_ESTABLISHED) {
  std::vector<int> sockets;
  for (int number = 0; number < 1024; ++number) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::getsockopt(number, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        info.tcpi_state == state) {
      sockets.push_back(number);
    }
  }
  return sockets;
}

void set_deaf(int socket, bool is_deaf) {
  sock_filter step = BPF_STMT(BPF_RET | BPF_K, is_deaf ? 0 : UINT32_MAX);
  const sock_fprog filter{1, &step};
  EXPECT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
}

class Standstill : public UpdatesScenario {
 protected:
  /// Well over the time in which a deadlock is found, at the timeout that these run with.
  static constexpr auto long_time = 10s;

  void close_epoch() {
    while (plain.advance(true) == relay::Status::working) continue;
  }

  void expect_misuse(const char* part) {
    ASSERT_TRUE(job.failure());
    EXPECT_EQ(job.failure()->reason, relay::Reason::misuse);
    EXPECT_THAT(job.failure()->message, testing::HasSubstr(part));
    expect_recovery(ranks);
  }

  relay::Conveyor<Word> plain{job, tiny_buffers};
};

TEST_F(Standstill, AnExtraConveyorBeforeAFinish) {
  const relay::Array<Word> counts{updates, ranks};
  if (self == 0) (void)relay::Conveyor<Word>{job};
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("waits for rank 0 to finish a phase");
}

TEST_F(Standstill, AFinishInsideAnEpochThatLoopsAwait) {
  const relay::Array<Word> counts{updates, ranks};
  plain.begin();
  while (self != 2 && plain.advance(true) == relay::Status::working)
    std::this_thread::sleep_for(5ms);
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("inside which rank 2 has called finish()");
}

TEST_F(Standstill, ABarrierBeforeAFinishOfOneThatHasHelpers) {
  relay::Collectives all{job};
  relay::HashMap<Word, Word> counts{updates};
  std::vector<Word> hot;
  for (Word key = 0; hot.size() < 100; ++key) {
    if (counts.owner(key) == 0) hot.push_back(key);
  }
  for (Word step = 0; self == 1 && step < 1'000'000; ++step) counts.add(hot[step % hot.size()], 1);
  // The helpers accept, and their conveyors then stay open for rank 1.
  for (const Timer timer{1s}; !timer.has_run_out();) updates.begin_and_serve();
  if (self == 1) (void)all.barrier();
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("waits for rank 1 to finish a phase");
}

TEST_F(Standstill, MoreThanACapForATargetInAConstructor) {
  deny_scratch_files();
  relay::Array<Word> counts{updates, ranks, {.conveyor = tiny_buffers, .overflow_bytes = 4096}};
  for (Word step = 0; self == 0 && step < 200'000; ++step) counts.add(1, 1);
  const relay::Conveyor<Word> second{job};
  EXPECT_LE(updates.backlog_bytes(), 1 << 20);
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("overflow_bytes");
}

TEST_F(Standstill, MoreThanACapForATargetOnAnotherNode) {
  deny_scratch_files();
  relay::Array<Word> counts{updates, ranks, {.conveyor = tiny_buffers, .overflow_bytes = 4096}};
  for (Word step = 0; self == 0 && step < 200'000; ++step) counts.add(ranks - 1, 1);
  const relay::Conveyor<Word> second{job};
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("overflow_bytes");
}

/// Waits that may yet end. They do once the test has read the log, and has made this file.
bool is_released() {
  return std::filesystem::exists(std::getenv("RELEASE"));
}

TEST_F(Standstill, LoggedFinishBesideALoop) {
  const relay::Array<Word> counts{updates, ranks};
  if (self == 0) plain.begin();
  while (self == 0 && !is_released()) ASSERT_TRUE(still_working(plain, true));
  finish();
  if (self != 0) plain.begin();
  close_epoch();
}

TEST_F(Standstill, LoggedContainerBesideAnOpenLoop) {
  plain.begin();
  while (self == 0 && !is_released()) ASSERT_TRUE(still_working(plain, false));
  const relay::Array<Word> counts{updates, ranks};
  close_epoch();
}

TEST_F(Standstill, LoggedEpochsInDifferingOrder) {
  relay::Conveyor<Word> second{job};
  plain.begin();
  second.begin();
  while (!is_released()) ASSERT_TRUE(still_working(self == 0 ? second : plain, true));
  close_epoch();
  while (still_working(second, true)) {
  }
}

TEST_F(Standstill, LoggedCapBesideALoop) {
  deny_scratch_files();
  relay::Array<Word> counts{updates, ranks, {.conveyor = tiny_buffers, .overflow_bytes = 4096}};
  plain.begin();
  for (Word step = 0; self == 0 && step < 200'000; ++step) counts.add(1, 1);
  while (!is_released()) ASSERT_TRUE(still_working(plain, true));
  finish();
  close_epoch();
}

TEST_F(Standstill, AlsoWithItemsThatNobodyReads) {
  deny_scratch_files();
  relay::Array<Word> counts{updates, ranks, {.conveyor = tiny_buffers, .overflow_bytes = 4096}};
  Milestone has_begun{job};
  const auto last = static_cast<relay::Rank>(ranks - 1);
  // So that the link is connected, and has credit.
  for (int epoch = 0; epoch < 3; ++epoch) {
    plain.begin();
    ASSERT_TRUE(plain.push(next_rank(), 1));
    while (still_working(plain, true)) (void)plain.pull();
  }
  plain.begin();
  for (has_begun.reach(); !has_begun.is_reached_by_all();) std::this_thread::yield();
  if (self == 0) {
    ASSERT_TRUE(plain.push(last, 2));
    plain.flush();
    for (Word step = 0; step < 200'000; ++step) counts.add(last, 1);
  }
  const relay::Conveyor<Word> second{job};
  EXPECT_EQ(updates.finish(), relay::Status::failed);
  expect_misuse("overflow_bytes");
}

TEST_F(Standstill, NotWhileOneSpinsUntilAClockRunsOut) {
  const relay::Array<Word> counts{updates, ranks};
  if (self == 1) plain.begin();
  for (const Timer timer{long_time}; self == 1 && !timer.has_run_out();)
    ASSERT_TRUE(still_working(plain, true));
  finish();
  if (self != 1) plain.begin();
  close_epoch();
  EXPECT_FALSE(job.failure());
}

TEST_F(Standstill, NotWhileOneComputesBetweenItsAdvances) {
  plain.begin();
  for (const Timer timer{long_time}; self == 1 && !timer.has_run_out();) {
    ASSERT_TRUE(still_working(plain, true));
    std::this_thread::sleep_for(5ms);
  }
  const relay::Conveyor<Word> second{job};
  close_epoch();
  EXPECT_FALSE(job.failure());
}

TEST_F(Standstill, NotWhileAnotherThreadComputes) {
  std::atomic<bool> is_ready = self != 1;
  const std::jthread worker{[&] {
    for (const Timer timer{long_time}; !is_ready;) is_ready = timer.has_run_out();
  }};
  plain.begin();
  while (!is_ready) ASSERT_TRUE(still_working(plain, true));
  const relay::Conveyor<Word> second{job};
  close_epoch();
  EXPECT_FALSE(job.failure());
}

// But for rank 3, whose item is late, ranks 0 and 1 would wait for each other for ever.
TEST_F(Standstill, NotWhileOneIsAway) {
  const relay::Array<Word> counts{updates, ranks};
  plain.begin();
  if (self == 3) {
    std::this_thread::sleep_for(long_time);
    while (!plain.push(1, 0)) ASSERT_TRUE(still_working(plain, false));
    plain.flush();
  }
  while (self == 1 && !plain.pull()) ASSERT_TRUE(still_working(plain, true));
  finish();
  close_epoch();
  EXPECT_FALSE(job.failure());
}

// Such a mailbox has a second conveyor, whose epoch ends after that of the items.
TEST_F(Standstill, NotWhileACutKeepsAMailboxOfLargeItemsFromEnding) {
  const std::vector<int> older = tcp_sockets();
  Word handled = 0;
  relay::ByteMailbox post{updates, 20'000, [&](auto, auto) { ++handled; }, {.assembly_bytes = 0}};
  std::vector<int> links;
  std::ranges::set_difference(tcp_sockets(), older, std::back_inserter(links));
  links.erase(links.begin(), links.begin() + std::ssize(links) / 2);
  // Only the caller's links are sure to be new, since calls are accepted early.
  if (self != 0) links.clear();
  ASSERT_EQ(links.empty(), self != 0);

  for (const int listener : tcp_sockets(TCP_LISTEN)) drop_hellos(listener);
  for (const int link : links) set_deaf(link, true);
  const std::jthread healer{[&] {
    std::this_thread::sleep_for(long_time);
    for (const int link : links) set_deaf(link, false);
    for (const int listener : tcp_sockets(TCP_LISTEN)) set_deaf(listener, false);
  }};
  post.send(next_rank(), {});
  finish();
  EXPECT_EQ(handled, 1);
}

}  // namespace
}  // namespace cluster
