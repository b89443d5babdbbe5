// A holder of updates that loses one fails the phase everywhere, before anybody is done.
#include <gmock/gmock.h>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

class LosingDetour final : public relay::detail::Detour {
  std::size_t memory_bound_bytes() const override { return 0; }
  void begin_phase() override {}
  bool is_pending() const override { return false; }
  bool is_balanced() const override { return false; }
  void take_turn(bool /*is_ending*/) override {}
  bool intercept(relay::Rank /*from*/, std::span<const std::byte> /*item*/) override {
    return false;
  }
};

class LosingBuffer final : public relay::detail::DeferredWork {
  void begin_phase() override {}
  bool is_pending() const override { return false; }
  bool is_balanced() const override { return false; }
  void catch_up() override {}
};

class Miscounts : public UpdatesScenario {
 protected:
  void expect_failure() {
    ASSERT_EQ(updates.finish(), relay::Status::failed);
    EXPECT_THAT(updates.failure().value().message, testing::ContainsRegex("rank 1 .*than went in"));
    expect_recovery(ranks);
  }

  LosingDetour detour;
  LosingBuffer buffer;
  relay::detail::TypedChute<int> chute{
      updates, relay::detail::Reach::nowhere, {}, [](int /*item*/, relay::Rank /*from*/) {}};
};

TEST_F(Miscounts, OfADetourFailThePhase) {
  if (self == 1) chute.add_detour(detour);
  expect_failure();
}

TEST_F(Miscounts, OfATablesBufferFailThePhase) {
  if (self == 1) chute.set_deferred_work(&buffer);
  expect_failure();
}

}  // namespace
}  // namespace cluster
