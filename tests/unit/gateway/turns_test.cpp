// Turns, shares of credit, the queue of the interface, and the frames that carry no blocks.
#include "gateway/turns.hpp"

#include <gtest/gtest.h>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

constexpr int links = 4;
constexpr std::size_t small_packet_bytes = 1448;

Gateway::Settings settings(int link_count) {
  return {.sizes = {.links = link_count,
                    .block_bytes = rig_block_bytes,
                    .pool = 200 * link_count,
                    .burst = 32,
                    .floating = 40 * link_count},
          .path = {.gateways = 16, .packet_bytes = link_count > 1 ? 9000 : small_packet_bytes}};
}

/// A hub, at the near end of each link.
struct Spokes : testing::Test, Rig {
  Spokes() {
    for (int link = 0; link < links; ++link) to.push_back(connect(hub, add_node(settings(1))));
  }

  long sum(auto of) const {
    long total = 0;
    for (const Connection& link : to) total += of(link);
    return total;
  }

  long blocks_sent() const {
    return sum([](const Connection& link) { return link.near.out.blocks; });
  }

  long most_during(Duration time, auto of) {
    long most = 0;
    static_cast<void>(run_until([&] { return most = std::max(most, sum(of)), false; }, time));
    return most;
  }

  void flood_through_the_uplink() {
    for (const Connection& link : to) {
      link.near.out.uplink = &uplink;
      link.near.to_push = endless;
    }
    run_for(1500ms);
  }

  Node& hub = add_node(settings(links));
  std::vector<Connection> to;
  Uplink uplink{.time_per_block = 1ms};
};

TEST_F(Spokes, CreditAndReceiptsRideOnStreamsThatCross) {
  const auto push_for = [&](int turns) {
    for (; turns > 0; --turns, run_for(latency)) {
      for (const Connection& link : to) link.near.to_push = link.far.to_push += items_per_block;
    }
  };
  const auto empty_frames = [](const Connection& link) {
    return link.near.out.empty_frames + link.far.out.empty_frames;
  };
  for (const Connection& link : to)
    link.near.final_reason = link.far.final_reason = SendReason::full;
  push_for(100);
  const long before = sum(empty_frames);
  push_for(1000);
  EXPECT_GT(blocks_sent(), 1000 * links);
  EXPECT_EQ(sum(empty_frames), before);
}

TEST_F(Spokes, SharesOutlastTheirStreamsUntilALoneStreamNeedsThem) {
  const auto granted = [](const Connection& link) { return link.near.granted_blocks(); };
  for (const Connection& link : to) {
    link.near.to_push = link.far.to_push = 1000 * items_per_block + 1;
  }
  run_for(1s);
  EXPECT_GT(sum(granted), hub.sizes.total_credit() / 2);
  EXPECT_LT(granted(to[0]), hub.sizes.total_credit() / 3);

  to[0].far.to_push = endless;
  run_for(10 * round_trip);
  EXPECT_EQ(sum(granted), granted(to[0]));
  EXPECT_GT(most_during(100ms, granted), hub.sizes.total_credit() / 3);
}

TEST_F(Spokes, ASlowInterfaceIsKeptFullWithAShortQueueAndTheLinksTakeTurns) {
  EXPECT_FALSE(hub.gateway().is_network_the_limit());
  flood_through_the_uplink();
  EXPECT_TRUE(hub.gateway().is_network_the_limit());

  const long before = blocks_sent();
  for (const Connection& link : to) link.far.longest_gap = {};
  const long most_queued_bytes =
      most_during(1s, [](const Connection& link) { return link.near.out.queued_bytes(); });
  EXPECT_GT(blocks_sent() - before, 980);
  EXPECT_LE(most_queued_bytes, 12 * long{rig_block_bytes});
  for (const Connection& link : to)
    EXPECT_LE(link.far.longest_gap, 5 * links * uplink.time_per_block);

  uplink.time_per_block = {};
  run_for(1s);
  EXPECT_FALSE(hub.gateway().is_network_the_limit());
}

TEST_F(Spokes, PacketsThatAreStuckInTheHostHoldUpOtherLinksNoLongerThanPatience) {
  flood_through_the_uplink();
  Uplink stuck{.time_per_block = 1h};
  to[0].near.out.uplink = &stuck;
  run_for(500ms);
  const long before = blocks_sent();
  run_for(1s);
  EXPECT_GT(blocks_sent() - before, 900);
}

TEST_F(Spokes, AHotNodeGrantsWithinAWindowOncePacketsToItAreDropped) {
  const auto granted = [](const Connection& link) { return link.near.granted_blocks(); };
  for (const Connection& link : to) link.far.to_push = endless;
  const long before = most_during(200ms, granted);
  for (int step = 0; step < 12; ++step, run_for(50ms)) {
    for (const Connection& link : to) link.far.out.lost_bytes += 100'000;
  }
  EXPECT_LT(most_during(20ms, granted), before / 4);
}

TEST(Turns, FillWholePacketsAndAreShortOnlyWhileTheNetworkIsTheLimit) {
  const GatewaySizes sizes{.links = 16, .block_bytes = 4000, .burst = 90, .floating = 400};
  const auto turn = [&](std::size_t packet_bytes, bool is_limited) {
    return Turns::choose(sizes, {.packet_bytes = packet_bytes, .is_network_the_limit = is_limited})
        .length;
  };
  EXPECT_EQ(turn(small_packet_bytes, true), 4);
  EXPECT_EQ(turn(small_packet_bytes, false), 16);
  EXPECT_EQ(turn(60'000, true), 14);
  EXPECT_EQ(turn(60'000, false), 14);
}

TEST(Turns, ManyLinksHaveSharesOnlyWhileTheNetworkIsTheLimit) {
  const GatewaySizes sizes{.links = 100, .block_bytes = 4000, .burst = 20, .floating = 200};
  EXPECT_EQ(Turns::choose(sizes, {.packet_bytes = small_packet_bytes}).share, 0);
  EXPECT_EQ(Turns::choose(sizes, {.packet_bytes = small_packet_bytes, .is_network_the_limit = true})
                .share,
            3);
}

TEST(Turns, ACrowdedCoreHasSharesOnlyWhileTheNetworkIsTheLimit) {
  const GatewaySizes sizes{.links = 16, .block_bytes = 4000, .burst = 90, .floating = 400};
  const auto share = [&](int processes, bool is_limited) {
    return Turns::choose(sizes, {.packet_bytes = small_packet_bytes,
                                 .is_network_the_limit = is_limited,
                                 .processes_per_core = processes})
        .share;
  };
  EXPECT_EQ(share(16, false), 26);
  EXPECT_EQ(share(128, false), 0);
  EXPECT_EQ(share(128, true), 26);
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
