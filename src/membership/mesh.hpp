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
// it accepted. Nothing else is written there, but a ping to one that may have died in a cut.
//
// Where the kernels and the path allow it, connections are signed. What the peer's kernel
// acknowledges on a call is then an answer too, so a paused peer outlasts the loss of its
// connections. Plain calls are made until a signed one has opened, and never after that.
//
// Among many agents the mesh is sparse. Each watches a few, and stays connected with the hubs
// (ties.hpp). Any other member is dormant: it is called when there is something to say or to find
// out, and the two hang up afterwards. An agent that is no member is always watched.
//
// detector/ has the parts, and detector/peer.hpp puts them together for one peer.
#pragma once

#include <map>
#include <memory>

#include "membership/agent_list.hpp"
#include "membership/detector/peer.hpp"
#include "membership/ties.hpp"

namespace relay {

class Mesh {
 public:
  using Event = detector::Event;

  Mesh(Network& network, AgentAddress self, Duration timeout, const TrafficLimits& limits = {});
  /// The peers point into it.
  Mesh(const Mesh&) = delete;
  Mesh& operator=(const Mesh&) = delete;

  void set_timeout(Duration timeout);
  Duration timeout() const { return context_.timing.timeout; }
  const AgentAddress& self() const { return context_.self; }
  const detector::Timing& timing() const { return context_.timing; }

  /// The agents of the generation, or those that are to form the first. This may be among them.
  void set_members(std::shared_ptr<const AgentList> members);
  const AgentList& members() const { return *members_; }
  /// After that: decides whom to watch and to keep. The second also calls them.
  void choose_ties(Time now);
  void make_ties(Time now);
  bool is_sparse() const { return is_sparse_; }
  const AgentSet& hubs() const { return ties_.hubs(); }

  /// Connects with that agent, as it does with any that calls, unless the two have met and hung up.
  /// The status lasts until the peer is forgotten or they do.
  const PeerStatus& add(const AgentAddress& agent, Time now);
  /// Not while it is still leaving.
  void forget(AgentId peer);
  /// Others say that it has ended or is leaving. So it has gone whenever it has no connection here.
  void release(AgentId peer);
  bool is_released(AgentId peer) const;
  /// All but the dormant, and those that were released as such.
  std::vector<AgentId> peers() const;
  const PeerStatus& status_of(AgentId peer) const;
  const PeerStatus& status_at(int member) const { return *statuses_[member]; }
  /// They are connected, or were until they chose to hang up; or it has gone.
  bool has_met(AgentId peer) const;
  /// In a sparse mesh: whether some member is suspect.
  bool has_suspect() const { return is_sparse_ && has_suspect_; }
  const AgentAddress& address_of(AgentId peer) const { return peers_.at(peer).address(); }

  /// Reads, calls and judges. `ping` is what to send to a silent peer.
  std::vector<Event> step(const wire::Bytes& ping, Time now);
  Time deadline() const { return context_.deadline; }
  /// If it can't be sent now, an Event says when to try again.
  void send(AgentId peer, const wire::Bytes& message, Time now);
  /// From now on a connection that works is not replaced by a signed one. A peer that has the
  /// farewell would take the reset for the hang-up, and end before this agent knew that it was
  /// told.
  void begin_to_leave() { context_.is_leaving = true; }
  /// It hangs up on nobody until the members change. A failure is settled on what peers have
  /// answered since the alarm, which would be forgotten.
  void hold_connections() { context_.holds_connections = true; }
  /// Whether its kernel has taken questions from that time on, and the peer has let them lie. To
  /// ask this is to have it found out.
  bool is_paused(AgentId peer, Time since, Time now);
  /// There is a reason to think that it may not answer, so it is watched for a timeout.
  void watch(AgentId peer, Time now);

 private:
  static constexpr PeerStatus dormant_status{
      .is_told = true, .is_dormant = true, .is_distant = true};
  static constexpr PeerStatus gone_status{.is_gone = true};

  detector::Tie tie_of(AgentId peer) const;
  /// Those that stayed connected with it while all was well, and so would know of its death.
  std::vector<int> watchers_of(int member) const;
  bool has_a_watcher(int member) const;
  /// For the peers that are either paused, or dead with a stranger at their port.
  void review_watchers(Time now);
  bool is_parted_from(AgentId peer) const;
  /// Calls it if it is dormant. Null if it is unknown, or was released as such.
  detector::Peer* reach(AgentId peer, Time now);
  detector::Peer& open(const AgentAddress& agent, Time now);
  void part_from(const detector::Peer& peer);
  void index(AgentId peer, const PeerStatus& status);
  void accept(Time now);

  detector::Context context_;
  TrafficLimits limits_;
  std::map<AgentId, detector::Peer> peers_;

  std::shared_ptr<const AgentList> members_ = std::make_shared<const AgentList>();
  /// By member. The sets have those that it has hung up on, and those of them that sign.
  std::vector<const PeerStatus*> statuses_;
  AgentSet met_;
  AgentSet signing_;
  /// Those that were released while they were dormant.
  AgentSet gone_;

  Ties ties_;
  bool is_sparse_ = false;
  /// Then a member may be paused and have no connection, though the job has shrunk since.
  bool was_sparse_ = false;
  bool has_suspect_ = false;
  bool has_lost_a_member_ = false;
  Time next_choice_ = never;
};

}  // namespace relay
