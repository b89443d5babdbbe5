// Whether an orderly close that was not signed, and so may have been forged, was the peer's exit.
//
// An exit closes both connections and the listener. So the peer has gone if a call made since then
// is refused, or is left to lie by whoever has the port now. If the other connection is only deaf,
// it takes a refusal.
#pragma once

#include "membership/detector/path.hpp"

namespace relay::detector {

class CloseCheck {
 public:
  /// There was such a close, and nothing has disproved it.
  bool is_pending() const { return closed_at_ != never; }
  void note_close(Time now) { closed_at_ = now; }
  void disprove() { closed_at_ = never; }
  /// A call that was made at that time has opened.
  void note_open(Time made_at) {
    if (made_at >= closed_at_) disprove();
  }

  bool have_both_closed(const Path& path) const { return is_pending() && !path.outbound.is_up(); }
  /// The ping that followed on the outbound connection is overdue.
  bool is_deaf(const Path& path, Time now) const {
    return path.outbound.is_up() && path.outbound.received_at() < closed_at_ &&
           now - path.trips.time_to_reply() >= closed_at_;
  }
  bool shows_an_exit(const Path& path, bool is_signed_call_ringing, Time now) const {
    if (is_deaf(path, now)) return path.dialer.refused_at() >= closed_at_;
    if (!have_both_closed(path)) return false;
    const Call& call = path.dialer.call();
    const bool is_refused = !call.connection && call.made_at >= closed_at_;
    return is_refused ||
           (now >= closed_at_ + path.trips.time_to_reply() && !is_signed_call_ringing);
  }

 private:
  Time closed_at_ = never;
};

}  // namespace relay::detector
