// Writers fill blocks of a gateway's pool, and the gateway takes them in and gives them back.
#include "gateway/lane_intake.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <cstring>
#include <thread>
#include <vector>

#include "link/lane_link.hpp"

namespace relay {
namespace {

constexpr int writers = 3;
constexpr int exits = 3;
constexpr int shared_blocks = 32;
constexpr std::size_t block_bytes = 80;
constexpr Duration patience = 100ms;
constexpr Time start = Time{} + 1h;
constexpr Cargo first_cargo{.epoch = 1, .item_bytes = 8, .record_bytes = 8};

class Lanes : public testing::Test {
 protected:
  explicit Lanes(bool in_batches = true) {
    const LanePool::Sizes sizes{writers, exits, writers * exits + shared_blocks, block_bytes};
    const auto mapping =
        std::make_shared<os::Mapping>(os::Mapping::anonymous(LanePool::bytes_for(sizes)));
    std::vector<std::function<void()>> wakers;
    const auto pool = std::make_shared<LanePool>(SharedPool::Memory{mapping}, sizes);
    for (int writer = 0; writer < writers; ++writer) {
      wakers.emplace_back([this, writer] { ++writer_wakings[writer]; });
      const auto outlet = std::make_shared<LaneOutlet>(
          LaneOutlet{.pool = std::make_shared<LanePool>(SharedPool::Memory{mapping}),
                     .writer = writer,
                     .wake_gateway = [this] { ++gateway_wakings; },
                     .sends_in_batches = in_batches});
      for (int exit = 0; exit < exits; ++exit) {
        lanes_.push_back(std::make_unique<LaneLink>(outlet, exit));
        lanes_.back()->begin(first_cargo);
      }
    }
    intake = std::make_unique<LaneIntake>(
        pool, std::move(wakers),
        LaneIntake::Settings{
            .wakes_in_turn = in_batches, .patience = patience, .promise_lasts = 2 * patience});
    intake->begin(first_cargo);
  }

  Link& lane(int writer, int exit) { return *lanes_[writer * exits + exit]; }

  /// Sends a full block that begins with `word`. Returns false if there is no room.
  bool send_full(int writer, int exit, std::uint64_t word = 0) {
    const std::span<std::byte> room = lane(writer, exit).reserve();
    if (room.empty()) return false;
    std::memcpy(room.data(), &word, sizeof word);
    lane(writer, exit).send(room.size(), SendReason::full);
    return true;
  }

  int fill(int writer, int exit) {
    int blocks = 0;
    while (send_full(writer, exit)) ++blocks;
    return blocks;
  }

  std::vector<LaneIntake::Delivery> take_all(Time now = start) {
    std::vector<LaneIntake::Delivery> deliveries;
    intake->look(now);
    while (const auto delivery = intake->next()) deliveries.push_back(*delivery);
    return deliveries;
  }

  int woken_writers() const {
    return static_cast<int>(
        std::ranges::count_if(writer_wakings, [](const auto& count) { return count > 0; }));
  }

  std::unique_ptr<LaneIntake> intake;
  std::array<std::atomic<int>, writers> writer_wakings{};
  std::atomic<int> gateway_wakings = 0;

