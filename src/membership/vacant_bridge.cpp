#include "membership/vacant_bridge.hpp"

#include <algorithm>

#include "membership/bridges.hpp"

namespace relay {
namespace {

/// For the ends to report their dead paths, and for another bridge to say that it is vacant too.
constexpr Duration time_to_hear = 400ms;

}  // namespace

void VacantBridge::step(Time now) {
  deadline_ = {};
  if (context_.processes.has_member()) vacated_at_ = never;
  is_needed_ = !context_.processes.has_member() &&
               (context_.membership
                    ? is_needed_in_its_generation(now)
                    : std::ranges::count(context_.roster().bridges, context_.mesh.self().id) > 0);
}

void VacantBridge::close_generation() {
  const Electorate& electorate = context_.electorate();
  earlier_dead_paths_.clear();
  for (const auto& [end, other_ends] : known_dead_paths(context_.membership->known())) {
    for (const int other : other_ends.ranks())
      earlier_dead_paths_.emplace(electorate.id_of(end), electorate.id_of(other));
  }
}

bool VacantBridge::is_needed_in_its_generation(Time now) {
  const Membership& membership = *context_.membership;
  const Findings& known = membership.known();
  vacated_at_ = std::min(vacated_at_, now);
  if (!membership.needs_own_vote(/*can_be_replaced=*/false) || !known.staying.contains(known.self))
    return false;
  AgentSet occupied;
  for (const int agent : (known.staying - known.written_off() - known.left).ranks()) {
    if (agent != known.self && !known.lost.includes(known.electorate.ranks_of(agent)))
      occupied.insert(agent);
  }
  const auto is_between_members = [&](const auto& paths) {
    return occupied.contains(paths.first) && paths.second - occupied != paths.second;
  };
  const auto is_occupied = [&](AgentId id) {
    const std::optional<int> agent = known.electorate.number_of(id);
    return agent && occupied.contains(*agent);
  };
  const auto was_between_members = [&](const auto& path) {
    return is_occupied(path.first) && is_occupied(path.second);
  };
  if ((std::ranges::any_of(known_dead_paths(known), is_between_members) ||
       std::ranges::any_of(earlier_dead_paths_, was_between_members)) &&
      !deadline_.has_come(vacated_at_ + time_to_hear, now))
    return true;
  AgentSet self;
  self.insert(known.self);
  return objection_to_parting(self, occupied, known).has_value();
}

std::vector<AgentId> VacantBridge::bridges_left() const {
  std::vector<AgentId> bridges = context_.roster().bridges;
  std::erase_if(bridges, [&](AgentId bridge) {
    const PeerStatus& status = context_.mesh.status_of(bridge);
    return status.is_absent() || !status.worked_at;
  });
  return bridges;
}

}  // namespace relay
