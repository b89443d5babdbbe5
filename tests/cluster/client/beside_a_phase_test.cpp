// A plain conveyor and a phase of updates never wait for each other.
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
  /// Far more than the buffers hold.
  static constexpr Word count = 40'000;

  /// Sends `items` numbers to rank 0, and calls use() for each that arrives.
  void run_epoch(relay::Conveyor<Word>& plain, Word items, auto use) {
    Word sent = 0;
    plain.begin();
    while (still_working(plain, sent == items)) {
      while (sent < items && plain.push(0, sent)) ++sent;
      while (plain.pull()) use();
    }
  }

  void append() {
    lists.append(made % ranks, made / ranks);
    ++made;
  }

  /// Rank 0 has called append() `count` times for each rank.
  void finish_and_check() {
    finish();
    const std::vector<Word>& list = lists.local().values()[0];
    ASSERT_EQ(list.size(), count);
    for (Word place = 0; place < count; ++place) ASSERT_EQ(list[place], place);
    EXPECT_EQ(updates.backlog_bytes(), 0);
  }

  relay::Lists<Word> lists{updates, ranks, tight};
  Word made = 0;
};

TEST_F(BesideAPhase, AnEpochServesIt) {
  relay::Conveyor<Word> plain{job, tiny_buffers};
  updates.progress();
  while (self == 0 && made < count * ranks) append();
  run_epoch(plain, 1, [] {});
  finish_and_check();
}

TEST_F(BesideAPhase, AConstructorServesIt) {
  updates.progress();
  while (self == 0 && made < count * ranks) append();
  relay::Conveyor<Word> plain{job, tiny_buffers};
  run_epoch(plain, 1, [] {});
  finish_and_check();
}

TEST_F(BesideAPhase, ArrivalsMayUpdateProcessesThatHaveNotBegunIt) {
  relay::Conveyor<Word> plain{job, tiny_buffers};
  run_epoch(plain, count, [&] { append(); });
  if (self != 0) {
    EXPECT_THAT(lists.local().values()[0], testing::IsEmpty());
  }
  finish_and_check();
}

TEST_F(BesideAPhase, AnEpochMayFollowUpdatesThatOnlyOneProcessMakes) {
  relay::Conveyor<Word> plain{job, tiny_buffers};
  for (; self == 0 && made < count * ranks; ++made) {
    while (!lists.try_update(made % ranks, made / ranks)) updates.progress();
  }
  run_epoch(plain, 1, [] {});
  finish_and_check();
}

TEST_F(BesideAPhase, WithoutAnEpochASlowTargetIsWaitedFor) {
  const relay::Conveyor<Word> unused{job, tiny_buffers};
  if (self == 1) std::this_thread::sleep_for(std::chrono::milliseconds{1500});
  while (self == 0 && made < count * ranks) append();
  EXPECT_EQ(updates.backlog_bytes(), 0);
  finish_and_check();
}

}  // namespace
}  // namespace cluster
