// A pause fills no overflow memory, and a circle of handlers still gets all of its cap. Without a
// disk it gets no more.
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using Word = std::uint64_t;

class OverflowStop : public UpdatesScenario {
 protected:
  /// The stops must keep to the cap by themselves.
  OverflowStop() { deny_scratch_files(); }

  static constexpr Word cap_items = 1 << 16;
  static constexpr Word large_call = cap_items * 3 / 4;
  static constexpr Word copies_each = 3;
  static inline const relay::UpdateOptions capped{.conveyor = tiny_buffers,
                                                  .overflow_bytes = cap_items * 16};

  /// Rank 1 feeds rank 2, whose handler sends copies to rank 3, and that passes them on to `last`.
  /// That one is stopped until the handlers are, three times.
  void send_through_pauses_of(Rank last, Word items, Word copies,
                              const relay::UpdateOptions& options) {
    relay::Collectives all{job};
    const pid_t process = all.broadcast(::getpid(), last).value();
    Milestone ready{job};
    const Board board{job, 1};
    Counter& passed_on = board.counters()[0];
    Word received = 0;
    relay::Mailbox<Word> post{updates,
                              [&](Word item, Rank /*from*/) {
                                if (job.rank() == last) return static_cast<void>(++received);
                                if (self == 3) post.send(last, item);
                                for (Word copy = 0; self == 2 && copy < copies; ++copy)
                                  post.send(3, item);
                                ++passed_on;
                              },
                              options};
    for (ready.reach(); !ready.is_reached_by_all();) updates.begin_and_serve();
    std::jthread pauser{[&] {
      for (Word pause = 0; self == 1 && pause < 3; ++pause) {
        while (passed_on < pause * items * copies / 3 && !job.failure())
          std::this_thread::sleep_for(1ms);
        ::kill(process, SIGSTOP);
        for (Word seen = -1; std::exchange(seen, passed_on.load()) != passed_on;) {
          std::this_thread::sleep_for(500ms);
        }
        ::kill(process, SIGCONT);
      }
    }};
    for (Word item = 0; self == 1 && item < items; ++item) post.send(2, item);
    finish();
    // Nobody may exit while it can still get a signal.
    pauser.join();
    EXPECT_EQ(all.barrier(), relay::Status::done);
    EXPECT_EQ(received, job.rank() == last ? items * copies : 0);
  }

  /// Rank 0 polls inside a walk while rank 1 updates that part. It waits for the end of rank 2's
  /// pause, or else for the last of those updates. If they fit, rank 3 waits outside Relay.
  relay::Status poll_in_a_walk(Word adds, bool awaits_the_paused) {
    const Board board{job, 3};
    Counter& has_begun = board.counters()[0];
    Counter& added = board.counters()[1];
    Counter& has_woken = board.counters()[2];
    relay::HashMap<Word, Word> map{updates, capped};
    Word key = 0;
    while (map.owner(key) != 0) ++key;
    map.add(key, 3);
    finish();
    if (self == 2) {
      ++has_begun;
      if (awaits_the_paused) rest_while_it_grows(added);
      ++has_woken;
    }
    map.local().for_each([&](Word /*key*/, Word /*count*/) {
      ++has_begun;
      while ((awaits_the_paused ? has_woken == 0 : added < adds) && !updates.failure())
        updates.begin_and_serve();
    });
    while (self == 3 && adds < cap_items && added < adds && !job.failure())
      std::this_thread::sleep_for(1ms);
    while (self == 1 && has_begun < 2) updates.begin_and_serve();
    for (; self == 1 && added < adds; ++added) map.add(key, 3);
    if (updates.finish() != relay::Status::done) return relay::Status::failed;
    map.local().for_each([&](Word /*key*/, Word count) { EXPECT_EQ(count, 3 * (ranks + adds)); });
    return relay::Status::done;
  }

  /// Ranks 1 and 2 each answer that many of the other's items with two.
  /// The others only poll, so no wait is certain, or else they are outside Relay.
  relay::Status grow_a_circle(Word items, bool do_others_poll = true) {
    Milestone end{job};
    Word sent = 0;
    relay::Mailbox<Word> post{updates,
                              [&](Word item, Rank from) {
                                if (++sent > items) return end.reach();
                                post.send(from, item);
                                post.send(from, item);
                              },
                              capped};
    if (self == 1) post.send(2, 0);
    while (!end.is_reached_by_any() && !job.failure()) {
      do_others_poll || self == 1 || self == 2 ? updates.begin_and_serve()
                                               : std::this_thread::sleep_for(1ms);
    }
    return updates.finish();
  }

