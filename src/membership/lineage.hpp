// The generation that an agent is in, and what led there. It stamps each message with that
// generation, and brings the peers that are behind up to date.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "membership/electorate.hpp"
#include "membership/mesh.hpp"

namespace relay {

class Lineage {
 public:
  /// `mesh` must outlive this.
  explicit Lineage(Mesh& mesh) : mesh_(mesh) {}

  /// For many agents in one process, as in the simulator, to keep each roster once between them.
  using Seater = std::function<std::shared_ptr<const Seating>(Roster)>;
  void set_seater(Seater seater) { seater_ = std::move(seater); }

  /// Null until the first generation.
  const Roster* roster() const { return roster_; }
  const Electorate* electorate() const { return electorate_; }
  /// What led to the roster, unless this agent was handed that whole.
  const std::optional<Succession>& succession() const { return succession_; }
  bool has_only_newcomers(AgentId id) const;
  /// Before advance(), for a succession that was made without a quorum.
  void note_secession(const Succession& succession) { secessions_.push_back(encode(succession)); }
  void advance(Roster roster, std::optional<Succession> succession);

  void send(AgentId peer, PeerMessage::Body message, Time now);
  wire::Bytes encode(PeerMessage::Body message) const;
  /// Once for each roster that the peer is seen to have.
  void bring_up_to_date(AgentId peer, std::uint64_t its_roster, Time now);
  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);

 private:
  void send_what_followed(AgentId peer, std::uint64_t its_roster, Time now);

  Mesh& mesh_;
  Seater seater_;
  std::shared_ptr<const Seating> seating_;
  /// Its two parts.
  const Roster* roster_ = nullptr;
  const Electorate* electorate_ = nullptr;
  std::optional<Succession> succession_;
  /// The successions that were made without a quorum. They go before any roster, so that those that
  /// were left behind know not to follow it.
  std::vector<wire::Bytes> secessions_;
  /// What followed each roster in which this agent had only newcomers. One that has slept since
  /// would take a much later roster to mean that this agent had joined another side.
  std::map<std::uint64_t, wire::Bytes> first_successions_;
  /// Peers that have been brought up to date, and from which roster.
  std::set<std::pair<AgentId, std::uint64_t>> informed_;
};

}  // namespace relay
