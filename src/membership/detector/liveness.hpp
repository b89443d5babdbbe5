// The clocks that run against a peer, and the verdict once one has reached the timeout.
#pragma once

#include "membership/detector/path.hpp"
#include "membership/detector/peer_status.hpp"
#include "membership/detector/roll_calls.hpp"

namespace relay::detector {

class Liveness {
 public:
  /// What the other parts have found.
  struct Evidence {
    const Path& path;
    const PeerStatus& status;
    const RollCaller& roll_caller;
    const RollAnswerer& roll_answerer;
    bool is_signed_call_ringing;
    bool takes_no_data;
    bool has_failed_challenge;
  };

  explicit Liveness(Time now = {}) : callable_at_(now), silent_since_(now) {}

  /// The last answer, or later by the time for which this agent was paused and could not tell.
  Time silent_since() const { return silent_since_; }
  Time callable_at() const { return callable_at_; }
  /// The timeout draws near, so the peer is probed and called as often as can be.
  bool is_urgent() const { return is_urgent_; }
  /// The kernel's next probe, and TCP's next try, may both come just too late.
  bool is_last_chance() const { return is_last_chance_; }
  /// Some clock is within two calls of the timeout, and there is no verdict yet.
  bool is_time_for_last_tries(const Path& path, Time now) const;

  void note_answer(Time time) { silent_since_ = std::max(silent_since_, time); }
  void note_callable(Time time) { callable_at_ = std::max(callable_at_, time); }
  void note_inbound_connection() { broken_since_ = never; }
  void note_new_timeout() { is_urgent_ = false; }
  /// Stops the clocks for a pause of this agent that has just ended, as far as the kernel can't
  /// speak for that time. A busy agent may be late at every step. tests/model/busy.pml has the
  /// rule.
  void discount(Duration pause, const Path& path, Time now);
  std::optional<Unreachable> judge(const Evidence& evidence, Time now);

 private:
  std::optional<Unreachable> find_reason(const Evidence& evidence, bool is_spared, Time now) const;
  bool may_have_lost_probes(const Evidence& evidence, Time now) const;
  bool is_silent(const Evidence& evidence, Time now) const;
  bool is_uncallable(const Evidence& evidence, Time now) const;
  bool is_broken(const Evidence& evidence, Time now) const;

  Time callable_at_;
  Time silent_since_;
  /// The last sign of life on the inbound connection, if this agent woke to find none, and has had
  /// no sign of life since.
  Time broken_since_ = never;
  /// The end of the last pause after which the path was owed another try.
  Time retried_at_{};
  bool has_verdict_ = false;
  bool is_urgent_ = false;
  bool is_last_chance_ = false;
};

}  // namespace relay::detector