  /// Rank 0 sends to rank 2 inside a walk, while rank 1 updates that part.
  void walk_beside_a_pause(const relay::UpdateOptions& options) {
    constexpr Word adds = 4 * cap_items;
    const Board board{job, 2};
    Counter& has_begun = board.counters()[0];
    Counter& added = board.counters()[1];
    relay::HashMap<Word, Word> map{updates, options};
    relay::Array<Word> sums{updates, ranks, tight};
    Word key = 0;
    while (map.owner(key) != 0) ++key;
    map.add(key, 3);
    finish();
    if (self == 2) rest_while_it_grows(added);
    map.local().for_each([&](Word /*key*/, Word /*count*/) {
      ++has_begun;
      for (Word add = 0; add < adds; ++add) sums.add(2, 1);
    });
    while (self == 1 && has_begun == 0) updates.begin_and_serve();
    for (; self == 1 && added < adds; ++added) map.add(key, 3);
    finish();
    map.local().for_each([&](Word /*key*/, Word count) { EXPECT_EQ(count, 3 * (ranks + adds)); });
  }

  /// `split` and `sink` both wait as a precaution. Only that of `split` can be needed.
  void run_two_pipelines(Word split_call, std::size_t later_cap_bytes) {
    constexpr Word burst = large_call;
    constexpr Word copies = copies_each;
    Word splits = 0;
    Word received = 0;
    std::optional<relay::Mailbox<Word>> split;
    std::optional<relay::Mailbox<Word>> sink;
    const auto send = [](relay::Mailbox<Word>& post, Word items) {
      for (Word item = 0; item < items; ++item) post.send(0, item);
    };
    relay::Mailbox<Word> parse{updates, [&](auto, auto) { send(*split, copies); },
                               with_label(1, capped)};
    relay::Mailbox<Word> count{updates, [&](auto, auto) { send(*sink, copies); },
                               with_label(2, capped)};
    const relay::UpdateOptions roomy{.conveyor = tiny_buffers, .overflow_bytes = later_cap_bytes};
    split.emplace(
        updates, [&](auto, auto) { send(count, ++splits == 1000 ? split_call : 0); },
        with_label(3, roomy));
    sink.emplace(
        updates, [&](auto, auto) { ++received; }, with_label(4, roomy));
    relay::Mailbox<Word> start{updates, [&](auto, auto) {
                                 send(parse, burst);
                                 send(count, burst);
                               }};
    start.send(0, 0);
    finish();
    EXPECT_EQ(received, (burst + split_call) * copies);
  }

  /// Stays outside Relay until a count that has begun stands still.
  void rest_while_it_grows(const Counter& count) {
    while (count == 0 && !job.failure()) std::this_thread::sleep_for(1ms);
    for (Word seen = 0; std::exchange(seen, count.load()) != count;)
      std::this_thread::sleep_for(500ms);
  }

  /// For cuts_test.py, whose commands cut and heal the links from rank 1 to rank 2.
  std::jthread cut_while_it_grows(const Counter& count) {
    // NOLINTNEXTLINE(cert-env33-c): the commands are those of the test's own script.
    const auto run = [](const char* name) { EXPECT_EQ(std::system(std::getenv(name)), 0); };
    if (self != 1) return {};
    run("CUT");
    return std::jthread{[this, run, &count] {
      rest_while_it_grows(count);
      std::this_thread::sleep_for(5s);
      run("HEAL");
    }};
  }

  /// Calls send(target) for two targets at random.
  void fan_out(auto send) {
    for (int copy = 0; copy < 2; ++copy) send(static_cast<Rank>(random() % ranks));
  }

  std::mt19937_64 random{self};
};

TEST_F(OverflowStop, APauseOnlyDelaysUnderACap) {
  for (const Rank paused : {4, 0}) send_through_pauses_of(paused, 2 * cap_items, 3, capped);
}

TEST_F(OverflowStop, ACircleMayFillNearlyAllOfItsCap) {
  EXPECT_EQ(grow_a_circle(cap_items * 9 / 10), relay::Status::done);
}

