// Handlers that send more, and the overflow memory that they need, up to its cap.
#include <gmock/gmock.h>

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <thread>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using relay::Status;
using testing::HasSubstr;
using Handlers = UpdatesScenario;
using Word = std::uint64_t;

TEST_F(Handlers, NobodyIsDoneBeforeEveryWalkHasEnded) {
  constexpr Word walks = 500;
  constexpr Word steps = 30;
  const Board board{job, 1};
  Counter& visits_by_all = board.counters()[0];
  Targets targets{job, /*hot_share=*/0.3};
  relay::Array<Word> visits{updates, ranks, tight};
  relay::Mailbox<Word> walk{updates,
                            [&](Word steps_left, Rank /*from*/) {
                              ++visits_by_all;
                              visits.add(steps_left % ranks, 1);
                              targets.pop();
                              if (steps_left > 1) walk.send(targets.front(), steps_left - 1);
                            },
                            tight};
  for (Word start = 0; start < walks; ++start) walk.send(next_rank(), steps);
  finish();

  EXPECT_EQ(visits_by_all, ranks * walks * steps);
  Word own_steps = 0;
  for (Word step = 1; step <= steps; ++step) own_steps += step % ranks == self;
  EXPECT_EQ(visits.local().values()[0], own_steps * walks * ranks);
}

TEST_F(Handlers, OrderHoldsThroughOverflowMemory) {
  struct Numbered {
    Word number;
    Word children;
  };
  std::vector<Word> handled(ranks);
  Word sent = 0;
  relay::Mailbox<Numbered> mailbox{updates,
                                   [&](const Numbered& item, Rank from) {
                                     ASSERT_EQ(item.number, handled[from]++);
                                     for (Word child = 0; child < item.children; ++child) {
                                       mailbox.send(next_rank(), {sent++, item.children / 10});
                                     }
                                   },
                                   tight};
  mailbox.send(next_rank(), {sent++, 300});
  finish();
  EXPECT_EQ(std::ranges::max(handled), 1 + 300 + 300 * 30 + 300 * 30 * 3);
}

TEST_F(Handlers, NoSendOvertakesOverflowMemoryWhenRoomAppears) {
  constexpr Word count = 2000;
  Word handled = 0;
  relay::Mailbox<Word> numbers{
      updates, [&](Word number, Rank /*from*/) { ASSERT_EQ(number, handled++); }, tight};
  const auto send_with_a_rest = [&](Word /*item*/, Rank /*from*/) {
    for (Word number = 0; number < count; ++number) {
      // The target empties the full link meanwhile.
      if (number == count / 2) std::this_thread::sleep_for(200ms);
      numbers.send(1, number);
    }
  };
  relay::Mailbox<Word> trigger{updates, send_with_a_rest, with_label(1)};
  if (self == 0) trigger.send(0, 0);
  finish();
  EXPECT_EQ(handled, self == 1 ? count : 0);
}

TEST_F(Handlers, NoSendOvertakesOneForWhichTheProgramWaits) {
  std::vector<Word> made(ranks);
  std::vector<Word> handled(ranks);
  Word late = 0;
  relay::Mailbox<Word> numbers{
      updates, [&](Word number, Rank from) { late += number != handled[from]++; }, tight};
  const auto send_next = [&](Word target) {
    numbers.send(static_cast<Rank>(target), made[target]++);
  };
  relay::Mailbox<Word> trigger{updates, [&](Word step, Rank /*from*/) { send_next(step % ranks); },
                               with_label(1)};
  for (Word step = 0; step < 20'000; ++step) {
    send_next(step / 500 % ranks);
    if (step % 7 == 0) trigger.send(job.rank(), step / 7);
  }
  finish();
  EXPECT_EQ(late, 0);
}

TEST_F(Handlers, NoItemOfAnySizeOvertakesOrCutsIntoOneForWhichTheProgramWaits) {
  std::vector<Word> made(ranks);
  std::vector<Word> handled(ranks);
  Word wrong = 0;
  const auto item_of = [](Word number) { return labelled_bytes(number * 37 % 300, number); };
  const auto check = [&](std::span<const std::byte> item, Rank from) {
    wrong += !std::ranges::equal(item, item_of(handled[from]++));
  };
  // The larger items have to ask for room.
  relay::ByteMailbox items{
      updates, 300, check, {.conveyor = tiny_buffers, .assembly_bytes = 500 * ranks / 2}};
  const auto send_next = [&](Word target) {
    items.send(static_cast<Rank>(target), item_of(made[target]++));
  };
  relay::Mailbox<Word> trigger{updates, [&](Word step, Rank /*from*/) { send_next(step % ranks); }};
  for (Word step = 0; step < 600; ++step) {
    send_next(step / 50 % ranks);
    if (step % 3 == 0) trigger.send(job.rank(), step / 3);
  }
  finish();
  EXPECT_EQ(wrong, 0);
}

