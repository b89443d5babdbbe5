// Which grid and buffers a plan chooses, and what it refuses.
#include "plan/plan.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "../os/scoped_variable.hpp"
#include "../route/sample_shapes.hpp"
#include "plan/tuning.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

using samples::two_widths;
using samples::uniform;
using testing::HasSubstr;
using tuning::kib;
using tuning::mib;

Plan plan_for(const Shape& shape, const ConveyorOptions& options = {}) {
  return Plan{shape, /*max_item_bytes=*/16, options};
}

std::string refusal(const Shape& shape, const ConveyorOptions& options) {
  try {
    plan_for(shape, options);
  } catch (const MisuseError& error) {
    return error.what();
  }
  return "no refusal";
}

TEST(Plan, TheMainJobCrossesOnceWithFewNeighboursAndOneByteTags) {
  const Plan plan = plan_for(uniform(256, 16));
  EXPECT_EQ(plan.hops(), 3);
  EXPECT_EQ(plan.network_crossings(), 1);
  EXPECT_LE(plan.max_neighbours(), 48);
  EXPECT_LE(plan.max_memory_bytes(), 8 * mib);
  for (const HopRoutes& hop : plan.routes_of(0).hops) EXPECT_EQ(hop.tag_bytes, 1U);
}

TEST(Plan, AThousandNodesOfSixteenStillCrossOnceIn8MiB) {
  const Plan plan = plan_for(uniform(1000, 16));
  EXPECT_EQ(plan.network_crossings(), 1);
  EXPECT_EQ(plan.max_neighbours(), 15 + 63);
  EXPECT_LE(plan.max_memory_bytes(), 8 * mib);
}

TEST(Plan, TakesTheFewestHopsThatFit) {
  EXPECT_EQ(plan_for(uniform(1, 1)).hops(), 1);
  EXPECT_EQ(plan_for(uniform(1, 32)).hops(), 1);
  EXPECT_EQ(plan_for(uniform(1, 128)).hops(), 2);
  EXPECT_EQ(plan_for(uniform(8, 16)).hops(), 2);
}

TEST(Plan, OneHopNeedsNoTags) {
  EXPECT_EQ(plan_for(uniform(1, 32)).routes_of(5).hops.front().tag_bytes, 0U);
}

TEST(Plan, AddsAHopRatherThanMakeBuffersCramped) {
  const Shape shape = uniform(32, 16);
  EXPECT_EQ(plan_for(shape).hops(), 3);
  EXPECT_EQ(plan_for(shape, {.memory_bytes = 64 * mib}).hops(), 2);
}

TEST(Plan, SplitsWideNodesWithoutASecondCrossing) {
  EXPECT_EQ(plan_for(uniform(32, 128)).network_crossings(), 1);
}

TEST(Plan, NarrowNodesDoNotMixTheOthers) {
  const Plan one_narrow = plan_for(two_widths(255, 16, 1, 1));
  EXPECT_EQ(one_narrow.grid().groups().summary().mixed_groups, 1);
  EXPECT_EQ(one_narrow.network_crossings(), 2);
  const Plan many_narrow = plan_for(two_widths(250, 16, 96, 1));
  EXPECT_LE(many_narrow.grid().groups().summary().ranks_in_mixed_groups, 96 + 16);
  // Here, mixing every node would buy slightly larger buffers.
  const Plan tempting = plan_for(two_widths(200, 8, 40, 1));
  EXPECT_EQ(tempting.grid().groups().summary().ranks_in_mixed_groups, 40);
}

TEST(Plan, KeepsTheDefaultBoundAndPassesTheNeighbourLimitOnlyToSaveACrossing) {
  std::mt19937 random{3};
  for (int count = 0; count < 300; ++count) {
    const int most = count % 3 == 0 ? 16384 : 4096;
    const int size = count % 2 == 0 ? most : 1 + static_cast<int>(random() % most);
    const Shape shape = samples::ragged(size, random);
    const Plan plan = plan_for(shape);
    const bool is_firm = size <= 4096 && shape.node_count() < size;
    if (is_firm || plan.network_crossings() == 0 || plan.network_crossings() == 3) {
      ASSERT_LE(plan.max_neighbours(), size <= 4096 ? 64 : 96) << samples::describe(shape);
    }
    ASSERT_LE(plan.max_memory_bytes(), 8 * mib) << samples::describe(shape);
  }
}

