#include "membership/tempo.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"
#include "membership/membership.hpp"

namespace relay::test {
namespace {

constexpr Time start = Time{} + 1h;

/// How long a process that has just told a peer waits before it tells that peer again.
Duration gap_between_words(const Shape& shape, Rank self, Rank peer) {
  Pacer pacer{shape, self};
  EXPECT_TRUE(pacer.admit(peer, /*was_ever_told=*/false, start));
  EXPECT_EQ(pacer.end_round(start), never);
  EXPECT_FALSE(pacer.admit(peer, /*was_ever_told=*/true, start));
  const Time due = pacer.end_round(start);
  EXPECT_TRUE(pacer.admit(peer, /*was_ever_told=*/true, due));
  return due - start;
}

TEST(Tempo, InASmallJobEveryConnectionIsBrisk) {
  EXPECT_EQ(gap_between_words(Shape::even(256, 16), 15, 31), 10ms);
}

TEST(Tempo, InALargeJobOnlyANodesSpeakersHurryAcrossTheNetwork) {
  const Shape shape = Shape::even(4096, 256);
  EXPECT_EQ(gap_between_words(shape, 2, 18), 30ms);
  EXPECT_EQ(gap_between_words(shape, 15, 0), 30ms);
  EXPECT_EQ(gap_between_words(shape, 15, 31), 750ms);
}

TEST(Tempo, ALargeJobSeeksNobodyWhileItsRollCallGrows) {
  const Roster roster = spread_roster(1024);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 0, ledger};
  Gossip gossip;
  Time now = start;
  for (Rank rank = 100; rank < 120; ++rank, now += 100ms) {
    gossip.roll_call.answered.insert(rank);
    membership.hear(100, gossip, now);
    membership.tick(now);
    EXPECT_TRUE(membership.ranks_to_seek(now + 99ms).empty());
  }
  EXPECT_FALSE(membership.ranks_to_seek(now + 1s).empty());
}

TEST(Tempo, ALargeJobDoesNotNameTheAccusedWhileAnswersStillComeIn) {
  const Roster roster = spread_roster(1024);
  const Shape shape = roster.shape();
  Ledger ledger;
  Membership membership{roster, shape, 0, ledger};
  Gossip gossip;
  for (int node = 0; node < 1023; ++node) gossip.view.add(Complaint{1023, node});
  Time now = start;
  for (Rank rank = 1023; rank > 0; --rank, now += 10ms) {
    gossip.roll_call.present.insert(rank);
    membership.hear(1, gossip, now);
    membership.tick(now);
  }
  membership.tick(now + 1s);
  EXPECT_EQ(membership.gossip().view.lost, set_of({1023}));
}

}  // namespace
}  // namespace relay::test