TEST_F(Handlers, FeedingAnEarlierContainerWaitsInsteadOfOverflowing) {
  deny_scratch_files();
  constexpr Word count = 20'000;
  const relay::UpdateOptions room_for_two{.conveyor = tiny_buffers, .overflow_bytes = 48};
  relay::Array<Word> total{updates, 1, room_for_two};
  const auto add_twice = [&](Word amount, Rank /*from*/) {
    total.add(0, amount);
    total.add(0, amount);
  };
  relay::Mailbox<Word> adder{updates, add_twice};
  if (self == 0) std::this_thread::sleep_for(200ms);
  for (Word step = 0; step < count; ++step) adder.send(next_rank(), 1);
  finish();
  for (const Word sum : total.local().values()) EXPECT_EQ(sum, 2 * count * ranks);
}

TEST_F(Handlers, WithoutACapOverflowMemoryGrowsAndKeepsTheOrder) {
  constexpr Word count = 400'000;
  constexpr Word start = ~Word{0};
  Word handled = 0;
  Word late = 0;
  std::size_t grown_bytes = 0;
  relay::Mailbox<std::array<Word, 3>> mailbox{
      updates, [&](const auto& item, Rank /*from*/) {
        if (item[0] != start) {
          late += item[0] != handled++;
          return;
        }
        for (Word number = 0; number < count; ++number)
          mailbox.send(next_rank(), {number, number, number});
        grown_bytes = updates.backlog_bytes();
      }};
  mailbox.send(job.rank(), {start});
  finish();
  EXPECT_EQ(handled, count);
  EXPECT_EQ(late, 0);
  EXPECT_GT(grown_bytes, 0);
  EXPECT_EQ(updates.backlog_bytes(), 0);
}

TEST_F(Handlers, WithoutACapAGatherTakesValuesOfAnySize) {
  using Row = std::array<Word, 9000>;
  struct Ignore {
    void operator()(Row& /*row*/, Word /*argument*/) const {}
  };
  relay::Array<Row, Ignore, Word> rows{updates, ranks};
  rows.local().fill([](Word index) { return Row{index}; });
  relay::Gather gather{updates, rows};
  for (Word number = 0; number < 200; ++number) gather.ask(next_rank());
  finish();
  for (const Row& row : gather.take_answers()) ASSERT_EQ(row[0], next_rank());
}

TEST_F(Handlers, WhenMemoryRunsOutThePhaseFailsEverywhere) {
  relay::ByteMailbox bomb{updates, 10'000, [&](std::span<const std::byte> item, Rank /*from*/) {
                            const std::vector<std::byte> copy{item.begin(), item.end()};
                            // Twice what the limit leaves.
                            for (int count = 0; self == 0 && count < 50'000; ++count)
                              bomb.send(0, copy);
                          }};
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_AS, &before), 0);
  std::size_t pages = 0;
  std::ifstream{"/proc/self/statm"} >> pages;
  const rlimit limit{pages * ::sysconf(_SC_PAGESIZE) + 250'000'000, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &limit), 0);
  bomb.send(job.rank(), labelled_bytes(10'000, 0));
  const Status status = updates.finish();
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &before), 0);

  ASSERT_EQ(status, Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::overflow);
  EXPECT_THAT(updates.failure()->message, HasSubstr("too little memory"));
  expect_recovery(ranks);
}

