// Blocks that are lent to a stream.
#include <gtest/gtest.h>

#include "gateway_rig.hpp"
#include "os/streaming_copy.hpp"

namespace relay::test {
namespace {

Gateway::Settings lender() {
  return {.sizes = {.links = 1,
                    .block_bytes = rig_block_bytes,
                    .pool = 40,
                    .burst = 8,
                    .standing = 16,
                    .floating = 16},
          .may_lend = true};
}

struct Lending : testing::Test, Rig {
  Node& sender = add_node(lender());
  Node& receiver = add_node(lender());
  Connection link = connect(sender, receiver);
};

// The rig checks, as lent bytes are read, that they are still what they were.
TEST_F(Lending, ABlockIsNotFilledAgainUntilThePeerHasReadIt) {
  link.near.to_push = link.far.to_push = 20'000;
  run_for(20 * round_trip);
  receiver.is_paused = true;
  run_for(1s);
  receiver.is_paused = false;
  EXPECT_TRUE(run_until([&] { return link.near.pulled + link.far.pulled == 40'000; }, 10s));
  EXPECT_GT(link.near.out.lent_bytes, 10'000 * rig_item_bytes);
}

TEST_F(Lending, AReceiptWaitsForAPromisedFrameButOnlyBriefly) {
  link.far.final_reason = link.near.final_reason = SendReason::overdue;
  link.far.to_push = link.near.to_push = 1;
  run_for(10 * round_trip);
  const long writes = link.far.out.writes;

  link.near.to_push += 4 * items_per_block;
  ASSERT_TRUE(run_until([&] { return link.far.pulled == link.near.to_push; }, 1s));
  ASSERT_GT(link.near.out.lent_bytes, 0U);
  EXPECT_EQ(link.far.out.writes, writes);
  run_for(2ms);
  EXPECT_EQ(link.far.out.writes, writes + 1);
}

TEST(BlockPool, TradesABlockForACopyAndHandsOutTheOriginalNext) {
  const auto memory = os::Mapping::anonymous(BlockPool::bytes_for(2, rig_block_bytes));
  BlockPool pool{memory.bytes(), rig_block_bytes};
  Block& block = pool.take();
  // Packing leaves a payload that neither begins nor ends on a line.
  block.payload = block.memory.subspan(Block::records_offset - 7, 1001);
  block.checksum = 42;
  for (std::size_t at = 0; at < block.payload.size(); ++at) {
    block.payload[at] = static_cast<std::byte>(at % 255 + 1);
  }

  Block& copy = pool.move_out_of_cache(block);
  EXPECT_TRUE(std::ranges::equal(copy.payload, block.payload));
  EXPECT_EQ(copy.checksum, 42U);
  EXPECT_EQ(&pool.take() == &block, os::can_bypass_cache);
  EXPECT_EQ(&pool.move_out_of_cache(copy), &copy) << "none was free";
}

TEST_F(Lending, AReceiptForNothingIsDamage) {
  sender.is_paused = true;
  FrameSequence sequence;
  link.far.in.put(sealed(sequence, {.epoch = 1, .confirmed = 1, .item_bytes = rig_item_bytes}));
  run_for(10 * round_trip);
  EXPECT_EQ(link.far.link->fault(), LinkFault::damaged);
}

TEST_F(Lending, EndsOnceLossesAreSteady) {
  Path& path = link.near.out;
  link.near.to_push = endless;
  run_for(300ms);
  EXPECT_GT(path.lent_bytes, 0U);
  const auto lose_for = [&](Duration time) {
    for (const Time end = now() + time; now() < end; run_for(10ms)) path.lost_bytes += 50'000;
  };
  lose_for(400ms);
  const std::size_t lent_bytes = path.lent_bytes;
  lose_for(100ms);
  EXPECT_EQ(path.lent_bytes, lent_bytes);
}

}  // namespace
}  // namespace relay::test
