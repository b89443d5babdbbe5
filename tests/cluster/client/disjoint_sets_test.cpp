// Each member of disjoint sets learns the lowest that it has been joined to.
#include <gmock/gmock.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <csignal>
#include <numeric>
#include <random>
#include <utility>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using Word = std::uint64_t;

constexpr Word members = 3000;

/// By all of this process's open connections.
Word packets_sent() {
  Word packets = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      packets += info.tcpi_data_segs_out;
  }
  return packets;
}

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

TEST_F(DisjointSets, LongWalksAmongOtherJoinsAgreeWithASerialAnswer) {
  constexpr Word size = 40'000;
  for (Word seed = 1; seed <= 4; ++seed) {
    relay::DisjointSets sets{updates, size, seed % 2 == 0 ? tight : relay::UpdateOptions{}};
    std::vector<Word> parents(size);
    std::iota(parents.begin(), parents.end(), 0);
    const auto lowest_of = [&](Word member) {
      while (parents[member] != member) member = parents[member] = parents[parents[member]];
      return member;
    };
    std::mt19937_64 random{seed};
    const auto join = [&](Word one, Word other) {
      if (random() % ranks == self) sets.join(one, other);
      const auto [lower, upper] = std::minmax({lowest_of(one), lowest_of(other)});
      parents[upper] = lower;
    };
    for (Word member = seed; member < size; ++member) {
      if (random() % 2000 != 0) join(member - seed, member);
      if (random() % 4000 == 0) join(member, random() % size);
    }
    finish();
    for (int step = 0; step < 5; ++step) join(size - 1 - step * size / 5, random() % size);
    ASSERT_EQ(sets.finish(), Status::done);
    sets.local().for_each([&](Word member, Word lowest) { ASSERT_EQ(lowest, lowest_of(member)); });
  }
}

TEST_F(DisjointSets, AJoinThatClosesALongPathTakesFarFewerTripsThanItHasMembers) {
  constexpr Word size = 200'000;
  relay::DisjointSets sets{updates, size};
  for (Word member = self + 1; member < size; member += ranks) sets.join(member - 1, member);
  finish();
  if (self == 0) sets.join(size - 1, 0);
  ASSERT_EQ(sets.finish(), Status::done);
  EXPECT_THAT(sets.local().values(), testing::Each(0));
  EXPECT_LT(packets_sent(), size / ranks / 2);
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
  constexpr int victims = 3;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    relay::DisjointSets sets{phases, members};
    const relay::Array<Word> alike{phases, members};
    relay::State state{checkpoints, phases};
    const auto join = [&](Word phase) { join_at_distance(sets, now, phase == 0 ? 15 : 10); };
    if (state.run(2, join) == Status::failed) return Status::failed;
    // Each victim goes through one more of the phases within the others' finish(). So the second
    // dies while they ask for grandparents, and the third when they have half flattened their
    // trees.
    if (std::cmp_less(now.generation(), victims) && now.rank() == 1) {
      for (auto left = now.generation(); left > 0; --left) static_cast<void>(phases.finish());
      static_cast<void>(std::raise(SIGKILL));
    }
    if (sets.finish() == Status::failed) {
      EXPECT_THAT(phases.failure().value().lost, testing::ElementsAre(1));
      EXPECT_THROW(sets.local(), relay::MisuseError);
      return Status::failed;
    }
    EXPECT_EQ(now.size(), ranks - victims);
    expect_sets(sets, now, 5);
    return phases.finish();
  });
  EXPECT_FALSE(failure);
}

}  // namespace
}  // namespace cluster
