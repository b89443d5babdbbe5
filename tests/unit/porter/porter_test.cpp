// One hop: refusing, flushing, forwarding and putting back.
#include "porter/porter.hpp"

#include <gtest/gtest.h>

#include "../shared_links.hpp"
#include "../sockets.hpp"
#include "link/tcp_stream.hpp"

namespace relay {
namespace {

constexpr Time start = Time{} + 1h;

/// Three links that lead back to the porter itself. The first two forward onto link 0, and the
/// last onto link 1.
Porter make_funnel() {
  const BufferSizes sizes{.ring_bytes = 64, .block_bytes = 16};
  LinkSet set{.pool = test::make_pool({0, 1, 2}, sizes)};
  for (const Rank rank : {0, 1, 2}) {
    set.links.push_back(test::make_loop({rank, set.pool}, {.block_bytes = sizes.block_bytes}));
  }
  Porter porter{{.peers = {0, 1, 2}, .turns = {{{.link = 0}}, {{.link = 0}}, {{.link = 1}}}},
                std::move(set),
                FlushPolicy{}};
  porter.set_time(start);
  porter.begin(1, sizeof(int));
  return porter;
}

/// Two links that both lead back to the porter itself. Link 0 forwards onto link 1, and back.
Porter make_porter(int crowding = 1, std::size_t ring_bytes = 64) {
  const BufferSizes sizes{.ring_bytes = ring_bytes, .block_bytes = 16};
  LinkSet set{.pool = test::make_pool({0, 1}, sizes)};
  for (const Rank rank : {0, 1}) {
    set.links.push_back(test::make_loop(
        {rank, set.pool}, {.block_bytes = sizes.block_bytes, .sends_in_batches = crowding > 1}));
  }
  Porter porter{{.peers = {0, 1}, .turns = {{{.link = 1}}, {{.link = 0}}}, .senders = {{0}, {1}}},
                std::move(set),
                FlushPolicy::for_processes_per_core(crowding)};
  porter.set_time(start);
  porter.begin(1, sizeof(int));
  return porter;
}

bool push(Porter& porter, std::size_t link, int item) {
  detail::WriteWindow& window = porter.windows()[link];
  if (window.next == window.end && !porter.renew_window(link)) return false;
  detail::write_record(window, &item, sizeof item, 0, porter.record_bytes());
  return true;
}

/// Pushes `next`, `next` + 1 and so on until one is refused, and returns that one.
int fill(Porter& porter, std::size_t link, int next = 0) {
  while (push(porter, link, next)) ++next;
  return next;
}

std::optional<int> pull(Porter& porter, detail::PullState& state) {
  if (state.next == state.end && !porter.next_arrivals(state)) return std::nullopt;
  int item = 0;
  std::memcpy(&item, state.next, sizeof item);
  state.next += state.record_bytes;
  return item;
}

TEST(Porter, AFullLinkRefusesAndLeavesTheOthersOpen) {
  Porter porter = make_porter();
  const int accepted = fill(porter, 0);
  EXPECT_EQ(porter.taken(), static_cast<std::uint64_t>(accepted));
  EXPECT_TRUE(push(porter, 1, 0));
}

TEST(Porter, AnItemThatIsPutBackIsThereAfterEveryFlush) {
  Porter porter = make_porter();
  fill(porter, 0);
  detail::PullState state;
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_EQ(pull(porter, state), 0) << "in turn " << turn;
    state.next -= state.record_bytes;
    porter.release_arrivals(state);
    porter.flush(/*is_more_coming=*/true);
  }
}

TEST(Porter, ALoneItemHasLeftByTheTimeThatFlushAskedFor) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  if (const Time due = porter.flush(/*is_more_coming=*/true); due != never) {
    porter.set_time(due);
    porter.flush(/*is_more_coming=*/true);
  }
  detail::PullState state;
  EXPECT_EQ(pull(porter, state), 7);
}

TEST(Porter, NothingWaitsOnceNoMoreItemsAreComing) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  EXPECT_EQ(porter.flush(/*is_more_coming=*/false), never);
  detail::PullState state;
  EXPECT_EQ(pull(porter, state), 7);
}

