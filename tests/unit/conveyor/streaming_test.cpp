// When the engine takes more items to be coming: from its caller, and to it.
#include <gtest/gtest.h>

#include <optional>

#include "../shared_links.hpp"
#include "bootstrap/shared_ledger.hpp"
#include "conveyor/engine.hpp"
#include "plan/plan.hpp"

namespace relay {
namespace {

/// A job of one process, on a virtual clock.
class Streaming : public testing::Test {
 protected:
  using Item = std::uint64_t;

  explicit Streaming(int crowding = 1, Ending ending = Ending::when_closed) {
    constexpr BufferSizes buffers{.ring_bytes = 32768, .block_bytes = 8192, .frame_bytes = 256};
    const Shape shape = Shape::even(1, 1);
    const auto make_links = [&](int /*hop*/, std::span<const Rank> peers) {
      LinkSet set;
      for (const Rank peer : peers) {
        set.links.push_back(test::make_loop({peer, test::make_pool({peer}, buffers)},
                                            {.block_bytes = buffers.block_bytes}));
      }
      return set;
    };
    const Routes routes = Plan{shape, sizeof(Item), {.hops = 1}}.routes_of(0);
    engine_.emplace(ledger_, ledger_.add_conveyor(), 0, routes, tree_position(shape, 0), make_links,
                    FlushPolicy::for_processes_per_core(crowding));
    engine_->attach(push_, pull_);
    engine_->begin(sizeof(Item), ending);
  }

  /// No more than fit in a block.
  void push(Item count) {
    ASSERT_TRUE(engine_->renew_window(0));
    for (Item item = 0; item < count; ++item) {
      detail::write_record(push_.windows[0], &item, sizeof item, 0, push_.record_bytes);
    }
  }

  /// Returns whether anything has arrived.
  bool take_turn(Duration after = 30us) {
    now_ += after;
    EXPECT_EQ(engine_->advance(/*no_more_pushes=*/false, now_), Status::working);
    return engine_->next_arrivals();
  }

  SharedLedger ledger_memory_;
  Ledger ledger_{ledger_memory_};
  detail::PushState push_;
  detail::PullState pull_;
  std::optional<Engine> engine_;
  Time now_{1h};
};

TEST_F(Streaming, AfterOneItemAnEmptyTurnEndsIt) {
  push(1);
  EXPECT_FALSE(take_turn());
  EXPECT_TRUE(take_turn());
}

TEST_F(Streaming, AfterManyItemsItOutlastsEightEmptyTurnsWithoutANap) {
  push(500);
  EXPECT_FALSE(take_turn());
  for (int turn = 0; turn < 8; ++turn) {
    EXPECT_FALSE(take_turn());
    EXPECT_EQ(engine_->deadline(), now_);
  }
  EXPECT_TRUE(take_turn());
}

class StreamingOnASharedCore : public Streaming {
 protected:
  StreamingOnASharedCore() : Streaming(/*crowding=*/8) {}
};

TEST_F(StreamingOnASharedCore, EndsWithTheFirstEmptyTurn) {
  push(500);
  EXPECT_FALSE(take_turn());
  EXPECT_TRUE(take_turn());
}

TEST_F(Streaming, AWaitForAnotherConveyorDoesNotEndIt) {
  push(1);
  EXPECT_FALSE(take_turn());
  for (int turn = 0; turn < 3; ++turn) {
    engine_->note_wait_elsewhere();
    EXPECT_FALSE(take_turn());
    EXPECT_GT(engine_->deadline(), now_ + 100us) << "the caller could not nap";
  }
  EXPECT_TRUE(take_turn());
}

TEST_F(Streaming, TheTimerStillBoundsAWaitForAnotherConveyor) {
  push(1);
  EXPECT_FALSE(take_turn());
  engine_->note_wait_elsewhere();
  EXPECT_TRUE(take_turn(1ms));
}

TEST_F(Streaming, AWaitForAnotherConveyorDoesNotStartIt) {
  take_turn();
  engine_->note_wait_elsewhere();
  take_turn();
  EXPECT_FALSE(engine_->is_congested());
}

class Cascade : public Streaming {
 protected:
  Cascade() : Streaming(/*crowding=*/8, Ending::when_quiet) {}
};

TEST_F(Cascade, IsNotNearItsEndJustAfterADelivery) {
  EXPECT_FALSE(engine_->expects_more());
  push(1);
  take_turn();
  ASSERT_TRUE(take_turn());
  pull_.next = pull_.end;
  ASSERT_FALSE(take_turn());
  EXPECT_TRUE(engine_->expects_more());
}

}  // namespace
}  // namespace relay
