// Where a commit puts its pieces while some processes are leaving.
#include "state/commit_places.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "state/store.hpp"

namespace relay::state {
namespace {

constexpr int copies = 2;

Sites hosts_of_two(int hosts) {
  std::vector<int> host_of_rank;
  for (int host = 0; host < hosts; ++host) host_of_rank.insert(host_of_rank.end(), 2, host);
  return {host_of_rank, host_of_rank, host_of_rank};
}

TEST(CommitPlaces, LeaversHoldNothing) {
  const std::vector<Rank> leavers{0, 1, 10, 11};
  const auto is_a_stayer = testing::Not(testing::AnyOfArray(leavers));
  for (Rank rank = 0; rank < 24; ++rank) {
    const CommitPlaces places = place_commit(hosts_of_two(12), rank, copies, leavers);
    EXPECT_THAT(places.holders_by_shard, testing::Each(testing::Each(is_a_stayer)));
    for (const StripeSeat& seat : places.stripes.seats)
      EXPECT_THAT(seat.holders, testing::Each(is_a_stayer));
    EXPECT_EQ(places.stripes.seats.empty(), places.is_leaver);
  }
}

TEST(CommitPlaces, EachShardOfALeaverTravelsOnceAndEndsOnThreeHosts) {
  const Sites sites = hosts_of_two(8);
  const std::vector<Rank> leavers{6, 7};
  std::map<Rank, int> adoptions_by_rank;
  for (const Rank leaver : leavers) {
    const CommitPlaces own = place_commit(sites, leaver, copies, leavers);
    for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
      ASSERT_EQ(own.holders_by_shard[shard].size(), 1U);
      const Rank adopter = own.holders_by_shard[shard].front();
      const CommitPlaces theirs = place_commit(sites, adopter, copies, leavers);
      EXPECT_THAT(theirs.adoptions, testing::Contains(testing::FieldsAre(leaver, shard)));
      std::set<int> hosts{sites.nodes[adopter]};
      for (const Rank holder : theirs.holders_by_shard[shard]) hosts.insert(sites.nodes[holder]);
      EXPECT_EQ(hosts.size(), copies + 1U);
      EXPECT_LE(++adoptions_by_rank[adopter], 3);
    }
  }
}

TEST(CommitPlaces, LeaversStillHoldCopiesIfTooFewStay) {
  const std::vector<Rank> half{0, 1, 2, 3, 4, 5, 6, 7};
  EXPECT_THAT(place_commit(hosts_of_two(8), 0, copies, half).leavers, testing::IsEmpty());
  const std::vector<int> small_third{0, 0, 0, 0, 1, 1, 1, 1, 2};
  const std::vector<Rank> last{8};
  EXPECT_THAT(place_commit({small_third, small_third, small_third}, 0, copies, last).leavers,
              testing::IsEmpty());
}

}  // namespace
}  // namespace relay::state
