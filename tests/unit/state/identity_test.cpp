#include "state/identity.hpp"

#include <gtest/gtest.h>

namespace relay::state {
namespace {

using Kind = Identity::Kind;

std::shared_ptr<Store> numbered(std::int64_t number) {
  auto store = std::make_shared<Store>();
  store->number = number;
  return store;
}

/// The job has made and used that many Checkpoints. A lineage is 100 times its number.
Custody newcomer_to(std::int64_t made, const std::vector<std::int64_t>& live_numbers) {
  Custody custody;
  custody.used = {.made = made, .is_complete = true};
  for (const std::int64_t number : live_numbers) {
    auto& store = custody.inherited[100 * number] = std::make_shared<Store>();
    store->number = number;
    store->confirmed_phases = number;
  }
  return custody;
}

Identity identity_of(const Custody& custody, std::int64_t number, std::int64_t made) {
  return identify(custody, *numbered(number), /*first_generation=*/1, made);
}

TEST(Identity, ANewcomerThatHasMadeAllCheckpointsKnowsEach) {
  const Custody custody = newcomer_to(2, {1, 2});
  EXPECT_EQ(identity_of(custody, 1, 2).lineage, 100U);
  EXPECT_EQ(identity_of(custody, 2, 2).lineage, 200U);
}

TEST(Identity, OneThatMayHaveSkippedSomeDoesNotGuess) {
  EXPECT_EQ(identity_of(newcomer_to(2, {1, 2}), 1, 1).kind, Kind::unknown);
  EXPECT_EQ(identity_of(newcomer_to(2, {2}), 1, 1).kind, Kind::unknown);
}

TEST(Identity, NorDoesOneThatHasMadeMoreThanTheJob) {
  EXPECT_EQ(identity_of(newcomer_to(1, {1}), 2, 2).kind, Kind::unknown);
}

TEST(Identity, ANewcomerAtAnotherStageIsRefused) {
  EXPECT_THROW(require_same_number(*numbered(1), {Kind::restored, 200, 2}), MisuseError);
}

TEST(Identity, TheOneAfterAnInheritanceIsUnused) {
  Custody custody = newcomer_to(1, {1});
  const auto store = numbered(1);
  match(custody, store, {Kind::restored, 100, 1});
  custody.is_new = false;
  EXPECT_EQ(store->confirmed_phases, 1U);
  EXPECT_EQ(identity_of(custody, 2, 2).kind, Kind::unused);
}

TEST(Identity, OneThatHasNotCaughtUpTakesNothingForUnused) {
  Custody custody;
  custody.used = {};
  EXPECT_EQ(identity_of(custody, 1, 1).kind, Kind::unknown);
}

TEST(Identity, AVeteranOverrulesANewcomerThatIsRankZero) {
  const std::vector<Identity> by_rank{{Kind::inherited, 100, 1}, {Kind::unused, 0, 2}};
  const std::vector<StoreReport> reports{{.first_generation = 1}, {}};
  EXPECT_EQ(choose_witness(by_rank, reports), 1);
}

TEST(Identity, CommitsOfTwoStoresNeverMeetInOneRestore) {
  const std::vector<Identity> by_rank{{Kind::restored, 100, 1}, {Kind::restored, 200, 2}};
  EXPECT_THROW(choose_witness(by_rank, std::vector<StoreReport>(2)), MisuseError);
}

TEST(Identity, ANewCheckpointsNeverBecomesOneThatTheProcessHadBefore) {
  Custody custody;
  match(custody, numbered(1), {Kind::unused, 100, 1});
  EXPECT_THROW(match(custody, numbered(2), {Kind::restored, 100, 1}), MisuseError);
}

TEST(Identity, ThoseThatStayDecideWhetherAStoreIsRetired) {
  const std::vector<StoreReport> reports{{.is_leaving = true, .kept = {100}, .destroyed = {200}},
                                         {.kept = {200}, .destroyed = {100}}};
  EXPECT_EQ(merge_reports(reports).retired, std::vector<std::uint64_t>{100});
}

}  // namespace
}  // namespace relay::state
