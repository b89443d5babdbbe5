// Finds out whether a peer is paused. It is if its kernel takes one question, and another when the
// first would have been answered.
//
//   idle -> asking -> paused, and back to idle at any message from the peer
#pragma once

#include <cstdint>

#include "membership/detector/path.hpp"
#include "membership/detector/peer_status.hpp"

namespace relay::detector {

class PauseProbe {
 public:
  enum class Phase : std::uint8_t { idle, asking, paused };

  Phase phase() const { return phase_; }
  /// Whether its finding is, or will be, about a time no earlier than that.
  bool covers(Time since) const { return phase_ != Phase::idle && since_ >= since; }

  /// Only questions from that time on count.
  void start(Time since);
  void stop() { phase_ = Phase::idle; }
  /// Trouble on the network may be why there was no reply, so it starts afresh after any.
  void discount_trouble(Time troubled_at);
  /// While asking. If the peer `may_be_dead`, its kernel's answers prove nothing.
  void weigh(const Path& path, const PeerStatus& status, bool may_be_dead, Time now);
  /// While asking: when the next roll call is due.
  Time next_question(Time roll_called_at) const;

 private:
  Phase phase_ = Phase::idle;
  Time since_{};
  /// When the peer's kernel was seen to have something that was written since then.
  Time taken_at_ = never;
  /// The first answer of any kind.
  Time answered_at_ = never;
};

}  // namespace relay::detector