TEST_F(OverflowStop, ACircleThatOutgrowsItsCapFailsAndDoesNotHang) {
  ASSERT_EQ(grow_a_circle(cap_items * 10), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::overflow);
  expect_recovery(ranks);
}

TEST_F(OverflowStop, AHandlerThatSendsToItsOwnProcessWaitsForNoBystander) {
  constexpr Word items = cap_items * 9 / 10;
  Milestone end{job};
  Word handled = 0;
  relay::Mailbox<Word> post{updates,
                            [&](Word item, Rank from) {
                              if (++handled > items) return end.reach();
                              post.send(from, item);
                              post.send(from, item);
                            },
                            capped};
  if (self == 1) post.send(1, 0);
  while (!end.is_reached_by_any() && !job.failure()) {
    self == 1 ? updates.begin_and_serve() : std::this_thread::sleep_for(1ms);
  }
  finish();
  EXPECT_EQ(handled, self == 1 ? 2 * items + 1 : 0);
}

TEST_F(OverflowStop, ACircleWaitsForNoBystander) {
  EXPECT_EQ(grow_a_circle(cap_items * 9 / 10, /*do_others_poll=*/false), relay::Status::done);
}

TEST_F(OverflowStop, ACircleIsFoundFromTheTurnOfAnyContainer) {
  std::deque<relay::Mailbox<Word>> unused;
  while (unused.size() < 40) {
    unused.emplace_back(
        updates, [](Word /*item*/, Rank /*from*/) {}, with_label(unused.size() + 1, capped));
  }
  EXPECT_EQ(grow_a_circle(cap_items * 9 / 10, /*do_others_poll=*/false), relay::Status::done);
}

TEST_F(OverflowStop, APauseTakesBoundedMemoryWithoutACap) {
  using Page = std::array<Word, 128>;
  constexpr Word items = 2000;
  constexpr Word copies = 100;
  const Board board{job, 1};
  Word received = 0;
  std::size_t most_bytes = 0;
  relay::Mailbox<Page> post{updates, [&](const Page& item, Rank /*from*/) {
                              if (self == 2) return static_cast<void>(++received);
                              for (Word copy = 0; copy < copies; ++copy) post.send(2, item);
                              most_bytes = std::max(most_bytes, updates.backlog_bytes());
                              ++board.counters()[0];
                            }};
  if (self == 2) rest_while_it_grows(board.counters()[0]);
  for (Word item = 0; self == 0 && item < items; ++item) post.send(1, {});
  finish();
  EXPECT_LT(most_bytes, 70 << 20);
  EXPECT_EQ(received, self == 2 ? items * copies : 0);
}

TEST_F(OverflowStop, APauseAfterACircleStillLeavesHalfTheCapForOneCall) {
  constexpr Word items = cap_items * 95 / 100;
  constexpr Word copies = cap_items * 4 / 10;
  constexpr Word calls = 10;
  const Board board{job, 2};
  Counter& in_circle = board.counters()[0];
  Counter& large_calls = board.counters()[1];
  Word handled = 0;
  const auto handle = [&](Word is_large, Rank from, auto& post) {
    ++handled;
    if (self == 2) return;
    const Word count = is_large ? copies : handled <= items ? 2 : 0;
    for (Word copy = 0; copy < count; ++copy) post.send(is_large ? 2 : from, 0);
    ++(is_large ? large_calls : in_circle);
  };
  relay::Mailbox<Word> post{updates, [&](Word item, Rank from) { handle(item, from, post); },
                            capped};
  if (self == 1) {
    for (post.send(3, 0); in_circle <= 4 * items && !updates.failure();) updates.begin_and_serve();
    for (Word call = 0; call < calls; ++call) post.send(1, 1);
  }
  while (self == 2 && in_circle <= 4 * items && !updates.failure()) updates.begin_and_serve();
  if (self == 2) rest_while_it_grows(large_calls);
  finish();
  EXPECT_EQ(self == 2 ? handled : calls * copies, calls * copies);
}

TEST_F(OverflowStop, AWalkThatWaitsForAPausedTargetHoldsBackItsSenders) {
  walk_beside_a_pause(capped);
}

