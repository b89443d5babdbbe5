// Which ends of the tree's links are faults.
#include "conveyor/wave_links.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace relay
