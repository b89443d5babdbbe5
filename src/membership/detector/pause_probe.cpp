#include "membership/detector/pause_probe.hpp"

namespace relay::detector {

void PauseProbe::start(Time since) {
  phase_ = Phase::asking;
  since_ = since;
  taken_at_ = answered_at_ = never;
}

void PauseProbe::discount_trouble(Time troubled_at) {
  if (phase_ != Phase::idle && troubled_at > since_) start(troubled_at);
}

void PauseProbe::weigh(const Path& path, const PeerStatus& status, bool may_be_dead, Time now) {
  const Time received_at = path.outbound.received_at();
  if (taken_at_ == never && received_at >= since_) taken_at_ = now;
  // A call that it does not take up is a question too.
  const Call& call = path.dialer.call();
  const Time asked_at = call.is_ringing() ? call.made_at : path.outbound.moved_at();
  Time rung_at = std::max(since_, asked_at + 4 * path.trips.latency());
  // A first signed call may have been stalled by a cut, whose end is then the first answer.
  if (status.answered_at >= since_) answered_at_ = std::min(answered_at_, status.answered_at);
  if (!call.is_ringing() && !path.outbound.is_up() && answered_at_ != never)
    rung_at = std::max(rung_at, answered_at_);

  const bool has_ignored_writes = received_at - time_to_answer >= taken_at_;
  const bool has_ignored_call =
      status.is_jammed && !may_be_dead && status.answered_at >= rung_at + time_to_answer;
  if (has_ignored_writes || has_ignored_call) phase_ = Phase::paused;
}

Time PauseProbe::next_question(Time roll_called_at) const {
  if (taken_at_ == never) return since_ + fast_round_trip;
  return taken_at_ + (roll_called_at < taken_at_ ? fast_round_trip : time_to_answer);
}

}  // namespace relay::detector
