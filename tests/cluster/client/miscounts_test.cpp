// An update that is lost, doubled or altered inside Relay fails the phase everywhere, before
// anybody is done.
#include <gmock/gmock.h>

#include <optional>
#include <utility>
#include <vector>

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

/// A container's chute, with an error planted between the conveyor and the part.
class PlantedErrors : public UpdatesScenario {
 protected:
  using Update = relay::detail::UpdateRecord<std::uint64_t, std::uint64_t, /*IsErasable=*/false>;

  /// Rank 1 calls damage(updates) for its first batch.
  void expect_failure(auto damage) {
    const relay::detail::WalkGuard guard{job};
    bool is_due = false;
    const auto sort_out = [&](const relay::detail::Records& batch) {
      std::vector<Update> pulled;
      for (const auto& [update, from] : relay::Arrivals<Update>{batch}) pulled.push_back(update);
      if (std::exchange(is_due, false)) damage(pulled);
      chute_->count_pulled({.first = reinterpret_cast<const std::byte*>(pulled.data()),
                            .count = pulled.size(),
                            .record_bytes = sizeof(Update)});
    };
    chute_.emplace(updates, relay::UpdateOptions{}, guard, sort_out, [](auto /*batch*/) {});
    chute_->send(next_rank(), {0, 1});
    finish();

    is_due = self == 1;
    chute_->send(next_rank(), {0, 1});
    ASSERT_EQ(updates.finish(), relay::Status::failed);
    EXPECT_EQ(updates.failure().value().reason, relay::Reason::aborted);
    EXPECT_THAT(updates.failure().value().message,
                testing::HasSubstr("failed the check \"updates made equal updates applied\""));
    chute_.reset();
    expect_recovery(ranks);
  }

 private:
  std::optional<relay::detail::PartChute<Update>> chute_;
};

TEST_F(PlantedErrors, ALostUpdateFailsThePhase) {
  expect_failure([](std::vector<Update>& pulled) { pulled.pop_back(); });
}

TEST_F(PlantedErrors, ADoubledUpdateFailsThePhase) {
  expect_failure([](std::vector<Update>& pulled) { pulled.push_back(pulled.front()); });
}

TEST_F(PlantedErrors, AnAlteredKeyFailsThePhase) {
  expect_failure([](std::vector<Update>& pulled) { pulled.front().local_key ^= 1UL << 40; });
}

}  // namespace
}  // namespace cluster
