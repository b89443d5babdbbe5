// Each member of disjoint sets learns the lowest that it has been joined to.
#include <gmock/gmock.h>

#include <csignal>
#include <utility>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using Word = std::uint64_t;

constexpr Word members = 3000;

class DisjointSets : public UpdatesScenario {
 protected:
  /// Chains, which make the deepest trees.
  static void join_at_distance(relay::DisjointSets& sets, const relay::Job& now, Word distance) {
    for (Word member = now.rank(); member + distance < members; member += now.size()) {
      sets.join(member, member + distance);
    }
  }

  static void expect_sets(const relay::DisjointSets& sets, const relay::Job& now, Word count) {
    for (Word member = 0; member < members; ++member) {
      if (sets.owner(member) != now.rank()) continue;
      ASSERT_THAT(sets.local().find(member), testing::Pointee(member % count)) << member;
    }
  }
};

TEST_F(DisjointSets, MergeFromPhaseToPhaseAndFromHandlers) {
  const relay::Array<Word> alike{updates, members};
  relay::DisjointSets sets{updates, members, tight};
  relay::Mailbox<Word> joiner{updates, [&](Word one, relay::Rank /*from*/) { sets.join(one, 0); }};
  for (const auto& [distance, count] : {std::pair<Word, Word>{0, members}, {12, 12}, {10, 2}}) {
    join_at_distance(sets, job, distance);
    ASSERT_EQ(sets.finish(), Status::done);
    expect_sets(sets, job, count);
  }
  joiner.send(next_rank(), members - 1);
  ASSERT_EQ(sets.finish(), Status::done);
  expect_sets(sets, job, 1);
}

TEST_F(DisjointSets, ShowOnlyWhatAFinishHasFound) {
  relay::DisjointSets sets{updates, members, tight};
  EXPECT_THROW(sets.join(members, 0), relay::MisuseError);
  EXPECT_THROW(sets.local(), relay::MisuseError);
  ASSERT_EQ(sets.finish(), Status::done);
  sets.local().for_each(
      [&](Word member, Word lowest) { sets.join(member, (lowest + 3) % members); });
  finish();
  expect_sets(sets, job, members);
  ASSERT_EQ(sets.finish(), Status::done);
  expect_sets(sets, job, 3);
}

TEST_F(DisjointSets, AStateKeepsThemThroughALoss) {
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    relay::DisjointSets sets{phases, members};
    const relay::Array<Word> alike{phases, members};
    relay::State state{checkpoints, phases};
    const auto join = [&](Word phase) { join_at_distance(sets, now, phase == 0 ? 15 : 10); };
    if (state.run(2, join) == Status::failed) return Status::failed;
    if (now.generation() == 0 && now.rank() == 1) static_cast<void>(std::raise(SIGKILL));
    if (sets.finish() == Status::failed) {
      EXPECT_THAT(phases.failure().value().lost, testing::ElementsAre(1));
      return Status::failed;
    }
    EXPECT_EQ(now.size(), ranks - 1);
    expect_sets(sets, now, 5);
    return phases.finish();
  });
  EXPECT_FALSE(failure);
}

}  // namespace
}  // namespace cluster