TEST(Porter, AnEndlessStreamOnAnotherLinkDoesNotHoldAWindowForEver) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  Link& busy = *porter.links()[1];
  for (Time now = start; now <= start + FlushPolicy{}.longest_wait; now += 100us) {
    porter.set_time(now);
    fill(porter, 1);
    porter.flush(/*is_more_coming=*/true);
    while (!busy.peek().empty()) busy.release(busy.peek().size());
  }
  EXPECT_FALSE(porter.links()[0]->peek().empty());
}

TEST(Porter, HoldsAnItemUntilItHasBeenPulledAndGivenUp) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  EXPECT_TRUE(porter.holds_items());
  porter.flush(/*is_more_coming=*/false);
  detail::PullState state;
  ASSERT_TRUE(pull(porter, state));
  EXPECT_TRUE(porter.holds_items());
  porter.release_arrivals(state);
  EXPECT_FALSE(porter.holds_items());
}

TEST(Porter, AnItemPutBackComesNextAlthoughAnotherLinkHasItems) {
  Porter porter = make_porter();
  fill(porter, 0, 100);
  fill(porter, 1, 200);
  detail::PullState state;
  const std::optional<int> first = pull(porter, state);
  state.next -= state.record_bytes;
  porter.release_arrivals(state);
  EXPECT_EQ(pull(porter, state), first);
}

TEST(Porter, ExpectsMoreFromAFullBufferUntilAPartFilledOneEndsTheStream) {
  Porter first = make_porter();
  Porter second = make_porter();
  for (int item = 0; item < 5; ++item) ASSERT_TRUE(push(first, 0, item));
  first.forward_to(second);
  EXPECT_TRUE(first.expects_more());
  first.flush(/*is_more_coming=*/false);
  first.forward_to(second);
  EXPECT_FALSE(first.expects_more());
}

TEST(Porter, StopsExpectingMoreWhenAStreamEndsOnAFullBuffer) {
  Porter first = make_porter();
  Porter second = make_porter();
  fill(first, 0);
  first.forward_to(second);
  ASSERT_TRUE(first.expects_more());
  first.flush(/*is_more_coming=*/false);
  first.forward_to(second);
  EXPECT_FALSE(first.expects_more());
}

TEST(Porter, StopsExpectingMoreFromASenderThatWasRefusedAndGaveUp) {
  Porter first = make_porter();
  Porter second = make_porter();
  fill(first, 0);
  first.forward_to(second);
  first.flush(/*is_more_coming=*/true);
  ASSERT_TRUE(first.expects_more());
  first.set_time(start + 2s);
  EXPECT_FALSE(first.expects_more());
}

TEST(Porter, OnASharedCoreItemsPileUpUntilThePoolIsNearlyFullOrIsFlushed) {
  for (const bool is_flushed : {false, true}) {
    Porter porter = make_porter(/*crowding=*/2);
    detail::PullState state;
    ASSERT_FALSE(pull(porter, state));
    for (int item = 0; item < 5; ++item) ASSERT_TRUE(push(porter, 0, item));
    EXPECT_FALSE(pull(porter, state));
    if (is_flushed) {
      porter.flush(/*is_more_coming=*/false);
    } else {
      fill(porter, 0);
    }
    EXPECT_EQ(pull(porter, state), 0);
  }
}

TEST(Porter, OnASharedCoreAnItemWaitsForABatchOnlySoLongHoweverLargeThePool) {
  constexpr int crowding = 2;
  const Duration limit = FlushPolicy::for_processes_per_core(crowding).batch_wait;
  Porter porter = make_porter(crowding, /*ring_bytes=*/1 << 20);
  detail::PullState state;
  ASSERT_FALSE(pull(porter, state));
  // A block fills in each turn, and there is never an old window.
  for (int turn = 0; turn <= 20; ++turn) {
    porter.set_time(start + limit * turn / 20);
    for (int item = 0; item < (turn == 0 ? 5 : 4); ++item) ASSERT_TRUE(push(porter, 0, turn));
    porter.flush(/*is_more_coming=*/true);
  }
  EXPECT_EQ(pull(porter, state), 0);
}

/// Two porters on shared cores in the middle of streams into one pool, of which the first has just
/// ended its own.
struct TwoStreams : testing::Test {
  static constexpr BufferSizes sizes{.ring_bytes = 1024, .block_bytes = 16};

