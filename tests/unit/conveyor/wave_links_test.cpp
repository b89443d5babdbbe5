// Which ends of the tree's links are faults, and how their credit comes back.
#include "conveyor/wave_links.hpp"

#include <gtest/gtest.h>

#include "../gateway/gateway_rig.hpp"
#include "link/footprint.hpp"

namespace relay {
namespace {

class EndedLink final : public Link {
 public:
  explicit EndedLink(LinkFault fault) { fault_ = fault; }

  void begin(const Cargo&) override {}
  std::span<std::byte> reserve() override { return {}; }
  Holding send(std::size_t, SendReason) override { return Holding::nothing; }
  std::span<const std::byte> peek() override { return {}; }
  void release(std::size_t) override {}
};

bool is_fault(LinkFault childs_end, bool may_children_close) {
  LinkSet set;
  set.links.push_back(std::make_unique<EndedLink>(childs_end));
  return WaveLinks{{.children = {1}}, std::move(set)}.find_fault(may_children_close).has_value();
}

TEST(WaveLinks, AChildMayCloseOrResetOnlyAfterTheVote) {
  for (const LinkFault end : {LinkFault::closed, LinkFault::reset}) {
    EXPECT_TRUE(is_fault(end, /*may_children_close=*/false));
    EXPECT_FALSE(is_fault(end, /*may_children_close=*/true));
  }
  EXPECT_TRUE(is_fault(LinkFault::damaged, /*may_children_close=*/true));
}

WaveLinks end_of_a_link(const TreePosition& tree, test::Path& out, test::Path& in) {
  LinkSet set;
  set.gateway = std::make_unique<Gateway>(
      Gateway::Settings{.sizes = GatewaySizes::for_notes(1, tree_link_buffers.frame_bytes),
                        .counts_acknowledgements = false});
  set.links.push_back(set.gateway->add_link(std::make_unique<test::MemoryStream>(out, in), {}));
  return {tree, std::move(set)};
}

/// A child that learns each `done` from the ledger answers again and again, and hears nothing.
TEST(WaveLinks, AMessageThatWaitsForCreditLeavesThoughNeitherEndSendsAnother) {
  Time now{};
  test::Path up{now};
  test::Path down{now};
  WaveLinks parent = end_of_a_link({.children = {1}}, down, up);
  WaveLinks child = end_of_a_link({.parent = 0}, up, down);
  constexpr Epoch last = 5;
  for (Epoch epoch = 1; epoch <= last; ++epoch) {
    WaveMessage answer;
    answer.epoch = epoch;
    child.send({.to_parent = answer});
  }
  now += 1s;
  ASSERT_TRUE(parent.peek(last - 1).empty()) << "the last had credit";

  parent.mend(now);
  now += 1s;
  child.peek(last - 1);
  child.mend(now);
  now += 1s;
  const std::vector<WaveMessage> arrived = parent.peek(last - 1);
  ASSERT_EQ(arrived.size(), 1U);
  EXPECT_EQ(arrived.front().epoch, last);
}

}  // namespace
}  // namespace relay
