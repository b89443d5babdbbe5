// Credit that is offered with a request, and the frames that a link sends without blocks.
#include <gtest/gtest.h>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

constexpr std::uint64_t burst_items = std::uint64_t{12} * items_per_block;

/// Two gateways on shared cores. The far one is in mid-stream, and holds its blocks back.
class Offers : public testing::Test, protected Rig {
 protected:
  static Gateway::Settings settings() {
    return {.sizes = {.links = 1,
                      .block_bytes = rig_block_bytes,
                      .pool = 96,
                      .burst = 12,
                      .floating = 48},
            .processes_per_core = 2};
  }

  void hold_back_at_the_far_end(std::uint64_t items) {
    ends.far.final_reason = SendReason::full;
    ends.far.to_push = items;
    run_for(4 * round_trip);
    ASSERT_EQ(ends.near.pulled, 0U);
  }

  void send_a_burst() {
    ends.near.to_push += burst_items;
    run_for(8 * round_trip);
    ASSERT_EQ(ends.far.pulled, ends.near.to_push);
  }

  long writes() const { return ends.near.out.writes + ends.far.out.writes; }

  Connection ends = connect(add_node(settings()), add_node(settings()));
};

TEST_F(Offers, TwoBurstsCrossInThreeWrites) {
  hold_back_at_the_far_end(burst_items * 2 / 3);
  const long writes_before = writes();
  send_a_burst();
  EXPECT_EQ(ends.near.pulled, ends.far.to_push);
  EXPECT_EQ(writes() - writes_before, 3);
}

TEST_F(Offers, CreditThatIsNotWorthUsingComesBack) {
  hold_back_at_the_far_end(items_per_block);
  for (int burst = 0; burst < 10; ++burst) send_a_burst();
  EXPECT_EQ(ends.near.pulled, 0U);
  EXPECT_GT(ends.far.out.returned_credit, settings().sizes.total_credit());
  EXPECT_EQ(ends.near.granted_blocks(), 0);
}

TEST(NetworkLink, PartFilledBlocksOfLanesBringNoFloodOfEmptyFrames) {
  const Time now{1h};
  Path out{now};
  Path in{now};
  Gateway gateway{{.sizes = {.links = 1, .block_bytes = rig_block_bytes, .pool = 96, .burst = 12}}};
  const auto link = gateway.add_link(std::make_unique<MemoryStream>(out, in), {});
  link->begin({1, rig_item_bytes, rig_item_bytes});
  const auto memory = os::Mapping::anonymous(BlockPool::bytes_for(2, rig_block_bytes));
  BlockPool blocks{memory.bytes(), rig_block_bytes};
  while (blocks.free_count() > 0) {
    Block& block = blocks.take();
    block.payload = {block.payload.data(), rig_block_bytes - rig_item_bytes};
    dynamic_cast<LaneExit&>(*link).adopt(block, /*is_full=*/false);
  }
  for (int turn = 0; turn < 10; ++turn) gateway.serve();
  EXPECT_LE(out.writes, 1);
}

}  // namespace
}  // namespace relay::test
