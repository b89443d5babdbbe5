#include "membership/roster.hpp"

#include <algorithm>
#include <unordered_map>

namespace relay {

Roster Roster::first(std::uint64_t id, std::vector<Member> members) {
  Roster roster{.id = id, .members = std::move(members)};
  roster.launch_size = roster.size();
  roster.previous_ranks.assign(roster.members.size(), newcomer);
  return roster;
}

Shape Roster::shape() const {
  std::unordered_map<std::uint64_t, int> node_of_key;
  std::vector<int> node_of_rank;
  for (const Member& member : members) {
    const int next_node = static_cast<int>(node_of_key.size());
    node_of_rank.push_back(node_of_key.try_emplace(member.node_key, next_node).first->second);
  }
  return Shape{std::move(node_of_rank)};
}

Rank Roster::rank_of(std::uint64_t incarnation) const {
  const auto found = std::ranges::find(members, incarnation, &Member::incarnation);
  return found == members.end() ? newcomer : static_cast<Rank>(found - members.begin());
}

bool Roster::mixes_veterans_and_newcomers() const {
  const auto newcomers = std::ranges::count(previous_ranks, newcomer);
  return newcomers > 0 && newcomers < size();
}

bool Roster::is_well_formed() const {
  return !members.empty() && previous_ranks.size() == members.size() && generation >= 0 &&
         launch_size > 0;
}

}  // namespace relay
