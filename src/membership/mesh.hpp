// An agent's connections with all the others, and the failure detector. No I/O of its own.
//
// Each agent of a pair dials the other, and writes only to the connection that it dialled. So the
// one that it accepted is always idle at its end, and the kernel's keepalive never stops or backs
// off there. The detector is one rule:
//
//   A peer answers while its kernel acknowledges on an authenticated connection. An orderly close
//   means that it has gone. Anything else is no answer: call again, and let the clock run.
//
// A paused agent's kernel still answers. One that can't be called for the timeout is unreachable
// too, since nothing could be agreed with it.
#pragma once

#include <map>

#include "membership/messages.hpp"
#include "membership/network.hpp"

namespace relay {

struct PeerStatus {
  /// The path worked in both directions at this time, or later.
  Time answered_at{};
  /// Both connections are up.
  bool is_connected = false;
  /// It takes nothing on the connection that stands, but its kernel has taken another call.
  bool is_jammed = false;
  /// There is a working way to write to it, or it is jammed.
  bool is_callable = true;
  /// An answer is overdue, or there is no connection to write to.
  bool is_late = false;
  bool is_unreachable = false;
  bool is_gone = false;
  /// Its kernel has all that was sent.
  bool is_told = false;
};

class Mesh {
 public:
  struct Event {
    AgentId peer = 0;
    /// Nothing means that earlier messages to the peer may have been lost, and must be sent again.
    std::optional<PeerMessage> message;
  };

  Mesh(Network& network, AgentAddress self, Duration timeout);

  void set_timeout(Duration timeout);
  Duration timeout() const { return timeout_; }
  const AgentAddress& self() const { return self_; }

  /// Connects with that agent from now on, as it does with any that calls. The status lasts until
  /// the peer is forgotten.
  const PeerStatus& add(const AgentAddress& agent, Time now);
  /// Not while it is still leaving.
  void forget(AgentId peer);
  std::vector<AgentId> peers() const;
  const PeerStatus& status_of(AgentId peer) const { return peers_.at(peer).status; }
  const AgentAddress& address_of(AgentId peer) const { return peers_.at(peer).address; }

  /// Reads, calls and judges. `ping` is what to send to a silent peer.
  std::vector<Event> step(const wire::Bytes& ping, Time now);
  Time deadline() const { return deadline_; }
  /// If it can't be sent now, an Event says when to try again.
  void send(AgentId peer, const wire::Bytes& message, Time now);

 private:
  struct Peer {
    AgentAddress address;
    PeerStatus status;
    std::unique_ptr<Connection> incoming;
    std::unique_ptr<Connection> outgoing;
    /// Takes the place of `outgoing` once it is open.
    std::unique_ptr<Connection> call;
    Time called_at{};
    Time callable_at{};
    /// The last answer, or later by the time for which this agent was paused and could not tell.
    Time silent_since{};
    /// The first and the last write that are not known to be acknowledged.
    Time unacknowledged_since = never;
    Time written_at{};
    Time heard_at{};
    bool is_full = false;
    bool has_missed_messages = false;
    Time next_look{};

    Time seen_at() const { return std::max(heard_at, status.answered_at); }
  };

  void accept(Time now);
  void read(Peer& peer, std::vector<Event>& events, Time now);
  void keep_calling(Peer& peer, std::vector<Event>& events, Time now);
  void look(Peer& peer, const wire::Bytes& ping, Time now);
  void write(Peer& peer, const wire::Bytes& message, Time now);
  /// After a cut, TCP may wait as long again before it retries. A new connection is quicker, and is
  /// made as soon as there is a sign that the cut is over.
  bool needs_call(const Peer& peer, Time now) const;

  Network& network_;
  AgentAddress self_;
  Duration timeout_{};
  std::chrono::seconds keepalive_{};
  /// How long an acknowledgement or a call may take before the peer counts as late.
  Duration round_trip_{};
  std::map<AgentId, Peer> peers_;
  Time deadline_ = never;
};

}  // namespace relay
