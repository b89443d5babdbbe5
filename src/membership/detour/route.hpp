// This agent's messages to one peer by way of one third, and what that third says of the peer.
//
// A route is like a connection: it begins with a repeat of everything, keeps the order, and ends at
// the first message that may have been lost.
#pragma once

#include <deque>

#include "membership/detour/direct_paths.hpp"

namespace relay::detour {

class Route {
 public:
  /// Its first message will have that number. The third gave that sighting when it was `asked_at`.
  Route(AgentId third, std::uint64_t first_number, const Sighting& sighting, Time asked_at,
        Time now);

  AgentId third() const { return third_; }
  /// It leaves at the next step, with the others of this one.
  void send(const wire::Bytes& message, Time now);
  /// Returns whether it is of this route.
  bool hear(const RelayReceipt& receipt, Time now);
  void note_message_from_peer(Time now) { heard_at_ = pause_matters_until_ = now; }
  /// As Mesh::is_paused().
  bool is_paused(Time since, Time now);

  bool is_broken() const { return is_broken_; }
  bool has_third_lost_the_peer() const { return !sighting_.is_sound; }
  /// The third has lost the peer, is out of reach, or does not answer.
  bool has_failed(DirectPaths& paths, Time now) const;
  /// Sends what has gathered, or asks for news if that is due.
  void step(DirectPaths& paths, Time now);
  /// What the detector would say of the peer, if this route were their connection.
  PeerStatus status(const PeerStatus& of_third) const;

 private:
  void take(const Sighting& sighting, Time asked_at, Time now);

  AgentId third_;
  std::uint64_t first_number_;
  std::uint64_t next_number_;
  std::vector<wire::Bytes> outbox_;
  /// When each of the last messages was sent, which the peer's kernel is not known to have.
  std::deque<Time> untold_;
  bool is_broken_ = false;

  Sighting sighting_;
  Time answered_at_{};
  Time troubled_at_;
  Time heard_at_{};
  /// The last request, and the first that has had no answer.
  Time asked_at_{};
  Time unanswered_since_ = never;

  /// The third is asked about a pause until then, or until the peer speaks.
  Time pause_matters_until_{};
  std::uint64_t pause_question_ = 0;
  /// When that question first left. Never, if it has yet to.
  Time pause_asked_at_{};
  /// When the request was made to which the third last answered yes.
  std::optional<Time> found_paused_at_;
};

}  // namespace relay::detour