TEST_F(OverflowStop, AlsoUnderACapThatIsSmallerThanABatch) {
  walk_beside_a_pause({.overflow_bytes = 1024});
}

TEST_F(OverflowStop, AWalkThatPollsForAPausedProcessHoldsBackItsSenders) {
  EXPECT_EQ(poll_in_a_walk(4 * cap_items, true), relay::Status::done);
}

TEST_F(OverflowStop, AWalkThatPollsForItsSendersGetsAllOfItsCapAndNoMore) {
  EXPECT_EQ(poll_in_a_walk(cap_items * 3 / 5, false), relay::Status::done);
  ASSERT_EQ(poll_in_a_walk(4 * cap_items, false), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::overflow);
  expect_recovery(ranks);
}

TEST_F(OverflowStop, HelpersOfAPausedHotOwnerHoldBackItsSenders) {
  constexpr Word adds = 4'000'000;
  const Board board{job, 1};
  Counter& added = board.counters()[0];
  relay::HashMap<Word, Word> map{updates, tight};
  while (self != 1 && added < (self == 2 ? adds / 4 : adds)) updates.begin_and_serve();
  if (self == 2) {
    rest_while_it_grows(added);
    EXPECT_LT(added, adds);
  }
  for (Word key = 0; self == 1 && added < adds; ++key) {
    if (map.owner(key) != 2) continue;
    map.add(key, 3);
    ++added;
  }
  finish();
  EXPECT_EQ(map.local().size(), self == 2 ? adds : 0);
  EXPECT_TRUE(self != 3 || map.statistics().pulled > 1000) << "it was no helper";
}

TEST_F(OverflowStop, ACutLinkOnlyDelays) {
  constexpr Word items = 4 * cap_items;
  Counter handled = 0;
  relay::Mailbox<Word> post{updates,
                            [&](Word item, Rank /*from*/) {
                              ++handled;
                              if (self == 1) post.send(2, item);
                            },
                            capped};
  finish();
  const std::jthread healer = cut_while_it_grows(handled);
  for (Word item = 0; self == 0 && item < items; ++item) post.send(1, item);
  finish();
  EXPECT_EQ(handled, self == 0 ? 0 : items);
}

TEST_F(OverflowStop, ACutLinkThatIsOnNoTrailOnlyDelays) {
  constexpr Word adds = 4 * cap_items;
  const Counter one = 1;
  bool is_answered = false;
  relay::HashMap<Word, Word> map{updates, capped};
  relay::Mailbox<Word> answers{updates, [&](Word /*item*/, Rank /*from*/) { is_answered = true; }};
  Word key = 0;
  while (map.owner(key) != 2) ++key;
  map.add(key, 3);
  finish();
  const std::jthread healer = cut_while_it_grows(one);
  if (self == 1) answers.send(2, 0);
  map.local().for_each([&](Word /*key*/, Word /*count*/) {
    while (!is_answered && !updates.failure()) updates.begin_and_serve();
  });
  for (Word add = 0; self == 0 && add < adds; ++add) map.add(key, 3);
  finish();
  map.local().for_each([&](Word /*key*/, Word count) { EXPECT_EQ(count, 3 * (ranks + adds)); });
}

TEST_F(OverflowStop, CirclesThroughEveryHopAndTwoMailboxesEndInOverflow) {
  std::array<std::optional<relay::Mailbox<Word>>, 2> posts;
  const auto handle = [&](Word node, Rank /*from*/) {
    fan_out([&](Rank target) { posts[random() % 2]->send(target, node); });
  };
  for (Word box = 0; box < 2; ++box) posts[box].emplace(updates, handle, with_label(box, capped));
  posts[0]->send(next_rank(), self + 1);
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::overflow);
  expect_recovery(ranks);
}

