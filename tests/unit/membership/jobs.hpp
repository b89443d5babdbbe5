// Small rosters and sets for the tests of membership.
#pragma once

#include <initializer_list>

#include "membership/network.hpp"
#include "roster/rank_set.hpp"
#include "roster/roster.hpp"

namespace relay::test {

inline RankSet set_of(std::initializer_list<Rank> ranks) {
  RankSet set;
  for (const Rank rank : ranks) set.insert(rank);
  return set;
}

/// Generation 0, with one process and one agent on each node. Their ids are the rank plus one.
inline Roster spread_roster(int size) {
  std::vector<Member> members;
  for (Rank rank = 0; rank < size; ++rank) {
    const auto key = static_cast<std::uint64_t>(rank + 1);
    members.push_back({.incarnation = key, .launch_rank = rank, .node_key = key, .agent = key});
  }
  return Roster::first(1, members);
}

/// For a mesh whose messages go nowhere.
struct NoNetwork : Network {
  std::unique_ptr<Connection> dial(const AgentAddress&) override { return nullptr; }
  std::vector<Call> accept(Time) override { return {}; }
};

}  // namespace relay::test