TEST(Plan, KeepsTheNeighbourLimitWhereverOneCrossingDoes) {
  for (int width = 1; width <= 64; ++width) {
    for (int nodes = 2; nodes * width <= 4096; nodes += 1 + nodes / 3) {
      if (width + nodes / width > 64) break;
      const Plan plan = plan_for(uniform(nodes, width));
      ASSERT_LE(plan.max_neighbours(), 64) << nodes << " x " << width;
      ASSERT_EQ(plan.network_crossings(), 1) << nodes << " x " << width;
    }
  }
}

/// What gathers for one link at the gateway of rank 1.
double gathered_bytes(const Plan& plan) {
  const GatewaySizes sizes = plan.gateway_of(1, plan.demand_of(1).tcp_links);
  return 2.0 * sizes.pool * static_cast<double>(sizes.block_bytes) / sizes.links;
}

TEST(Plan, HasNoCliffAsNodesAreAdded) {
  for (const auto& [width, most_nodes] : {std::pair{8, 1500}, {16, 3000}}) {
    double before = 0;
    for (int nodes = 4096 / width + 1; nodes <= most_nodes; nodes += nodes / 30) {
      const Plan plan = plan_for(uniform(nodes, width));
      ASSERT_EQ(plan.network_crossings(), 1) << nodes << " x " << width;
      ASSERT_GT(gathered_bytes(plan), 0.9 * before) << nodes << " x " << width;
      before = gathered_bytes(plan);
    }
  }
}

TEST(Plan, LoneProcessesCrossOnceWhereMemoryAllowsAndKeepTheLimitIfTheyGainNothing) {
  for (const int nodes : {65, 66, 128, 256}) {
    const Plan plan = plan_for(uniform(nodes, 1));
    EXPECT_EQ(plan.network_crossings(), 1) << nodes;
    EXPECT_LE(plan.max_memory_bytes(), 8 * mib) << nodes;
  }
  EXPECT_EQ(plan_for(uniform(1000, 1), {.memory_bytes = 32 * mib}).network_crossings(), 1);
  const Plan thousand = plan_for(uniform(1000, 1));
  EXPECT_EQ(thousand.network_crossings(), 2);
  EXPECT_LE(thousand.max_neighbours(), 64);
}

TEST(Plan, WideNodesKeepLongBurstsEvenIfTheyDiffer) {
  const double even_bytes = gathered_bytes(plan_for(uniform(999, 128)));
  EXPECT_GT(even_bytes, 200 * kib);
  EXPECT_GT(gathered_bytes(plan_for(uniform(1000, 192))), 200 * kib);
  std::vector<int> widths;
  for (int node = 0; node < 999; ++node) widths.push_back(64 * (1 + node % 3));
  const Plan uneven = plan_for(Shape::of_widths(widths));
  EXPECT_EQ(uneven.network_crossings(), 1);
  EXPECT_GT(gathered_bytes(uneven), 0.9 * even_bytes);
  EXPECT_LE(uneven.max_memory_bytes(), 16 * mib);
}

