// One peer of the mesh, and what its messages, calls and closes do to it. look.hpp has its clocks.
#pragma once

#include <vector>

#include "membership/detector/peer_state.hpp"

namespace relay::detector {

struct Event {
  AgentId peer = 0;
  /// Nothing means that earlier messages to the peer may have been lost, and must be sent again.
  std::optional<PeerMessage> message;
};

class Peer {
 public:
  /// `context` must outlive this.
  Peer(Context& context, AgentAddress address, Time now);

  const AgentAddress& address() const { return state_.address; }
  const PeerStatus& status() const { return state_.status; }
  /// It has said farewell, and has yet to hang up.
  bool is_leaving() const { return state_.status.is_gone && state_.path.inbound.is_up(); }

  void note_new_timeout();
  void accept(std::unique_ptr<Connection> connection, Time now);
  /// This step is late by `pause`.
  void step(const wire::Bytes& ping, Duration pause, std::vector<Event>& events, Time now);
  /// If it returns false, an Event says when to try again.
  bool send(const wire::Bytes& message, Time now);
  /// For what `is_told` need not wait for. It reaches even a peer that is leaving.
  void send_aside(const wire::Bytes& message, Time now);
  /// Has its kernel acknowledge something, unless it just has or is about to.
  void ping(const wire::Bytes& ping, Time now);
  /// For one that came by a detour, or in a Parcel.
  void note_farewell();
  /// If both are leaving, and the peer has no connection of this agent's whose close would show it
  /// the exit, it gets the farewell on its own.
  void return_farewell();
  /// As Mesh::is_paused().
  bool is_paused(Time since, Time now);

 private:
  void read(Duration pause, std::vector<Event>& events, Time now);
  /// Returns whether the peer has gone by that.
  bool hear(PeerMessage message, std::vector<Event>& events, Time now);
  void read_replies(std::vector<Event>& events, Time now);
  void discount(Duration pause, Time now);
  void check_close(Time now);
  /// Forgets all but the address, for a peer that has gone.
  void clear();
  bool await_stir();
  void take_over_call(Time now);
  void call_if_needed(Time now);

  PeerState state_;
};

}  // namespace relay::detector
