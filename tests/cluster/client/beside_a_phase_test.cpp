// The epoch of a plain conveyor changes nothing about a phase of updates that is open.
#include <gmock/gmock.h>

#include <chrono>
#include <thread>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Rank;
using Word = std::uint64_t;

class BesideAPhase : public UpdatesScenario {
 protected:
  void close_epoch() {
    while (still_working(plain, true)) continue;
  }

  relay::Conveyor<Word> plain{job, tiny_buffers};
};

TEST_F(BesideAPhase, AnEpochRunsNoHandler) {
  Word handled = 0;
  relay::Mailbox<Word> inbox{updates, [&](Word /*item*/, Rank /*from*/) { ++handled; }};
  inbox.send(job.rank(), 0);
  const Word before = handled;
  for (int epoch = 0; epoch < 20; ++epoch) {
    plain.begin();
    close_epoch();
  }
  EXPECT_EQ(handled, before);
  finish();
  EXPECT_EQ(handled, 1);
}

TEST_F(BesideAPhase, ASlowTargetIsWaitedFor) {
  relay::Lists<Word> lists{updates, ranks, tight};
  plain.begin();
  updates.progress();
  if (self == 1) std::this_thread::sleep_for(std::chrono::milliseconds{1500});
  for (Word item = 0; self == 0 && item < 40'000; ++item) lists.append(1, item);
  EXPECT_EQ(updates.backlog_bytes(), 0);
  finish();
  close_epoch();
}

}  // namespace
}  // namespace cluster