  Porter make_writer(Rank rank) {
    LinkSet set;
    set.links.push_back(test::make_loop(
        {rank, pool}, {.block_bytes = sizes.block_bytes, .sends_in_batches = true}));
    Porter porter{{.peers = {rank}}, std::move(set), FlushPolicy::for_processes_per_core(2)};
    porter.set_time(start);
    porter.begin(1, sizeof(int));
    for (int item = 0; item < 5; ++item) EXPECT_TRUE(push(porter, 0, item));
    return porter;
  }

  std::shared_ptr<SharedPool> pool = test::make_pool({0, 1}, sizes);
  Porter first = make_writer(0);
  Porter second = make_writer(1);
  Time due = first.flush(/*is_more_coming=*/false);
};

TEST_F(TwoStreams, OnlyTheLastToEndWakesTheReader) {
  EXPECT_FALSE(pool->take_pressing());
  second.flush(/*is_more_coming=*/false);
  EXPECT_TRUE(pool->take_pressing());
}

TEST_F(TwoStreams, OneThatNeverEndsHoldsTheOtherBackOnlySoLong) {
  ASSERT_LE(due, start + FlushPolicy::for_processes_per_core(2).longest_wait);
  first.set_time(due);
  EXPECT_EQ(first.flush(/*is_more_coming=*/false), never);
  EXPECT_TRUE(pool->take_pressing());
}

TEST_F(TwoStreams, ALoneItemDoesNotWaitForEither) {
  ASSERT_TRUE(push(first, 0, 7));
  first.flush(/*is_more_coming=*/false);
  EXPECT_TRUE(pool->take_pressing());
}

// The caller may not be back for the timer, and the other writer may be paused.
TEST_F(TwoStreams, AFlushOnDemandWaitsForNeitherTheOtherNorATimer) {
  first.flush_now();
  EXPECT_TRUE(pool->take_pressing());
}

/// A reader that has had an epoch without items, and a writer that is another process.
struct IdleReader : testing::Test {
  static constexpr BufferSizes sizes{.ring_bytes = 64, .block_bytes = 16};

  static Porter make_end(const SharedLink::End& self, const SharedLink::End& peer) {
    LinkSet set{.pool = self.pool};
    set.links.push_back(std::make_unique<SharedLink>(
        self, peer, nullptr, SharedLink::Settings{.block_bytes = sizes.block_bytes}));
    Porter porter{{.peers = {peer.rank}, .senders = {{peer.rank}}}, std::move(set), FlushPolicy{}};
    porter.begin(1, sizeof(int));
    return porter;
  }

  void send(int item) {
    ASSERT_TRUE(push(*writer, 0, item));
    writer->flush_now();
  }

  SharedLink::End readers_end{0, test::make_pool({1}, sizes)};
  SharedLink::End writers_end{1, test::make_pool({0}, sizes)};
  Porter reader = make_end(readers_end, writers_end);
  std::optional<Porter> writer = make_end(writers_end, readers_end);
  detail::PullState state;
};

TEST_F(IdleReader, NoticesTheFirstItem) {
  ASSERT_FALSE(reader.has_arrivals());
  send(7);
  EXPECT_EQ(pull(reader, state), 7);
}

TEST_F(IdleReader, FindsAnItemThatWasSentBeforeItBeganTheEpoch) {
  writer->begin(2, sizeof(int));
  send(7);
  ASSERT_EQ(pull(reader, state), std::nullopt);
  reader.begin(2, sizeof(int));
  EXPECT_EQ(pull(reader, state), 7);
}

TEST_F(IdleReader, FindsThatItsWriterLetGoInTheEpochBefore) {
  writer.reset();
  reader.begin(2, sizeof(int));
  ASSERT_FALSE(reader.has_arrivals());
  EXPECT_EQ(reader.find_fault().value_or(FaultyLink{}).fault, LinkFault::closed);
}

TEST_F(IdleReader, LeavesItsQueuesAloneAgainAfterAnEpochWithItems) {
  send(7);
  ASSERT_EQ(pull(reader, state), 7);
  ASSERT_EQ(pull(reader, state), std::nullopt);
  reader.begin(2, sizeof(int));
  EXPECT_FALSE(readers_end.pool->is_stirred());
}

