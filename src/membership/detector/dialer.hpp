// The calls to one peer: when the next may be made, and when one is given up.
//
//   idle -> connecting -> ringing -> open, which Outbound takes over
//
// A call that is slow to connect is set aside beside the next, and the first to be answered wins.
#pragma once

#include "membership/detector/call.hpp"
#include "membership/detector/round_trips.hpp"

namespace relay::detector {

class Dialer {
 public:
  /// The latest. Its times outlast its connection.
  const Call& call() const { return call_; }
  Call& call() { return call_; }
  bool is_idle() const { return !call_.connection && !earlier_.connection; }
  /// When the last call that was refused had been made.
  Time refused_at() const { return refused_at_; }

  /// When the last call was made that a later step has looked at, and so is sure to have left.
  Time tried_at() const { return tried_at_; }

  /// Calls since the path last worked promptly, and when the peer had been seen before the latest.
  int repeats() const { return repeats_; }
  Time seen_before_call() const { return seen_before_call_; }
  void count_call(bool is_repeat, Time seen_at) {
    repeats_ = is_repeat ? repeats_ + 1 : 1;
    seen_before_call_ = seen_at;
  }
  void note_prompt_delivery() { repeats_ = 0; }

  Time next_call() const { return next_call_; }
  void schedule(Time next_call) { next_call_ = next_call; }
  bool may_dial(Time now) const { return !call_.connection && now >= next_call_; }
  /// `connection` is null if it could not even be tried.
  void dial(std::unique_ptr<Connection> connection, const RoundTrips& trips, Time now);
  /// In place of any of its own.
  void adopt(Call call);

  /// Returns whether a call has failed. Those made before `woken_at` say nothing of round trips.
  bool collect_answers(RoundTrips& trips, Time woken_at, Time now);
  void give_up_if_unanswered(Duration patience, Time now);
  /// For a ringing call, on which the peer's kernel last answered at that time.
  void give_up_if_dropped(const RoundTrips& trips, std::optional<Time> answer, bool is_signed,
                          Time now);
  void hang_up() { call_.connection.reset(); }

 private:
  Call call_;
  /// One that was made again in haste, and may only be slow.
  Call earlier_;
  Time next_call_{};
  Time refused_at_{};
  Time tried_at_{};
  int repeats_ = 0;
  Time seen_before_call_{};
};

}  // namespace relay::detector
