// When one peer is called, whether signed or plain, and when a call is given up. The calls
// themselves are in the Path, so this has no state, and is made for the moment.
#pragma once

#include "membership/detector/close_check.hpp"
#include "membership/detector/context.hpp"
#include "membership/detector/liveness.hpp"

namespace relay::detector {

struct Calling {
  Context& context;
  const AgentAddress& address;
  Path& path;
  Liveness& liveness;
  const CloseCheck& close_check;
  /// The peer's last message or answer.
  Time seen_at;
  Time now;

  /// Returns whether a call has failed. The kernel is asked about one that is ringing only then, or
  /// `with_a_look`, since every message from any peer brings a step.
  bool review(bool with_a_look) const;
  void try_signing(bool with_a_look) const;
  /// One is needed, and nothing puts it off.
  bool is_call_due() const;
  void dial() const;

  bool may_come_to_sign() const;
  bool needs_call() const;
  /// The signed call that is waiting with the peer's kernel, if any.
  const Call* signed_call() const;
  /// Its kernel answers on both connections, and only a peer that is not reading explains the rest.
  bool has_no_room() const;

 private:
  bool was_seen() const;
  bool is_back_from_a_cut() const;
  Duration back_off() const;
  Duration time_between_calls() const;
  void review_ringing_call() const;
  bool is_welcome_overdue() const;
};

}  // namespace relay::detector
