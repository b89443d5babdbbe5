// A holder of updates that loses one fails the phase everywhere, before anybody is done.
#include <gmock/gmock.h>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

class LosingHolder final : public relay::detail::Holder {
  const char* name() const override { return "a leaky place"; }
  Count count() const override { return {.in = 2, .out = 1}; }
  bool is_pending() const override { return false; }
};

class Miscounts : public UpdatesScenario {
 protected:
  void expect_failure() {
    ASSERT_EQ(updates.finish(), relay::Status::failed);
    EXPECT_THAT(updates.failure().value().message,
                testing::ContainsRegex("rank 1 .*a leaky place than went in"));
    expect_recovery(ranks);
  }

  LosingHolder holder;
  relay::detail::TypedChute<int> chute{
      updates, relay::detail::Reach::nowhere, {}, [](int /*item*/, relay::Rank /*from*/) {}};
};

TEST_F(Miscounts, OfAHolderFailThePhase) {
  if (self == 1) chute.add_holder(holder);
  expect_failure();
}

}  // namespace
}  // namespace cluster
