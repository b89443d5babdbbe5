// A roster's image reads back whole, and bad memory is refused.
#include "roster/shared_roster.hpp"

#include <gtest/gtest.h>

#include "channel/wire.hpp"
#include "os/mapping.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// Three nodes, whose ranks alternate, with two addresses each.
Roster sample() {
  std::vector<Member> members;
  for (Rank rank = 0; rank < 12; ++rank) {
    const std::uint64_t node = rank % 3;
    members.push_back({~static_cast<std::uint64_t>(rank), rank, ~node, concat("node", node),
                       concat("10.0.", rank % 2, '.', node), 40000, node + 1});
  }
  return Roster::first(7, std::move(members), {{1, "10.0.0.0", 5}});
}

SharedRoster as_mapped(const Roster& roster) {
  std::optional<SharedRoster> mapped = SharedRoster::map(SharedRoster::share(roster));
  if (!mapped) throw std::runtime_error("the image was refused");
  return *mapped;
}

TEST(SharedRoster, ReadsBackWhole) {
  const Roster roster = sample();
  const SharedRoster shared = as_mapped(roster);
  EXPECT_EQ(wire::encode(shared.to_roster()), wire::encode(roster));
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    EXPECT_EQ(shared.rank_of(roster.members[rank].incarnation), rank);
    EXPECT_EQ(shared.shape().node_of(rank), rank % 3);
  }
  EXPECT_EQ(shared.rank_of(5), Roster::newcomer);
  EXPECT_EQ(shared.ranks_of(2).ranks(), (std::vector{1, 4, 7, 10}));
}

TEST(SharedRoster, ShowsAnInterimsSeatsAmongTheRest) {
  Succession succession;
  for (const Rank rank : {1, 5}) succession.lost.insert(rank);
  succession.unlisted.insert(5);
  const Roster roster = sample().after(succession);
  const SharedRoster shared = as_mapped(roster);
  EXPECT_EQ(wire::encode(shared.to_roster()), wire::encode(roster.shown()));
  EXPECT_EQ(shared.generation, 1);
  EXPECT_EQ(shared.interim_seats().ranks(), std::vector{4});
  EXPECT_EQ(shared.shown_ranks(succession.lost).ranks(), (std::vector{1, 6}));
}

TEST(SharedRoster, RefusesAnImageThatPointsOutsideItself) {
  // The number of ranks, the first row's site and node, and the first entry of the index.
  for (const int offset : {3, 22, 26, 8 + 12 * 28 + 2}) {
    const os::Descriptor memory = SharedRoster::share(sample());
    os::Mapping::shared(memory).bytes()[offset] = std::byte{1};
    EXPECT_FALSE(SharedRoster::map(memory)) << offset;
  }
  EXPECT_FALSE(SharedRoster::map(os::make_shared_memory(4)));
}

}  // namespace
}  // namespace relay
