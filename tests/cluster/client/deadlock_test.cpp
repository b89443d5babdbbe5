// No deadlock, although every buffer is full and every process has more to send.
#include <gtest/gtest.h>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

void recover_from_full_buffers(const relay::ConveyorOptions& options, std::uint64_t more_items) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, options};
  Milestone full{job};
  Targets targets{job, /*hot_share=*/0.3};
  conveyor.begin();
  conveyor.fill_every_buffer(full);

  // Pulling only a little in each turn keeps the buffers full.
  while (conveyor.working(more_items == 0)) {
    more_items -= conveyor.push_some(targets, more_items);
    conveyor.pull_some(50);
  }
  EXPECT_GT(conveyor.statistics().refused, 0);
}

TEST(Deadlock, NoneWithEveryTinyBufferFull) {
  recover_from_full_buffers(tiny_buffers, 20'000);
}

TEST(Deadlock, NoneWithEveryDefaultBufferFull) {
  recover_from_full_buffers({}, 200'000);
}

/// Answers each request. One whose reply is refused is put back, so that the requests wait on the
/// replies. Returns how many were answered.
std::uint64_t serve(AuditedConveyor& requests, AuditedConveyor& replies) {
  std::uint64_t answered = 0;
  while (const auto request = requests.pull()) {
    if (!replies.push(request->sender)) {
      requests.unpull(*request);
      break;
    }
    ++answered;
  }
  return answered;
}

TEST(Deadlock, NoneOnARequestAndReplyPair) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor requests{job, tiny_buffers};
  AuditedConveyor replies{job, tiny_buffers};
  Milestone requests_full{job};
  Milestone replies_full{job};
  Targets targets{job, /*hot_share=*/0.3};
  requests.begin();
  replies.begin();
  requests.fill_every_buffer(requests_full);
  replies.fill_every_buffer(replies_full);
  const std::uint64_t unasked_replies = replies.statistics().pushed;

  std::uint64_t left = 20'000;
  std::uint64_t answered = 0;
  for (bool asking = true; replies.working(!asking);) {
    asking = asking && requests.working(left == 0);
    if (asking) {
      left -= requests.push_some(targets, left);
      answered += serve(requests, replies);
    }
    replies.pull_some(50);
  }
  EXPECT_EQ(answered, requests.statistics().pulled);
  EXPECT_EQ(replies.statistics().pushed, unasked_replies + answered);
}

}  // namespace
}  // namespace cluster
