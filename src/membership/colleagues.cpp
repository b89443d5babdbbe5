#include "membership/colleagues.hpp"

#include <algorithm>
#include <utility>

namespace relay {

Colleagues::Colleagues(const Roster& roster, const Electorate& electorate, Mesh& mesh)
    : roster_(roster),
      electorate_(electorate),
      mesh_(mesh),
      self_(electorate.number_of(mesh.self().id).value()) {
  mesh.set_members(electorate.list());
}

Duration Colleagues::latency_of(const AgentSet& agents) const {
  Duration most{};
  for (const int agent : agents.ranks()) most = std::max(most, status_of(agent).latency);
  return most;
}

bool Colleagues::are_paused(const AgentSet& agents, Time since, Time now) {
  bool are_all = true;
  for (const int agent : agents.ranks()) {
    if (agent != self_) are_all &= is_paused(agent, since, now);
  }
  return are_all;
}

void Colleagues::send(int agent, PeerMessage::Body message, Time now) {
  mesh_.send(electorate_.id_of(agent), encode(std::move(message)), now);
}

void Colleagues::send(const AgentSet& agents, PeerMessage::Body message, Time now) {
  if (agents.empty()) return;
  const wire::Bytes bytes = encode(std::move(message));
  for (const int agent : agents.ranks()) mesh_.send(electorate_.id_of(agent), bytes, now);
}

wire::Bytes Colleagues::encode(PeerMessage::Body message) const {
  return wire::encode(PeerMessage{roster_.id, roster_.generation, std::move(message)});
}

}  // namespace relay