TEST_F(OverflowStop, APipelineIsNoCircleInAnyOrderOfItsMailboxes) {
  constexpr Word items = 8 * cap_items;
  std::array<std::size_t, 3> order{0, 1, 2};
  do {
    Word received = 0;
    std::array<std::optional<relay::Mailbox<Word>>, 3> stages;
    for (const std::size_t stage : order) {
      const auto pass_on = [&, stage](Word item, Rank /*from*/) {
        if (stage == 2) return static_cast<void>(++received);
        stages[stage + 1]->send(static_cast<Rank>(stage == 1 ? 1 : item / 7 % ranks), item);
      };
      relay::UpdateOptions options = capped;
      options.conveyor.label = stage;
      stages[stage].emplace(updates, pass_on, options);
    }
    for (Word item = 0; item < items; ++item)
      stages[0]->send(static_cast<Rank>(item % ranks), item);
    finish();
    EXPECT_EQ(received, self == 1 ? items * ranks : 0);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(OverflowStop, LargeCallsOfSeveralHandlersTakeTurnsAtAnEarlierMailbox) {
  constexpr Word calls = 10;
  const std::vector<std::byte> bytes(*capped.overflow_bytes * 2 / 3);
  Word received = 0;
  relay::ByteMailbox sink{updates,
                          bytes.size(),
                          [&](std::span<const std::byte> /*item*/, Rank /*from*/) { ++received; },
                          {.overflow_bytes = capped.overflow_bytes}};
  std::deque<relay::Mailbox<Word>> asks;
  for (Word label = 0; label < 5; ++label) {
    asks.emplace_back(
        updates, [&](Word /*item*/, Rank /*from*/) { sink.send(2, bytes); },
        relay::UpdateOptions{.conveyor = {.label = label}});
  }
  for (Word call = 0; self == 0 && call < calls; ++call) {
    for (auto& ask : asks) ask.send(1, call);
  }
  finish();
  EXPECT_EQ(received, self == 2 ? calls * asks.size() : 0);
}

TEST_F(OverflowStop, APipelineIsNoCircleWithLargeCallsEither) {
  constexpr Word burst = cap_items / 3;
  constexpr Word copies = 8;
  // Each stage is in every process, or the middle one in only one, or the others both are.
  for (const auto& [workers, sinks] : {std::pair{ranks, ranks}, {1, ranks}, {ranks, 1}}) {
    const auto pick = [](Word item, Word among) { return static_cast<Rank>(item / 7 % among); };
    Word received = 0;
    std::optional<relay::Mailbox<Word>> sink;
    relay::Mailbox<Word> work{updates,
                              [&, among = sinks](Word item, Rank /*from*/) {
                                for (Word copy = 0; copy < copies; ++copy)
                                  sink->send(job.size() - 1 - pick(item + copy, among), item);
                              },
                              with_label(1, capped)};
    sink.emplace(
        updates, [&](Word /*item*/, Rank /*from*/) { ++received; }, with_label(2, capped));
    relay::Mailbox<Word> start{updates,
                               [&, among = workers](Word /*call*/, Rank /*from*/) {
                                 for (Word item = 0; item < burst; ++item)
                                   work.send(pick(item, among), item);
                               },
                               with_label(3, capped)};
    for (int phase = 0; phase < 2; ++phase) {
      for (Word call = 0; call < 2; ++call) start.send(job.rank(), call);
      finish();
    }
    EXPECT_EQ(relay::Collectives{job}.all_reduce(received), 4 * ranks * burst * copies);
  }
}

TEST_F(OverflowStop, LargeCallsStillTakeTurnsIfTwoPrecautionsMakeACircle) {
  // The later stages hold all that comes, but only beyond their first mark.
  run_two_pipelines(/*split_call=*/large_call, large_call * copies_each * 18);
}

TEST_F(OverflowStop, BothPrecautionsAreLiftedWhenACapIsNearlyFull) {
  run_two_pipelines(/*split_call=*/1, *capped.overflow_bytes);
}

TEST_F(OverflowStop, AStageThatOnlyLeadsIntoACircleKeepsHalfItsCapFree) {
  // Large enough for the search to pass the mark that it has without a cap.
  using Step = std::array<Word, 64>;
  constexpr Word depth = 6;
  constexpr Word burst = cap_items * 2 / 5;
  constexpr Word calls = 16;
  Word leaves = 0;
  std::optional<relay::Mailbox<Word>> parse;
  std::optional<relay::Mailbox<Step>> search;
  const auto any_rank = [&] { return static_cast<Rank>(random() % ranks); };
  relay::Mailbox<Word> read{updates, [&](Word call, Rank /*from*/) {
                              for (Word item = 0; item < burst; ++item)
                                parse->send(any_rank(), item + call == 0 ? depth : 0);
                            }};
  parse.emplace(
      updates, [&](Word left, Rank /*from*/) { search->send(any_rank(), {left}); },
      with_label(1, capped));
  search.emplace(updates, [&](const Step& step, Rank /*from*/) {
    if (step[0] == 0) return static_cast<void>(++leaves);
    for (int child = 0; child < 8; ++child) search->send(any_rank(), {step[0] - 1});
  });
  for (Word call = 0; call < calls; ++call) read.send(job.rank(), call);
  finish();
  EXPECT_EQ(relay::Collectives{job}.all_reduce(leaves),
            ranks * (calls * burst - 1 + (Word{1} << 3 * depth)));
}

// On shared cores, a hop may wait some milliseconds for a burst before it passes anything on.
TEST_F(OverflowStop, AHopThatTakesItsTimeIsNoCircle) {
  constexpr Word burst = cap_items * 2 / 5;
  constexpr Word calls = 400;
  const relay::UpdateOptions options{.conveyor = {.buffers = {.ring_bytes = 2048,
                                                              .block_bytes = 512,
                                                              .frame_bytes = 1024,
                                                              .socket_bytes = 16384},
                                                  .label = 1},
                                     .overflow_bytes = capped.overflow_bytes};
  Word received = 0;
  std::optional<relay::Mailbox<Word>> sink;
  relay::Mailbox<Word> start{updates, [&](Word /*call*/, Rank /*from*/) {
                               for (Word item = 0; item < burst; ++item)
                                 sink->send(static_cast<Rank>(random() % ranks), random());
                             }};
  sink.emplace(
      updates, [&](Word /*item*/, Rank /*from*/) { ++received; }, options);
  for (Word call = 0; self == 0 && call < calls; ++call) start.send(0, call);
  finish();
  EXPECT_EQ(relay::Collectives{job}.all_reduce(received), calls * burst);
}

TEST_F(OverflowStop, AQueueForAHallIsNoCircle) {
  constexpr Word items = 200'000;
  const std::vector<std::byte> bytes(20'000);
  Word received = 0;
  std::optional<relay::ByteMailbox> sink;
  relay::Mailbox<Word> post{updates, [&](Word size, Rank /*from*/) {
                              sink->send(job.size() - 2, std::span{bytes}.first(size));
                            }};
  sink.emplace(
      updates, bytes.size(),
      [&](std::span<const std::byte> /*item*/, Rank /*from*/) { ++received; },
      relay::UpdateOptions{.overflow_bytes = 64 << 10, .assembly_bytes = 50'000});
  ASSERT_LT(sink->max_unasked_bytes(), bytes.size());
  for (Word item = 0; item < items; ++item)
    post.send(static_cast<Rank>(random() % ranks), random() % 300 == 0 ? bytes.size() : 10);
  finish();
  EXPECT_EQ(received, self == ranks - 2 ? items * ranks : 0);
}

TEST_F(OverflowStop, CirclesOfItemsThatNeedAHallEndInOverflow) {
  relay::UpdateOptions options = capped;
  options.assembly_bytes = 32 << 10;
  std::vector<std::byte> item(10'000);
  relay::ByteMailbox post{updates, item.size(),
                          [&](std::span<const std::byte> /*item*/, Rank /*from*/) {
                            fan_out([&](Rank target) { post.send(target, item); });
                          },
                          options};
  ASSERT_LT(post.max_unasked_bytes(), item.size());
  post.send(next_rank(), item);
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::overflow);
  expect_recovery(ranks);
}

TEST_F(OverflowStop, ATargetThatWaitsInABarrierForTheHandlerIsPartOfACircle) {
  // The target sets a cap's worth aside.
  constexpr Word items = cap_items * 18 / 10;
  relay::Collectives all{job};
  Word handled = 0;
  relay::Mailbox<Word> post{updates,
                            [&](Word item, Rank /*from*/) {
                              ++handled;
                              if (self == 2) post.send(3, item);
                            },
                            capped};
  for (Word item = 0; self == 1 && item < items; ++item) post.send(2, item);
  while (self == 2 && handled < items && !updates.failure()) updates.begin_and_serve();
  EXPECT_EQ(all.barrier(), relay::Status::done);
  finish();
  EXPECT_EQ(handled, self == 2 || self == 3 ? items : 0);
}

}  // namespace
}  // namespace cluster
