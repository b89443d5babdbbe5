// What a writer promises to gateways for which it has no full block yet.
#include "link/lane_writer.hpp"

#include <gtest/gtest.h>

#include "link/lane_link.hpp"

namespace relay {
namespace {

constexpr std::size_t record_bytes = 8;

class TwoGateways : public testing::Test {
 protected:
  TwoGateways() {
    for (Link* const lane : {&busy_lane, &quiet_lane}) lane->begin({1, record_bytes, record_bytes});
  }

  static std::shared_ptr<LaneOutlet> make_outlet(const std::function<void()>& wake) {
    const LanePool::Sizes sizes{.writers = 1, .exits = 1, .blocks = 8, .block_bytes = 80};
    const auto mapping =
        std::make_shared<os::Mapping>(os::Mapping::anonymous(LanePool::bytes_for(sizes)));
    return std::make_shared<LaneOutlet>(
        LaneOutlet{.pool = std::make_shared<LanePool>(SharedPool::Memory{mapping}, sizes),
                   .wake_gateway = wake,
                   .sends_in_batches = true});
  }

  void fill_the_busy_lane() {
    for (auto room = busy_lane.reserve(); !room.empty(); room = busy_lane.reserve()) {
      EXPECT_EQ(quiet->pool->streaming(), 0U);
      busy_lane.send(room.size(), SendReason::full);
    }
    writer->finish_turn();
  }

  int quiet_wakings = 0;
  std::shared_ptr<LaneOutlet> busy = make_outlet([] {});
  std::shared_ptr<LaneOutlet> quiet = make_outlet([this] { ++quiet_wakings; });
  std::shared_ptr<LaneWriter> writer = std::make_shared<LaneWriter>(std::vector{busy, quiet});
  LaneLink busy_lane{busy, 0, writer};
  LaneLink quiet_lane{quiet, 0, writer};
};

TEST_F(TwoGateways, ARefusedWriterPromisesMoreToBothUntilItsStreamEnds) {
  fill_the_busy_lane();
  EXPECT_NE(quiet->pool->streaming(), 0U);

  busy_lane.send(0, SendReason::last);
  ASSERT_FALSE(quiet_lane.reserve().empty());
  EXPECT_EQ(quiet_lane.send(record_bytes, SendReason::last), Holding::begun);
  EXPECT_EQ(quiet_wakings, 0);
  writer->finish_turn();
  EXPECT_EQ(busy->pool->streaming() | quiet->pool->streaming(), 0U);
  EXPECT_EQ(quiet_wakings, 1);
}

}  // namespace
}  // namespace relay