TEST_F(Handlers, AtTheCapThePhaseFailsEverywhereWithinTheBound) {
  deny_scratch_files();
  const std::size_t heap_before = heap_bytes();
  // Only the last rank multiplies its items, so the others must hear of the overflow from it.
  relay::Mailbox<Word> bomb{updates,
                            [&](Word item, Rank /*from*/) {
                              bomb.send(job.size() - 1, item);
                              bomb.send(job.size() - 1, item);
                            },
                            {.conveyor = tiny_buffers, .overflow_bytes = 300'000}};
  constexpr std::size_t way_to_the_file_bytes = 192 << 10;
  EXPECT_EQ(bomb.memory_bound_bytes(),
            bomb.statistics().memory_bound_bytes + 300'000 + way_to_the_file_bytes);
  EXPECT_EQ(updates.memory_bound_bytes(), bomb.memory_bound_bytes());
  bomb.send(job.size() - 1, 0);

  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::overflow);
  EXPECT_THAT(updates.failure()->message, HasSubstr("300000 bytes of overflow memory"));
  EXPECT_THAT(updates.failure()->lost, testing::IsEmpty());
  EXPECT_LE(heap_bytes(), heap_before + updates.memory_bound_bytes());
  expect_recovery(ranks);
}

TEST_F(Handlers, AnOperationThatSendsFailsThePhase) {
  relay::Array<Word> earlier{updates, 1};
  const auto pass_on = [&](Word& /*value*/, const Word& amount) { earlier.add(0, amount); };
  relay::Array<Word, decltype(pass_on)> later{updates, 1, {}, pass_on};
  if (self == 0) {
    later.update(0, 1);
    EXPECT_THROW((void)updates.finish(), relay::MisuseError);
  }
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure()->message, HasSubstr("an operation may not update"));
  expect_recovery(ranks);
}

TEST_F(Handlers, MailboxesMayAnswerEachOtherAndUseLaterContainers) {
  const Board board{job, 1};
  Counter& handled_by_all = board.counters()[0];
  std::optional<relay::Mailbox<Word>> first;
  std::optional<relay::Mailbox<Word>> second;
  std::optional<relay::ByteMailbox> third;
  std::optional<relay::Array<Word>> count;
  Targets targets{job, /*hot_share=*/0.3};
  Word fan_out = 0;
  Word sends = 0;
  bool uses_first = false;
  const auto send = [&](Word depth) {
    targets.pop();
    const Word way = (++sends + depth) % (uses_first ? 3 : 2);
    if (way == 0) return third->send(targets.front(), std::as_bytes(std::span{&depth, 1}));
    (way == 1 ? second : first)->send(targets.front(), depth);
  };
  const auto handle = [&](Word depth, Rank /*from*/) {
    ++handled_by_all;
    count->add(0, 1);
    for (Word child = 0; depth > 1 && child < fan_out; ++child) send(depth - 1);
  };
  const auto handle_bytes = [&](std::span<const std::byte> item, Rank from) {
    handle(relay::detail::read_word(item.data()), from);
  };
  first.emplace(updates, handle, tight);
  second.emplace(updates, handle, with_label(1, tight));
  third.emplace(updates, sizeof(Word), handle_bytes, tight);
  count.emplace(updates, 1, tight);

  // Lone chains and trees take turns. The first mailbox is idle, then busy, and then gone.
  Word expected = 0;
  for (Word phase = 0; phase < 6; ++phase) {
    if (phase == 4) first.reset();
    uses_first = phase / 2 == 1;
    fan_out = phase % 2 + 1;
    if (self == phase % ranks) send(fan_out == 1 ? 100 : 14);
    expected += fan_out == 1 ? 100 : (1 << 14) - 1;
    finish();
    EXPECT_EQ(handled_by_all, expected);
    for (const Word counted : count->local().values()) EXPECT_EQ(counted, expected);
    finish();
  }
}

TEST_F(Handlers, DestroyingOneOfTwoMailboxesInAPhaseFailsIt) {
  const auto ignore = [](Word /*item*/, Rank /*from*/) {};
  const relay::Mailbox<Word> first{updates, ignore};
  std::optional<relay::Mailbox<Word>> second{std::in_place, updates, ignore, with_label(1)};
  second->send(0, 0);
  if (self == 1) second.reset();
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  expect_recovery(ranks);
}

TEST_F(Handlers, ProgressAfterAFinishThatThrewReportsOnlyThatFailure) {
  relay::Mailbox<Word> thrower{
      updates, [](Word /*item*/, Rank /*from*/) { throw std::range_error{"bad item"}; }};
  // It has closed by then, and gets nothing that would let it open again.
  const relay::Mailbox<Word> idle{updates, [](Word /*item*/, Rank /*from*/) {}, with_label(1)};
  if (self == 0) {
    thrower.send(0, 0);
    EXPECT_THROW((void)updates.finish(), std::range_error);
    EXPECT_NO_THROW(updates.begin_and_serve());
  }
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure()->message, HasSubstr("bad item"));
  expect_recovery(ranks);
}

}  // namespace
}  // namespace cluster