TEST(Plan, TheDefaultBoundGrowsForAHugeJobButAGivenOneDoesNot) {
  const Shape shape = uniform(100'000, 1);
  const Plan plan = plan_for(shape);
  EXPECT_GT(plan.bound_bytes(), 8 * mib);
  EXPECT_LE(plan.max_memory_bytes(), plan.bound_bytes());
  EXPECT_THAT(refusal(shape, {.memory_bytes = 8 * mib}), HasSubstr("too small"));
}

TEST(Plan, ForcedHopsMayPassTheNeighbourLimitButNotTheDefaultBound) {
  EXPECT_EQ(plan_for(uniform(1, 128), {.hops = 1}).max_neighbours(), 127);
  EXPECT_THAT(refusal(uniform(256, 16), {.hops = 1}), HasSubstr("too small"));
  EXPECT_THAT(refusal(uniform(1000, 16), {.hops = 1}), HasSubstr("too small"));
}

TEST(Plan, ForcedHopsOnOneNodeReallyForward) {
  for (const int hops : {2, 3}) {
    for (int size = 4; size <= 64; ++size) {
      const Plan plan = plan_for(uniform(1, size), {.hops = hops});
      const GroupsSummary& groups = plan.grid().groups().summary();
      EXPECT_TRUE(groups.count > 1 && groups.max_width > 1) << size << " on " << hops << " hops";
    }
  }
}

TEST(Plan, ATooSmallBoundIsRefusedWithTheLeastThatWouldDo) {
  for (const Shape& shape : {uniform(1, 1), uniform(8, 4), uniform(256, 16)}) {
    const std::string message = refusal(shape, {.memory_bytes = 1000});
    ASSERT_THAT(message, HasSubstr("RELAY_MEMORY_BYTES) to at least "));
    const std::size_t least = std::stoull(message.substr(message.rfind("least ") + 6));
    EXPECT_EQ(plan_for(shape, {.memory_bytes = least}).max_memory_bytes(), least);
    EXPECT_THAT(refusal(shape, {.memory_bytes = least - 1}), HasSubstr("too small"));
  }
}

TEST(PlanAfterALoss, SmallItemsKeepTheBoundThatOnlyJustDid) {
  for (const auto& [nodes, width] : {std::pair{2, 4}, {8, 8}, {16, 4}, {256, 16}}) {
    const std::string message = refusal(uniform(nodes, width), {.memory_bytes = 1000});
    const std::size_t least = std::stoull(message.substr(message.rfind("least ") + 6));
    for (const int left : {1, width - 1}) {
      std::vector<int> widths(nodes, width);
      widths.back() = left;
      const Plan plan{Shape::of_widths(widths), 16, {.memory_bytes = least}, Occasion::regroup};
      EXPECT_LE(plan.max_memory_bytes(), least) << nodes << " nodes, the last with " << left;
    }
  }
}

TEST(PlanAfterALoss, TheBoundGrowsForLargeItems) {
  const Shape shape = Shape::even(7, 2);
  const Plan plan{shape, 512 * kib, {}, Occasion::regroup};
  EXPECT_GT(plan.bound_bytes(), 8 * mib);
  EXPECT_LE(plan.max_memory_bytes(), plan.bound_bytes());
  EXPECT_NO_THROW(refuse_small_packets(plan, shape, 512 * kib, {}, 0, 576));
  const ConveyorOptions given{.memory_bytes = 8 * mib};
  EXPECT_EQ(Plan(shape, 512 * kib, given, Occasion::regroup).bound_bytes(), plan.bound_bytes());
  EXPECT_NO_THROW(refuse_small_packets(plan, shape, 512 * kib, given, 0, 576));
  EXPECT_THROW(Plan(shape, 512 * kib, {}), MisuseError);
}

TEST(PlanAfterALoss, IsTheUsualOneIfThatFits) {
  const Shape shape = Shape::even(4095, 256);
  EXPECT_EQ(Plan(shape, 16, {}, Occasion::regroup).fingerprint(), plan_for(shape).fingerprint());
}

TEST(Plan, RefusesOptionsOutOfRange) {
  EXPECT_THAT(refusal(uniform(1, 4), {.hops = 0}), HasSubstr("1, 2 or 3"));
  EXPECT_THAT(refusal(uniform(1, 4), {.hops = 4}), HasSubstr("1, 2 or 3"));
  EXPECT_THAT(refusal(uniform(1, 4), {.buffers = {.ring_bytes = SIZE_MAX}}), HasSubstr("the most"));
}

TEST(Plan, BuffersStopAtTheirCapsWhichGrowWithTheBound) {
  const BufferSizes usual = plan_for(uniform(2, 1)).buffers();
  EXPECT_EQ(usual.ring_bytes, tuning::max_ring_bytes);
  EXPECT_EQ(usual.socket_bytes, tuning::max_socket_bytes);

  const BufferSizes raised = plan_for(uniform(2, 1), {.memory_bytes = 32 * mib}).buffers();
  EXPECT_EQ(raised.ring_bytes, 4 * tuning::max_ring_bytes);
  EXPECT_EQ(raised.socket_bytes, 4 * tuning::max_socket_bytes);
  EXPECT_EQ(raised.block_bytes, tuning::max_block_bytes);
  EXPECT_EQ(raised.frame_bytes, tuning::max_frame_bytes);
}

TEST(Plan, BuffersHoldTheLargestItemEvenIfOverridesAreSmaller) {
  const BufferSizes tiny{.ring_bytes = 1, .block_bytes = 1, .frame_bytes = 1};
  for (const std::size_t item_bytes : {std::size_t{1}, 4 * kib, 40 * kib}) {
    for (const BufferSizes& overrides : {BufferSizes{}, tiny}) {
      const Plan plan{uniform(256, 16), item_bytes, {.buffers = overrides}};
      EXPECT_GE(plan.buffers().block_bytes, item_bytes + 2);
      EXPECT_GE(plan.buffers().frame_bytes, item_bytes + 2);
      EXPECT_GE(plan.buffers().ring_bytes, 2 * plan.buffers().block_bytes);
      EXPECT_LE(plan.max_memory_bytes(), 8 * mib);
    }
  }
}

TEST(Plan, OverridesHoldButNotPastTheBound) {
  const BufferSizes sizes = plan_for(uniform(8, 4), {.buffers = {1000, 100, 200, 9000}}).buffers();
  EXPECT_THAT(sizes, testing::FieldsAre(1000U, 100U, 200U, 9000U));
  EXPECT_THAT(refusal(uniform(8, 4), {.buffers = {.socket_bytes = 8 * mib}}),
              HasSubstr("too small"));
}

TEST(Plan, FingerprintsDifferExactlyWhenPlansDo) {
  const Shape shape = Shape{{0, 0, 1, 1}};
  const std::set fingerprints{plan_for(shape).fingerprint(),
                              plan_for(shape, {.hops = 2}).fingerprint(),
                              plan_for(shape, {.hops = 3}).fingerprint(),
                              plan_for(shape, {.buffers = {.block_bytes = 512}}).fingerprint(),
                              plan_for(Shape{{0, 1, 0, 1}}).fingerprint()};
  EXPECT_EQ(fingerprints.size(), 5U);
  EXPECT_EQ(plan_for(shape, {.max_nap = std::chrono::seconds{1}}).fingerprint(),
            plan_for(shape).fingerprint());
}

TEST(Plan, PackingIsOnUnlessTurnedOffAndAMisspeltSettingIsAnError) {
  EXPECT_TRUE(plan_for(Shape::even(4, 2)).may_pack());
  {
    const ScopedVariable packing{"RELAY_PACKING", "off"};
    EXPECT_FALSE(plan_for(Shape::even(4, 2), with_environment({})).may_pack());
    EXPECT_EQ(with_environment({.packing = true}).packing, true);
  }
  const ScopedVariable packing{"RELAY_PACKING", "of"};
  EXPECT_THROW(with_environment({}), MisuseError);
}

TEST(Plan, TheEnvironmentFillsOnlyWhatTheCodeLeftEmpty) {
  const ScopedVariable memory{"RELAY_MEMORY_BYTES", "2M"};
  const ScopedVariable hops{"RELAY_HOPS", "2"};
  const ScopedVariable nap{"RELAY_MAX_NAP_S", ""};
  const ScopedVariable ring{"RELAY_RING_BYTES", "1"};
  const ScopedVariable block{"RELAY_BLOCK_BYTES", "2"};
  const ScopedVariable frame{"RELAY_FRAME_BYTES", "3"};
  const ScopedVariable socket{"RELAY_SOCKET_BYTES", "4"};

  const ConveyorOptions options = with_environment({.hops = 3, .buffers = {.frame_bytes = 30}});
  EXPECT_EQ(options.memory_bytes, 2 * mib);
  EXPECT_EQ(options.hops, 3);
  EXPECT_EQ(options.max_nap, std::nullopt);
  EXPECT_THAT(options.buffers, testing::FieldsAre(1U, 2U, 30U, 4U));
  EXPECT_EQ(with_environment({}).hops, 2);
}

}  // namespace
}  // namespace relay
