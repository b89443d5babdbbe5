// An agent's connections with the others, and the failure detector. No I/O of its own.
//
// Each agent of a pair dials the other, and writes only to the connection that it dialled. So the
// one that it accepted is always idle at its end, and the kernel's keepalive never stops or backs
// off there. The detector is one rule:
//
//   A peer answers while its kernel acknowledges on an authenticated connection. An orderly close
//   means that it has gone, unless it may be forged and the peer still takes calls. Anything else
//   is no answer: call again, and let the clock run.
//
// A paused agent's kernel still answers. One that can't be called for the timeout is unreachable
// too, since nothing could be agreed with it. So is one that takes calls, but no data on them.
//
// So a peer that answers and says nothing is either paused, or held up: running, with its own
// connection stalled. A roll call tells which. One that is held up says so on the connection that
// it accepted. Nothing else is written there, but a ping to one that may have died in a cut, and a
// farewell that has no other way.
//
// Where the kernels and the path allow it, connections are signed. What the peer's kernel
// acknowledges on a call is then an answer too, so a paused peer outlasts the loss of its
// connections. Plain calls are made until a signed one has opened, and never after that.
//
// Every agent watches every other. See journal/834-a-full-mesh-up-to-512-hosts.md.
//
// detector/ has the parts, and detector/peer.hpp puts them together for one peer. All that is about
// direct connections. detour/ gets round a dead path, and a status here takes that into account.
#pragma once

#include <map>
#include <memory>

#include "membership/detour/detours.hpp"
#include "membership/traffic_limits.hpp"

namespace relay {

class Mesh {
 public:
  using Event = detector::Event;

  Mesh(Network& network, AgentAddress self, Duration timeout, const TrafficLimits& limits = {});
  /// The peers point into it.
  Mesh(const Mesh&) = delete;
  Mesh& operator=(const Mesh&) = delete;

  void set_timeout(Duration timeout);
  Duration timeout() const { return direct_.context.timing.timeout; }
  const AgentAddress& self() const { return direct_.context.self; }
  const detector::Timing& timing() const { return direct_.context.timing; }

  /// The agents of the generation. This may be among them.
  void set_members(std::shared_ptr<const AgentList> members);
  void call_members(Time now);

  /// Connects with that agent, as it does with any that calls. The status is that of the direct
  /// path, and lasts until the peer is forgotten.
  const PeerStatus& add(const AgentAddress& agent, Time now) { return open(agent, now).status(); }
  /// Not while it is still leaving.
  void forget(AgentId peer);
  std::vector<AgentId> peers() const;
  /// These two last until the next step.
  const PeerStatus& status_of(AgentId peer) const;
  const PeerStatus& status_at(int member) const { return *statuses_[member]; }
  /// Messages to it go through a third.
  bool is_detoured(AgentId peer) const { return third_to(peer).has_value(); }
  std::optional<AgentId> third_to(AgentId peer) const { return detours_.third_to(peer); }
  std::vector<AgentId> peers_that_need_thirds() const { return detours_.peers_that_need_thirds(); }
  /// Members that were asked to be thirds are mute, and nothing could be decided without them.
  bool needs_paused_thirds(Time now) const { return detours_.needs_paused_thirds(now); }
  /// Its path shows no trouble, and nothing from it has lately come by a third.
  bool is_direct(AgentId peer) const { return detours_.is_direct(peer); }
  /// The dead paths that this agent has bridged since then.
  detour::Paths paths_served(Time since) const { return detours_.paths_served(since); }
  /// The encoded message, or null if it has said none.
  const wire::Bytes* farewell_of(AgentId peer) const { return detours_.farewell_of(peer); }
  /// They are connected, or it has gone.
  bool has_met(AgentId peer) const;
  const AgentAddress& address_of(AgentId peer) const { return direct_.peers.at(peer).address(); }

  /// Reads, calls and judges. `ping` is what to send to a silent peer.
  std::vector<Event> step(const wire::Bytes& ping, Time now);
  Time deadline() const { return direct_.context.deadline; }
  /// If it can't be sent now, an Event says when to try again.
  void send(AgentId peer, const wire::Bytes& message, Time now);
  /// For a peer that has said farewell and has yet to hang up. To any other it sends nothing.
  void send_to_the_gone(AgentId peer, const wire::Bytes& message, Time now);
  /// From now on a connection that works is not replaced by a signed one. A peer that has the
  /// farewell would take the reset for the hang-up, and end before this agent knew that it was
  /// told.
  void begin_to_leave(wire::Bytes farewell);
  /// A peer that has lost its last third no longer passes for told. Its own path may yet work.
  void insist_on_farewell() { direct_.must_be_heard = true; }
  /// Whether its kernel has taken questions from that time on, and the peer has let them lie. To
  /// ask this is to have it found out.
  bool is_paused(AgentId peer, Time since, Time now);
  /// No peer is given up ahead of paused members without whom nothing could be decided.
  void set_quorum_rule(detour::Search::IsQuorumWithout rule) {
    detours_.set_quorum_rule(std::move(rule));
  }
  /// From now on a dead path counts, whoever could bridge it. This agent still serves as a third.
  void stop_detours() { detours_.stop(); }
  /// In this generation, no verdict waits for that member to wake and bridge a path.
  void write_off(AgentId member) { detours_.write_off(member); }

 private:
  static constexpr PeerStatus unknown_status{.is_told = true};

  /// Calls it if it is a member. Null if it is unknown.
  detector::Peer* reach(AgentId peer, Time now);
  detector::Peer& open(const AgentAddress& agent, Time now);
  void index(AgentId peer, const PeerStatus& status);
  void index_all();
  void accept(Time now);

  detour::DirectPaths direct_;
  detour::Detours detours_;
  /// By member.
  std::vector<const PeerStatus*> statuses_;
};

}  // namespace relay
