#include "membership/roster.hpp"

#include <algorithm>
#include <limits>
#include <set>
#include <unordered_map>

#include "link/checksum.hpp"

namespace relay {

Roster Roster::first(std::uint64_t id, std::vector<Member> members,
                     std::vector<AgentAddress> agents) {
  Roster roster{.id = id, .members = std::move(members), .agents = std::move(agents)};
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

Roster Roster::after(const Succession& succession) const {
  struct Seat {
    const Member* member;
    Rank previous_rank;
  };
  std::vector<Seat> seats;
  std::set<Rank> launch_ranks;
  for (Rank rank = 0; rank < size(); ++rank) {
    if (succession.lost.contains(rank)) continue;
    seats.push_back({&members[rank], rank});
    launch_ranks.insert(members[rank].launch_rank);
  }

  // In this order, replacements come before spares.
  std::vector<Member> applicants = succession.applicants;
  std::ranges::stable_sort(applicants, {}, &Member::launch_rank);
  for (const Member& applicant : applicants) {
    if (std::ssize(seats) < launch_size && launch_ranks.insert(applicant.launch_rank).second) {
      seats.push_back({&applicant, newcomer});
    }
  }
  std::ranges::stable_sort(seats, {}, [](const Seat& seat) { return seat.member->launch_rank; });

  Roster next{.generation = generation + 1, .launch_size = launch_size, .previous_id = id};
  std::vector<std::uint64_t> incarnations;
  std::set<AgentId> staying;
  for (const Seat& seat : seats) {
    next.members.push_back(*seat.member);
    next.previous_ranks.push_back(seat.previous_rank);
    incarnations.push_back(seat.member->incarnation);
    staying.insert(seat.member->agent);
  }
  next.id = checksum(std::as_bytes(std::span{incarnations}), id);
  for (const auto* const known : {&agents, &succession.agents}) {
    for (const AgentAddress& agent : *known) {
      if (staying.erase(agent.id) > 0) next.agents.push_back(agent);
    }
  }
  return next;
}

bool Roster::is_well_formed() const {
  return !members.empty() && previous_ranks.size() == members.size() && generation >= 0 &&
         generation < std::numeric_limits<int>::max() && launch_size > 0;
}

}  // namespace relay
