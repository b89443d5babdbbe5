#include "membership/detector/signing.hpp"

#include <utility>

namespace relay::detector {
namespace {

/// Until one signed call has been answered, so many are made at once, and then one each so often.
constexpr int first_scouts = 8;
constexpr Duration scout_interval = 200ms;

}  // namespace

bool SigningScouts::take_turn(Time now) {
  if (now < next_turn_) return false;
  next_turn_ = std::max(next_turn_, now - (first_scouts - 1) * scout_interval) + scout_interval;
  return true;
}

void Signing::start_trial(std::unique_ptr<Connection> connection, const Timing& timing, Time now) {
  // Ever more seldom, since the path may never pass a signed packet.
  interval_ = std::max<Duration>(2 * interval_, 1s);
  next_trial_ = now + interval_;
  trial_ = {std::move(connection), now};
  if (trial_.connection) trial_.connection->keep_alive(timing.keepalive);
}

std::optional<Call> Signing::follow_trial(SigningScouts& scouts, RoundTrips& trips, Time woken_at,
                                          bool with_a_look, Time now) {
  if (!trial_.connection) return std::nullopt;
  const bool was_connecting = trial_.is_connecting();
  trial_.connection->receive();
  if (trial_.is_ringing() || trial_.is_open()) scouts.note_answer();
  if (trial_.is_open()) {
    is_on_ = true;
    scouts.note_open(now);
    return std::exchange(trial_, {});
  }
  const Time made_at = trial_.made_at;
  if (was_connecting && trial_.is_ringing() && made_at >= woken_at) trips.note(now - made_at);
  const Duration timeout = trips.timing().timeout;
  const bool is_dead = with_a_look && now >= made_at + timeout &&
                       now >= trial_.connection->last_answer(now).value_or(made_at) + timeout;
  if (is_closed(*trial_.connection) || is_dead) trial_.connection.reset();
  return std::nullopt;
}

/// A path may pass a signed SYN, and nothing signed after it.
bool Signing::awaits_trial(const SigningScouts& scouts, const RoundTrips& trips, Time now) {
  if (!trial_.is_ringing()) return false;
  // While others are still opening, this one may only be waiting for its turn. Plain calls would
  // double the work that holds it up.
  if (now >= std::max(trial_.made_at, scouts.opened_at()) + trips.patience()) return false;
  if (now < trial_.made_at + fast_round_trip) return true;
  // To ask may be to send the first bytes, and a busy agent asks late.
  trial_.asked_at = std::min(trial_.asked_at, now);
  trial_.has_carried_data = trial_.has_carried_data || trial_.connection->carries_data();
  return trial_.has_carried_data || now < trial_.asked_at + trips.time_to_reply() - fast_round_trip;
}

}  // namespace relay::detector
