// Which faults of its links a process reports once it has answered the first wave.
#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <optional>

#include "bootstrap/shared_ledger.hpp"
#include "conveyor/engine.hpp"
#include "plan/plan.hpp"

namespace relay {
namespace {

/// It takes everything, and brings nothing.
class SinkLink final : public Link {
 public:
  void set_fault(LinkFault fault) { fault_ = fault; }

  void begin(const Cargo& /*cargo*/) override {}
  std::span<std::byte> reserve() override { return std::span{room_}.first(64); }
  Holding send(std::size_t /*bytes*/, SendReason /*reason*/) override { return Holding::nothing; }
  std::span<const std::byte> peek() override { return {}; }
  void release(std::size_t /*bytes*/) override {}

 private:
  std::array<std::byte, 1024> room_{};
};

/// A leaf of the tree, in a job of three.
class EarlyVote : public testing::Test {
 protected:
  using Item = std::uint64_t;

  EarlyVote() {
    engine_.attach(push_, pull_);
    engine_.begin(sizeof(Item), Ending::when_closed);
  }

  void push_to(Rank target) {
    const Item item = 1;
    ASSERT_TRUE(engine_.renew_window(target));
    detail::write_record(push_.windows[target], &item, sizeof item, 0, push_.record_bytes);
  }

  bool raises_the_alarm() {
    EXPECT_EQ(engine_.advance(/*no_more_pushes=*/true, Time{1h}), Status::working);
    return ledger_.is_halted();
  }

  void set_fault(Rank peer, LinkFault fault) { item_links_.at(peer)->set_fault(fault); }

 private:
  LinkSet make_links(int hop, std::span<const Rank> peers) {
    LinkSet set;
    for (const Rank peer : peers) {
      auto link = std::make_unique<SinkLink>();
      if (hop != LinkId::tree) item_links_.at(peer) = link.get();
      set.links.push_back(std::move(link));
    }
    return set;
  }

  static constexpr Rank self = 1;

  Shape shape_ = Shape::even(3, 1);
  SharedLedger memory_;
  Ledger ledger_{memory_};
  std::array<SinkLink*, 3> item_links_{};
  detail::PushState push_;
  detail::PullState pull_;
  Engine engine_{ledger_,
                 ledger_.add_conveyor(),
                 self,
                 Plan{shape_, sizeof(Item), {.hops = 1}}.routes_of(self),
                 tree_position(shape_, self),
                 std::bind_front(&EarlyVote::make_links, this),
                 FlushPolicy{}};
};

TEST_F(EarlyVote, PeersMayThenLetGoOfTheirLinks) {
  ASSERT_FALSE(raises_the_alarm());
  set_fault(0, LinkFault::closed);
  set_fault(2, LinkFault::reset);
  EXPECT_FALSE(raises_the_alarm());
}

TEST_F(EarlyVote, DamageIsStillReportedBehindAClosedLink) {
  ASSERT_FALSE(raises_the_alarm());
  set_fault(0, LinkFault::closed);
  set_fault(2, LinkFault::damaged);
  EXPECT_TRUE(raises_the_alarm());
}

TEST_F(EarlyVote, ASenderHasNoneAndReportsAReset) {
  push_to(2);
  ASSERT_FALSE(raises_the_alarm());
  set_fault(2, LinkFault::reset);
  EXPECT_TRUE(raises_the_alarm());
}

}  // namespace
}  // namespace relay
