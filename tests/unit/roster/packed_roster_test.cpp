// A packed roster reads back, is small, and cannot be made to swell.
#include "roster/packed_roster.hpp"

#include <gtest/gtest.h>

#include "channel/wire.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

Roster roster_of_nodes(int nodes, int width) {
  std::vector<Member> members;
  for (Rank rank = 0; rank < nodes * width; ++rank) {
    const int node = rank / width;
    members.push_back({~std::uint64_t(rank), rank, ~std::uint64_t(node), concat("node", node),
                       concat("10.0.", node / 250, '.', node % 250), 40000, ~AgentId(node)});
  }
  return Roster::first(7, std::move(members));
}

TEST(PackedRoster, ComesBackAsItWasWithVeteransAndANewcomerElsewhere) {
  Succession succession{.applicants = {{99, 5, 1, "spare", "10.1.1.1", 9, 8}},
                        .agents = {{8, "10.1.1.1", 10}}};
  succession.lost.insert(5);
  const Roster roster = roster_of_nodes(3, 4).after(succession);
  const auto received = wire::decode<PackedRoster>(wire::encode(PackedRoster{roster}));
  EXPECT_EQ(wire::encode(received.value().unpack().value()), wire::encode(roster));
}

TEST(PackedRoster, IsAThirdOfTheSizeAtSixteenProcessesANode) {
  const Roster roster = roster_of_nodes(1000, 16);
  const std::size_t packed_bytes = wire::encode(PackedRoster{roster}).size();
  EXPECT_LT(packed_bytes, wire::encode(roster).size() * 35 / 100);
}

TEST(PackedRoster, SaysEachAddressOfANodeOnce) {
  Roster roster = roster_of_nodes(2, 128);
  const std::size_t bytes_with_one = wire::encode(PackedRoster{roster}).size();
  for (Rank rank = 0; rank < roster.size(); rank += 2) roster.members[rank].ip += '0';
  EXPECT_LT(wire::encode(PackedRoster{roster}).size(), bytes_with_one + 64);
  EXPECT_EQ(PackedRoster{roster}.unpack().value().members, roster.members);
}

TEST(PackedRoster, RefusesANameThatWouldSwellWithEverySeat) {
  Roster roster = roster_of_nodes(1, 1);
  roster.members.front().host.resize(max_text_bytes + 1);
  EXPECT_FALSE(PackedRoster{roster}.unpack());
}

}  // namespace
}  // namespace relay