/// Writers 0 and 1 were refused by a pool that 2 and 3 have filled. The reader can't pass on what
/// is from those, as if its target were paused, but takes all from the first two.
struct TwoWaiters : testing::Test {
  static constexpr BufferSizes sizes{.ring_bytes = 64, .block_bytes = 16};

  TwoWaiters() {
    LinkSet set{.pool = pool};
    for (const Rank rank : {0, 1, 2, 3}) {
      set.links.push_back(test::make_loop({rank, pool}, {.block_bytes = sizes.block_bytes}));
    }
    porter.emplace(HopRoutes{.peers = {0, 1, 2, 3}}, std::move(set), FlushPolicy{});
    porter->set_time(start);
    porter->begin(1, sizeof(int));
    for (const std::size_t link : {2, 3, 0, 1}) fill(*porter, link);
    for (const auto& link : porter->links().first(2)) link->release(link->peek().size());
  }

  int waiters() const { return (pool->queue(0).waiting != 0) + (pool->queue(1).waiting != 0); }

  std::shared_ptr<SharedPool> pool = test::make_pool({0, 1, 2, 3}, sizes);
  std::optional<Porter> porter;
};

// The one that was woken may be paused, or have nothing more to send.
TEST_F(TwoWaiters, OneIsWokenAtOnceAndTheOtherSoonEvenIfTheFirstNeverWrites) {
  const Time due = porter->serve();
  EXPECT_EQ(waiters(), 1);
  EXPECT_LE(due, start + FlushPolicy{}.longest_wait);
  porter->set_time(start + FlushPolicy{}.longest_wait);
  EXPECT_EQ(porter->serve(), never);
  EXPECT_EQ(waiters(), 0);
}

// No window is old when it is full, and the pool and the burst are far from used up.
TEST(Porter, AnItemInAFullBlockDoesNotWaitForEverForABurst) {
  os::Socket listener = test::listen_on_loopback();
  os::Poller poller;
  const GatewaySizes sizes{.links = 1, .block_bytes = 16, .pool = 100'000, .burst = 50'000};
  LinkSet set{std::make_unique<Gateway>(Gateway::Settings{.sizes = sizes})};
  set.links.push_back(set.gateway->add_link(
      std::make_unique<TcpStream>(test::connect_to(listener.own_address()), poller), {}));
  Porter porter{{.peers = {1}}, std::move(set), FlushPolicy{}};
  porter.begin(1, sizeof(int));

  for (Time now = start; now <= start + FlushPolicy{}.batch_wait; now += 100us) {
    porter.set_time(now);
    for (int item = 0; item < 5; ++item) ASSERT_TRUE(push(porter, 0, 7));
    porter.flush(/*is_more_coming=*/true);
    porter.serve();
  }
  EXPECT_GT(porter.links().front()->traffic().wire_bytes, 0U);
}

TEST(Porter, ForwardsInOrderAndLosesNothingWhileTheNextHopIsFull) {
  Porter first = make_porter();
  Porter second = make_porter();
  detail::PullState state;
  int pushed = 0;
  for (int expected = 0; expected < 200; ++expected) {
    pushed = fill(first, 0, pushed);
    first.forward_to(second);
    second.flush(/*is_more_coming=*/false);
    std::optional<int> item = pull(second, state);
    // It may come back empty once, to give the caller its turn.
    if (!item) item = pull(second, state);
    ASSERT_EQ(item, expected);
  }
  EXPECT_EQ(first.passed_on(), second.taken());
}

TEST(Porter, AnItemGetsItsTurnAtAFullLinkBesideAStreamToItAndATrickleElsewhere) {
  Porter first = make_funnel();
  Porter second = make_porter();
  const auto take_turn = [&] {
    fill(first, 0);
    ASSERT_TRUE(push(first, 2, 0));
    first.flush(/*is_more_coming=*/false);
    first.forward_to(second);
    second.flush(/*is_more_coming=*/false);
    // There is less room for the next turn than the stream could fill.
    for (const auto& link : second.links()) link->release(link->peek().size());
  };
  for (int turn = 0; turn < 10; ++turn) take_turn();
  ASSERT_TRUE(push(first, 1, 7));
  for (int turn = 0; turn < 3; ++turn) take_turn();
  EXPECT_TRUE(first.links()[1]->peek().empty());
}

}  // namespace
}  // namespace relay
