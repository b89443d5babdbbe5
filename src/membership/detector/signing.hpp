// Whether the calls to one peer are signed. Signed calls are tried beside the plain ones until one
// has opened, and no plain call is made after that.
#pragma once

#include "membership/detector/call.hpp"
#include "membership/detector/round_trips.hpp"

namespace relay::detector {

/// What the trials with all peers have shown. It keeps them few where no signed packet passes.
class SigningScouts {
 public:
  /// Some peer's kernel has answered a signed call.
  bool has_answer() const { return has_answer_; }
  void note_answer() { has_answer_ = true; }
  /// When the first signed call to some peer last opened.
  Time opened_at() const { return opened_at_; }
  void note_open(Time now) { opened_at_ = now; }
  bool take_turn(Time now);

 private:
  bool has_answer_ = false;
  Time opened_at_{};
  Time next_turn_{};
};

class Signing {
 public:
  explicit Signing(bool is_on = false) : is_on_(is_on) {}

  bool is_on() const { return is_on_; }
  const Call& trial() const { return trial_; }
  Call& trial() { return trial_; }
  bool is_untried() const { return interval_ == 0s; }
  bool is_trial_due(Time now) const { return !trial_.is_ringing() && now >= next_trial_; }

  /// `connection` is null if it could not even be tried.
  void start_trial(std::unique_ptr<Connection> connection, const Timing& timing, Time now);
  void drop_trial() { trial_ = {}; }
  /// Returns the trial once it has opened. The kernel is asked about it only `with_a_look`.
  std::optional<Call> follow_trial(SigningScouts& scouts, RoundTrips& trips, Time woken_at,
                                   bool with_a_look, Time now);
  /// Whether the trial may yet spare the plain call.
  bool awaits_trial(const SigningScouts& scouts, const RoundTrips& trips, Time now);

 private:
  bool is_on_;
  Call trial_;
  Time next_trial_{};
  Duration interval_{};
};

}  // namespace relay::detector
