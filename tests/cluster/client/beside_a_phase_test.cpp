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

TEST_F(BesideAPhase, AHandlerThatThrowsInAConstructorFailsIt) {
  relay::Mailbox<Word> thrower{
      updates, [](Word /*item*/, Rank /*from*/) { throw std::range_error{"bad item"}; }};
  if (self == ranks - 1) {
    thrower.send(job.rank(), 0);
    EXPECT_THROW(relay::Conveyor<Word>{job}, std::range_error);
  }
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_THAT(updates.failure()->message, testing::HasSubstr("bad item"));
  expect_recovery(ranks);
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

TEST_F(BesideAPhase, AnItemThatStopsWaitingKeepsItsPlace) {
  Word handled = 0;
  Word wrong = 0;
  const auto item_of = [](Word number) { return labelled_bytes(number * 37 % 300, number); };
  const auto check = [&](std::span<const std::byte> item, Rank /*from*/) {
    wrong += !std::ranges::equal(item, item_of(handled++));
  };
  // The larger items have to ask for room.
  relay::ByteMailbox items{
      updates, 300, check, {.conveyor = tiny_buffers, .assembly_bytes = 250 * ranks}};
  const auto send_next = [&] { items.send(1, item_of(made++)); };
  // It runs while the program waits, so its first item comes behind the program's.
  relay::Mailbox<Word> echo{updates, [&](Word left, Rank /*from*/) {
                              send_next();
                              if (left > 1) echo.send(0, left - 1);
                            }};
  relay::Conveyor<Word> plain{job, tiny_buffers};
  if (self == 0) echo.send(0, 100);
  for (int step = 0; self == 0 && step < 400; ++step) send_next();
  run_epoch(plain, 1, [] {});
  finish();
  EXPECT_EQ(handled, self == 1 ? 500 : 0);
  EXPECT_EQ(wrong, 0);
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
