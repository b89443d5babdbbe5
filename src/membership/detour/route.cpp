#include "membership/detour/route.hpp"

#include <algorithm>
#include <utility>

namespace relay::detour {
namespace {

/// While something is to be confirmed. The third needs about this long to see an acknowledgement.
constexpr Duration busy_interval = 100ms;
/// The pause monitor asks less often than the rest, but more often than this.
constexpr Duration life_of_a_pause_question = 3s;

/// Each question costs the third a ping too, so many routes ask less often.
Duration idle_interval(const detector::Context& context) {
  const Duration least = std::min<Duration>(500ms, context.timing.timeout / 8);
  return std::max(least,
                  std::min<Duration>(context.late_peers * 100ms, context.timing.timeout / 20));
}

}  // namespace

Route::Route(AgentId third, std::uint64_t first_number, const Sighting& sighting, Time asked_at,
             Time now)
    : third_(third), first_number_(first_number), next_number_(first_number), troubled_at_(now) {
  take(sighting, asked_at, now);
}

void Route::send(const wire::Bytes& message, Time now) {
  outbox_.push_back(message);
  untold_.push_back(now);
  ++next_number_;
}

bool Route::hear(const RelayReceipt& receipt, Time now) {
  if (receipt.route != first_number_) return false;
  const Time asked = asked_at(receipt.asked_ticks, now);
  unanswered_since_ = asked < asked_at_ ? std::min(now, asked_at_) : never;
  is_broken_ |= receipt.is_broken;
  take(receipt.sighting, asked, now);
  for (; !untold_.empty() && next_number_ - untold_.size() < receipt.told_until;
       untold_.pop_front())
    answered_at_ = std::max(answered_at_, untold_.front());
  const bool is_paused = receipt.paused_for != 0 && receipt.paused_for == pause_question_;
  found_paused_at_ = is_paused ? std::optional{asked} : std::nullopt;
  return true;
}

/// The third took its ages between the question and now. Each time errs on its safe side.
void Route::take(const Sighting& sighting, Time asked_at, Time now) {
  sighting_ = sighting;
  answered_at_ = std::max(answered_at_, asked_at - sighting.answered_ms_ago * 1ms);
  troubled_at_ = std::max(troubled_at_, now - sighting.troubled_ms_ago * 1ms);
}

bool Route::is_paused(Time since, Time now) {
  pause_matters_until_ = now + life_of_a_pause_question;
  if (pause_question_ == 0 || pause_asked_at_ < std::min(since, now)) {
    ++pause_question_;
    pause_asked_at_ = never;
    found_paused_at_.reset();
  }
  return found_paused_at_ > heard_at_;
}

bool Route::has_failed(DirectPaths& paths, Time now) const {
  const detector::Peer* const third = paths.find(third_);
  return third == nullptr || (third->status().is_absent() && !paths.is_serving_leaver(*third)) ||
         has_third_lost_the_peer() || now - paths.patience_with(third_) >= unanswered_since_;
}

void Route::step(DirectPaths& paths, Time now) {
  const bool asks_about_a_pause = now < pause_matters_until_;
  const bool is_busy = (asks_about_a_pause && !(found_paused_at_ > heard_at_)) ||
                       (!untold_.empty() && !sighting_.is_jammed);
  const Duration interval = is_busy ? busy_interval : idle_interval(paths.context);
  if (!outbox_.empty() || (unanswered_since_ == never && now >= asked_at_ + interval)) {
    if (asks_about_a_pause) pause_asked_at_ = std::min(pause_asked_at_, now);
    const std::uint64_t first = next_number_ - outbox_.size();
    paths.send(third_,
               RelayRequest{now.time_since_epoch().count(), sighting_.peer, first_number_, first,
                            std::exchange(outbox_, {}), asks_about_a_pause ? pause_question_ : 0},
               now);
    asked_at_ = now;
    unanswered_since_ = std::min(unanswered_since_, now);
  }
  paths.context.step_by(unanswered_since_ == never
                            ? asked_at_ + interval
                            : unanswered_since_ + paths.patience_with(third_));
}

PeerStatus Route::status(const PeerStatus& of_third) const {
  return {.answered_at = answered_at_,
          .is_connected = sighting_.is_connected,
          .is_jammed = sighting_.is_jammed,
          .is_told = untold_.empty(),
          .pending_since = untold_.empty() || sighting_.is_jammed ? never : untold_.front(),
          .has_lost_a_write = sighting_.has_lost_a_write || of_third.has_lost_a_write,
          .troubled_at = std::max(troubled_at_, of_third.troubled_at),
          .latency = sighting_.latency_ms * 1ms + of_third.latency};
}

}  // namespace relay::detour
