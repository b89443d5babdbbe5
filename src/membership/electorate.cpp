#include "membership/electorate.hpp"

#include <algorithm>
#include <span>
#include <unordered_set>

namespace relay {

Electorate::Electorate(const Roster& roster) {
  std::unordered_set<std::uint64_t> nodes;
  std::unordered_map<AgentId, int> numbers;
  const auto enrol = [&](const Member& member) -> Entry& {
    const auto [entry, is_new] = numbers.try_emplace(member.agent, size());
    if (is_new) agents_.push_back({member.agent});
    everyone_.insert(entry->second);
    Entry& agent = agents_[entry->second];
    agent.votes += nodes.insert(member.node_key).second ? 1 : 0;
    return agent;
  };
  std::span<const Member> awaited;
  if (roster.interim) awaited = roster.interim->awaited;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const Member& member = roster.members[rank];
    for (; !awaited.empty() && awaited.front().launch_rank < member.launch_rank;
         awaited = awaited.subspan(1))
      enrol(awaited.front());
    enrol(member).ranks.insert(rank);
  }
  for (const Member& member : awaited) enrol(member);
  has_one_vote_each_ = std::ranges::count(agents_, 1, &Entry::votes) == size();

  const auto is_proven = [&](const Entry& agent) {
    return !roster.probation.ranks.includes(roster.shown_ranks(agent.ranks));
  };
  if (size() == 2 && !agents_[0].ranks.empty() && !is_proven(agents_[0]) && is_proven(agents_[1])) {
    std::swap(agents_[0], agents_[1]);
    std::swap(numbers[agents_[0].id], numbers[agents_[1].id]);
  }

  std::vector<AgentAddress> addresses;
  for (const Entry& agent : agents_) addresses.push_back({agent.id});
  for (const AgentAddress& address : roster.agents) {
    if (numbers.contains(address.id)) {
      addresses[numbers.at(address.id)] = address;
    } else if (std::ranges::count(roster.bridges, address.id) > 0) {
      addresses.push_back(address);
    }
  }
  list_ = std::make_shared<const AgentList>(std::move(addresses));
}

RankSet Electorate::ranks_of(const AgentSet& agents) const {
  RankSet ranks;
  for (const int agent : agents.ranks()) ranks.merge(ranks_of(agent));
  return ranks;
}

int Electorate::votes_of(const AgentSet& agents) const {
  if (has_one_vote_each_) return agents.count();
  int votes = 0;
  for (const int agent : agents.ranks()) votes += agents_[agent].votes;
  return votes;
}

bool Electorate::is_quorum(const AgentSet& voters, const AgentSet& left) const {
  const AgentSet counted = everyone_ - left;
  const int margin = 2 * votes_of(voters - left) - votes_of(counted);
  if (margin != 0 || counted.empty()) return margin > 0;
  return voters.contains(counted.ranks().front());
}

}  // namespace relay
