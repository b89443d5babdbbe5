// Small rosters and sets for the tests of membership.
#pragma once

#include <initializer_list>

#include "link/callee.hpp"
#include "membership/rank_set.hpp"
#include "membership/roster.hpp"

namespace relay::test {

inline RankSet set_of(std::initializer_list<Rank> ranks) {
  RankSet set;
  for (const Rank rank : ranks) set.insert(rank);
  return set;
}

/// Generation 0, with one process on each node.
inline Roster spread_roster(int size) {
  std::vector<Member> members;
  for (Rank rank = 0; rank < size; ++rank) {
    const auto key = static_cast<std::uint64_t>(rank + 1);
    members.push_back({.incarnation = key, .launch_rank = rank, .node_key = key});
  }
  return Roster::first(1, members);
}

/// For one listener that stands in for all the members of a spread_roster().
inline Callees callees_of_all(int size) {
  Callees callees;
  for (const Member& member : spread_roster(size).members) {
    const Callees own = callees_of_process(member.incarnation);
    callees.insert(callees.end(), own.begin(), own.end());
  }
  return callees;
}

}  // namespace relay::test
