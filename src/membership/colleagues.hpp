// The mesh as one generation uses it: its agents go by their numbers in the electorate.
#pragma once

#include "membership/electorate.hpp"
#include "membership/mesh.hpp"

namespace relay {

class Colleagues {
 public:
  /// The references must outlive it, this agent must have members, and the others must be in the
  /// mesh.
  Colleagues(const Roster& roster, const Electorate& electorate, Mesh& mesh);

  int self() const { return self_; }
  int count() const { return electorate_.size(); }
  const AgentSet& everyone() const { return electorate_.everyone(); }
  const PeerStatus& status_of(int agent) const {
    return agent == self_ ? own_status : mesh_.status_at(agent);
  }
  /// The most that a slow network adds to a round trip with any of those.
  Duration latency_of(const AgentSet& agents) const;
  bool is_direct(int agent) const { return mesh_.is_direct(electorate_.id_of(agent)); }
  bool is_detoured(int agent) const { return mesh_.is_detoured(electorate_.id_of(agent)); }
  /// As Mesh::is_paused().
  bool is_paused(int agent, Time since, Time now) {
    return mesh_.is_paused(electorate_.id_of(agent), since, now);
  }
  bool are_paused(const AgentSet& agents, Time since, Time now);

  /// Nothing is sent to this agent itself.
  void send(int agent, PeerMessage::Body message, Time now);
  void send(const AgentSet& agents, PeerMessage::Body message, Time now);

 private:
  static constexpr PeerStatus own_status{.answered_at = never, .is_connected = true};

  wire::Bytes encode(PeerMessage::Body message) const;

  const Roster& roster_;
  const Electorate& electorate_;
  Mesh& mesh_;
  int self_;
};

}  // namespace relay
