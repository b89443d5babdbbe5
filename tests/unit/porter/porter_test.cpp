// One hop: refusing, flushing, forwarding and putting back.
#include "porter/porter.hpp"

#include <gtest/gtest.h>

#include "../sockets.hpp"
#include "link/ring_link.hpp"
#include "link/tcp_link.hpp"

namespace relay {
namespace {

constexpr Time start = Time{} + 1h;

/// Two links that both lead back to the porter itself. Link 0 forwards onto link 1, and back.
Porter make_porter(int crowding = 1, std::size_t ring_bytes = 64) {
  std::vector<std::unique_ptr<Link>> links;
  for (int link = 0; link < 2; ++link) {
    auto ring =
        std::make_unique<RingLink>(BufferSizes{.ring_bytes = ring_bytes, .block_bytes = 16});
    if (crowding > 1) ring->send_in_batches();
    links.push_back(std::move(ring));
  }
  Porter porter{{.peers = {0, 1}, .turns = {{{.link = 1}}, {{.link = 0}}}, .senders = {{0}, {1}}},
                std::move(links)};
  porter.set_crowding(crowding);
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
    porter.flush(start, Haste::none);
  }
}

TEST(Porter, ALoneItemHasLeftByTheTimeThatFlushAskedFor) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  if (const Time due = porter.flush(start, Haste::none); due != never) {
    porter.flush(due, Haste::none);
  }
  detail::PullState state;
  EXPECT_EQ(pull(porter, state), 7);
}

TEST(Porter, HoldsAnItemUntilItHasBeenPulledAndGivenUp) {
  Porter porter = make_porter();
  ASSERT_TRUE(push(porter, 0, 7));
  EXPECT_TRUE(porter.holds_items());
  porter.flush(start, Haste::finished);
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
  first.flush(start, Haste::finished);
  first.forward_to(second);
  EXPECT_FALSE(first.expects_more());
}

TEST(Porter, StopsExpectingMoreFromASenderThatWasRefusedAndGaveUp) {
  Porter first = make_porter();
  Porter second = make_porter();
  fill(first, 0);
  first.forward_to(second);
  first.flush(start, Haste::none);
  ASSERT_TRUE(first.expects_more());
  first.flush(start + 2s, Haste::none);
  EXPECT_FALSE(first.expects_more());
}

TEST(Porter, OnASharedCoreItemsPileUpUntilARingIsNearlyFullOrIsFlushed) {
  for (const bool is_flushed : {false, true}) {
    Porter porter = make_porter(/*crowding=*/2);
    detail::PullState state;
    for (int item = 0; item < 5; ++item) ASSERT_TRUE(push(porter, 0, item));
    EXPECT_FALSE(pull(porter, state));
    if (is_flushed) {
      porter.flush(start, Haste::finished);
    } else {
      fill(porter, 0);
    }
    EXPECT_EQ(pull(porter, state), 0);
  }
}

TEST(Porter, OnASharedCoreAnItemWaitsForFourBuffersAtMostHoweverLargeTheRing) {
  constexpr int items_per_buffer = 4;
  Porter porter = make_porter(/*crowding=*/2, /*ring_bytes=*/1024);
  detail::PullState state;
  for (int item = 0; item <= 4 * items_per_buffer; ++item) ASSERT_TRUE(push(porter, 0, item));
  EXPECT_EQ(pull(porter, state), 0);
}

// Items that are all alike pack so well that dozens of windows would fit into one frame's room.
TEST(Porter, AnItemInAPackedFrameWaitsNoLongerThanOneInAWindow) {
  os::Socket listener = test::listen_on_loopback();
  os::Poller poller;
  std::vector<std::unique_ptr<Link>> links;
  links.push_back(
      std::make_unique<TcpLink>(Channel::Remains{test::connect_to(listener.own_address()), {}},
                                poller, BufferSizes{.frame_bytes = 4096}, /*may_pack=*/true));
  Porter porter{{.peers = {1}}, std::move(links)};
  porter.begin(1, sizeof(int));

  // No window is as much as 50 ms old when it is full.
  for (Time now = start; now <= start + 100ms; now += 10ms) {
    for (int item = 0; item < 300; ++item) ASSERT_TRUE(push(porter, 0, 7));
    porter.flush(now, Haste::more_coming);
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
    second.flush(start, Haste::finished);
    std::optional<int> item = pull(second, state);
    // It may come back empty once, to give the caller its turn.
    if (!item) item = pull(second, state);
    ASSERT_EQ(item, expected);
  }
  EXPECT_EQ(first.passed_on(), second.taken());
}

}  // namespace
}  // namespace relay
