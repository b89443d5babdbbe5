// Tells a paused peer from one that is held up: running, with its own connection stalled. Both
// answer and say nothing. One that is held up replies to a roll call on the connection it came by.
#pragma once

#include "membership/detector/path.hpp"
#include "membership/detector/peer_status.hpp"
#include "membership/messages.hpp"

namespace relay::detector {

/// This agent's roll calls, and what the peer has replied.
class RollCaller {
 public:
  Time called_at() const { return called_at_; }
  bool is_held_up() const { return is_held_up_; }
  Time held_up_since() const { return held_up_since_; }
  /// The peer has found its own connection dead for the timeout.
  bool has_timed_out() const { return has_timed_out_; }

  /// What to write. Only when all else has been acknowledged, so that the reply is seldom written
  /// into a cut: it would keep the peer's kernel from probing.
  RollCall call(const Inbound& inbound, Time now);
  void hear(const HeldUp& reply, Time now);
  /// A message of the peer's has got through. Returns whether that changes anything.
  bool note_message();
  void note_pause() { is_held_up_ = false; }

 private:
  Time called_at_{};
  Time held_up_since_{};
  bool is_held_up_ = false;
  bool has_timed_out_ = false;
};

/// The peer's roll calls, and this agent's replies.
class RollAnswerer {
 public:
  /// Since when the peer has seen no life on the outbound connection. Never, if that works.
  Time unheard_since() const { return unheard_since_; }

  void hear(const RollCall& roll_call, const Timing& timing, Time now);
  void note_delivery() { unheard_since_ = never; }
  /// It was not the network that held this agent up.
  void note_own_pause() { is_asked_ = false; }
  /// `latency` is the network's. This path's own would grow with its losses, and hide them.
  void answer_if_held_up(const Path& path, const PeerStatus& status, Duration latency, Time now);

 private:
  Time unheard_since_ = never;
  bool is_asked_ = false;
  bool has_told_of_timeout_ = false;
};

}  // namespace relay::detector
