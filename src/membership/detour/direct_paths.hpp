// The failure detector's peers, as the parts of a detour use them.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "membership/agent_list.hpp"
#include "membership/detector/own_message.hpp"
#include "membership/detector/peer.hpp"

namespace relay::detour {

struct DirectPaths {
  detector::Context context;
  std::map<AgentId, detector::Peer> peers;
  /// Only these are asked to be thirds.
  std::shared_ptr<const AgentList> members = std::make_shared<const AgentList>();
  /// Those whose farewells have said that they go on serving as thirds.
  std::set<AgentId> serving_leavers{};
  /// This agent has handed over, and the quorum of the rest may hang on its farewell.
  bool must_be_heard = false;

  bool is_serving_leaver(const detector::Peer& peer) const {
    return peer.is_leaving() && serving_leavers.contains(peer.address().id);
  }
  /// Null if it is unknown.
  detector::Peer* find(AgentId id) {
    const auto found = peers.find(id);
    return found == peers.end() ? nullptr : &found->second;
  }
  void send(AgentId id, PeerMessage::Body body, Time now) {
    if (detector::Peer* const peer = find(id))
      peer->send_aside(detector::own_message(std::move(body)), now);
  }
  /// How long a third that runs may take to answer.
  Duration patience_with(AgentId third) {
    constexpr Duration on_a_fast_network = 500ms;
    const detector::Peer* const peer = find(third);
    return on_a_fast_network + 3 * (peer != nullptr ? peer->status().latency : 0s);
  }
  /// A later answer may have lain somewhere, and tells little of the present.
  Time in_time_until(AgentId third, Time asked_at) {
    return asked_at + std::max(patience_with(third), context.timing.timeout / 4);
  }
};

/// Messages get through in both directions, or would if the peer were not paused.
inline bool is_sound(const PeerStatus& status) {
  return !status.is_absent() && !status.has_closed && !status.is_late && !status.is_held_up &&
         status.is_callable && !status.may_take_no_data;
}

/// An answer's own word on when it was asked for.
inline Time asked_at(Duration::rep ticks, Time now) {
  return std::clamp(Time{Duration{ticks}}, Time{}, now);
}

}  // namespace relay::detour
