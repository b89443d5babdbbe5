// Gets an agent's messages round dead paths, and serves other agents in the same way. No I/O.
//
// The failure detector judges only direct connections. While it finds a peer in trouble, messages
// to that peer also go through a third agent, and the peer's status is the better of the two.
// See journal/1770-agents-go-round-a-dead-path.md.
#pragma once

#include "membership/detour/detour.hpp"
#include "membership/detour/third.hpp"

namespace relay::detour {

class Detours {
 public:
  using Events = std::vector<detector::Event>;
  using Introduce = std::function<void(const AgentAddress&, Time)>;

  /// `paths` must outlive this. `introduce` makes a peer of one that is first heard by a detour.
  Detours(DirectPaths& paths, int most_thirds, Introduce introduce);
  /// Its parts point into it.
  Detours(const Detours&) = delete;
  Detours& operator=(const Detours&) = delete;

  /// It lasts until the next step.
  const PeerStatus& status_of(const detector::Peer& peer) const;
  void send(detector::Peer& peer, const wire::Bytes& message, Time now);
  std::optional<AgentId> third_to(AgentId peer) const;
  std::vector<AgentId> peers_that_need_thirds() const;
  bool needs_paused_thirds(Time now) const { return search_.needs_the_mute(now); }
  bool is_direct(AgentId peer) const { return !detours_.contains(peer); }
  /// As Mesh::is_paused(), by the route.
  bool is_paused(AgentId peer, Time since, Time now);
  /// Takes the detector's events, and returns those for the rest of the agent.
  Events step(Events from_detector, const wire::Bytes& ping, Time now);
  /// Whether any peer's status has moved to another place since the last call.
  bool have_moved() { return std::exchange(have_moved_, false); }

  Paths paths_served(Time since) const { return third_.paths_served(since); }
  const wire::Bytes* farewell_of(AgentId peer) const { return third_.farewell_of(peer); }
  void note_own_pause(Time now) { third_.note_own_pause(now); }
  void note_new_members() { search_.note_new_members(); }
  void write_off(AgentId third) { search_.write_off(third); }
  void set_quorum_rule(Search::IsQuorumWithout rule) { search_.set_quorum_rule(std::move(rule)); }
  void stop() { is_stopped_ = true; }
  void forget(AgentId peer);

 private:
  void hear(AgentId from, PeerMessage message, const wire::Bytes& ping, Time now);
  void hear(AgentId from, const Parcel& parcel, Time now);
  void hear(AgentId third, const Sightings& answer, Time now);
  void hear(AgentId third, const RelayReceipt& receipt, Time now);
  void hear_of_farewell(AgentId leaver, const wire::Bytes& farewell, Time now);
  void deliver(AgentId from, PeerMessage message, Time now);
  void open_route(Detour& detour, AgentId third, const Sighting& sighting, Time asked_at, Time now);
  void review(Time now);

  DirectPaths& paths_;
  Introduce introduce_;
  Search search_;
  std::map<AgentId, Detour> detours_;
  Third third_;
  bool have_moved_ = false;
  bool is_stopped_;
  Events events_;
  /// The numbers of the last messages, for each peer that has ever had a Parcel or sent one. They
  /// outlast forget(), since the peer may not have forgotten this agent.
  std::map<AgentId, std::uint64_t> sent_;
  std::map<AgentId, std::uint64_t> received_;
};

}  // namespace relay::detour