 private:
  std::vector<std::unique_ptr<Link>> lanes_;
};

TEST_F(Lanes, BlocksArriveInTheOrderSentWithTheirExits) {
  for (int block = 0; block < 12; ++block) ASSERT_TRUE(send_full(block % 2, block % 3, block));
  const auto deliveries = take_all();
  ASSERT_EQ(deliveries.size(), 12U);
  for (int block = 0; block < 12; ++block) {
    EXPECT_EQ(detail::read_word(deliveries[block].block->payload.data()), std::uint64_t(block));
    EXPECT_EQ(deliveries[block].exit, block % 3);
    EXPECT_EQ(deliveries[block].items, block_bytes / first_cargo.record_bytes);
    EXPECT_TRUE(deliveries[block].is_full);
  }
}

TEST_F(Lanes, AStalledExitLeavesAQuarterOfThePoolToTheOthers) {
  for (int writer = 0; writer < writers; ++writer) fill(writer, 0);
  EXPECT_GE(fill(0, 1), shared_blocks / 4);
}

TEST_F(Lanes, ALaneKeepsMovingWhileOthersHoldEverySharedBlock) {
  fill(0, 0);
  fill(1, 1);
  take_all();
  ASSERT_EQ(intake->free_blocks(), 0);
  for (int round = 1; round <= 5; ++round) {
    ASSERT_EQ(fill(2, 2), 1);
    intake->give_back(*take_all().at(0).block);
    intake->wake_writers(start);
    EXPECT_EQ(writer_wakings[2], round);
    EXPECT_EQ(fill(1, 1), 0);
  }
}

TEST_F(Lanes, FullBlocksWakeTheGatewayOnlyForABurstOrALowPool) {
  intake->set_burst(4);
  for (int block = 0; block < 3; ++block) send_full(block, 0);
  EXPECT_EQ(gateway_wakings, 0);
  send_full(0, 0);
  EXPECT_EQ(gateway_wakings.exchange(0), 1);

  intake->set_burst(1000);
  while (intake->free_blocks() > 1) send_full(0, intake->free_blocks() % exits);
  EXPECT_GT(gateway_wakings, 0);
}

TEST_F(Lanes, AGatewayThatHasReleasedEnoughIsLeftAsleep) {
  intake->set_burst(1000);
  intake->set_leaving(shared_blocks / 2);
  fill(0, 0);
  fill(0, 1);
  ASSERT_EQ(intake->free_blocks(), 0);
  EXPECT_EQ(gateway_wakings, 0);

  intake->set_leaving(0);
  fill(1, 2);
  EXPECT_GT(gateway_wakings, 0);
}

TEST_F(Lanes, OneWriterIsWokenAtATimeAndTheOthersInTheEnd) {
  for (int writer = 0; writer < writers; ++writer) fill(writer, 0);
  const auto deliveries = take_all();
  for (int block = 0; block < 8; ++block) intake->give_back(*deliveries.at(block).block);
  EXPECT_EQ(intake->wake_writers(start), start + patience);
  EXPECT_EQ(woken_writers(), 1);
  EXPECT_EQ(intake->wake_writers(start + patience), never);
  EXPECT_EQ(woken_writers(), writers);
}

TEST_F(Lanes, BlocksOfTheNextEpochKeep) {
  const Cargo next{.epoch = 2, .item_bytes = 4, .record_bytes = 4};
  lane(0, 0).begin(next);
  send_full(0, 0);
  EXPECT_TRUE(take_all().empty());
  EXPECT_FALSE(intake->has_arrivals());
  intake->begin(next);
  EXPECT_TRUE(intake->has_arrivals());
  EXPECT_EQ(take_all().size(), 1U);
}

TEST_F(Lanes, ItemsOfAnotherSizeAreRefusedAndTheirWriterIsNamed) {
  lane(2, 0).begin({.epoch = 1, .item_bytes = 4, .record_bytes = 4});
  send_full(2, 0);
  EXPECT_TRUE(take_all().empty());
  EXPECT_EQ(intake->mismatched_writer(), 2);
}

TEST_F(Lanes, APromiseOfMoreHoldsUntilEveryLaneHasEndedOrItsWriterIsSilent) {
  send_full(0, 0);
  send_full(0, 1);
  lane(0, 0).send(0, SendReason::last);
  take_all();
  EXPECT_EQ(intake->expects_more_until(), start + 2 * patience);

  // Another writer's lone item does not renew it.
  lane(1, 0).reserve();
  lane(1, 0).send(first_cargo.record_bytes, SendReason::last);
  EXPECT_FALSE(take_all(start + patience).at(0).is_full);
  EXPECT_EQ(intake->expects_more_until(), start + 2 * patience);

  gateway_wakings = 0;
  lane(0, 1).send(0, SendReason::last);
  EXPECT_EQ(gateway_wakings, 1);
  take_all();
  EXPECT_EQ(intake->expects_more_until(), Time{});
}

class LanesOnOwnCores : public Lanes {
 protected:
  LanesOnOwnCores() : Lanes(/*in_batches=*/false) {}
};

TEST_F(LanesOnOwnCores, EachWritersBlocksArriveOnceAndInOrderWhileAllRunAtOnce) {
  constexpr std::uint64_t blocks_each = 20'000;
  std::vector<std::jthread> threads;
  threads.reserve(writers);
  for (int writer = 0; writer < writers; ++writer) {
    threads.emplace_back([this, writer] {
      for (std::uint64_t block = 0; block < blocks_each; ++block) {
        while (!send_full(writer, static_cast<int>(block % exits), block * writers + writer)) {
          std::this_thread::yield();
        }
      }
    });
  }
  std::array<std::uint64_t, writers> next{};
  for (std::uint64_t taken = 0; taken < writers * blocks_each; std::this_thread::yield()) {
    for (const LaneIntake::Delivery& delivery : take_all()) {
      const std::uint64_t word = detail::read_word(delivery.block->payload.data());
      EXPECT_EQ(word / writers, next.at(word % writers)++);
      intake->give_back(*delivery.block);
      ++taken;
    }
  }
}

}  // namespace
}  // namespace relay
