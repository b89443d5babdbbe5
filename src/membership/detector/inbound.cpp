#include "membership/detector/inbound.hpp"

#include <utility>

namespace relay::detector {

std::optional<Time> Inbound::last_answer(Time now) const {
  return connection_ ? connection_->last_answer(now) : std::nullopt;
}

void Inbound::accept(std::unique_ptr<Connection> connection, const Timing& timing, Time now) {
  connection_ = std::move(connection);
  connection_->keep_alive(timing.keepalive);
  alive_at_ = accepted_at_ = now;
}

void Inbound::backdate(Time alive_before_reading, Time now) {
  if (accepted_at_ >= now) return;
  alive_at_ = std::max(
      {alive_before_reading, connection_->last_data(now), last_answer(now).value_or(Time{})});
}

void Inbound::probe_as_usual(const Timing& timing) {
  if (connection_) connection_->keep_alive(timing.keepalive);
  is_probed_often_ = false;
}

void Inbound::stop_probing() {
  connection_->keep_alive(0s);
  is_probed_often_ = is_probed_early_ = false;
}

void Inbound::probe_often(bool is_often, const Timing& timing) {
  if (std::exchange(is_probed_often_, is_often) == is_often) return;
  if (connection_ && timing.keepalive > 1s)
    connection_->keep_alive(is_often ? 1s : timing.keepalive);
}

/// Data puts off the kernel's next probe. So the late reply to one ping would call for another, and
/// so on for ever. A probe needs no reply, and wakes nobody.
bool Inbound::probe_early(const Timing& timing, Time now) {
  if (!connection_) return false;
  const Duration quiet = now - connection_->last_data(now);
  is_probed_early_ = quiet >= 1s && quiet < timing.keepalive + timing.grace();
  if (is_probed_early_) connection_->keep_alive(1s);
  return is_probed_early_;
}

bool Inbound::end_early_probe(bool is_urgent, const Timing& timing) {
  if (!std::exchange(is_probed_early_, false)) return false;
  if (connection_ && !is_urgent) connection_->keep_alive(timing.keepalive);
  return true;
}

bool Inbound::probe_now(Duration interval, Time now) {
  if (now < next_probe_) return false;
  next_probe_ = now + interval;
  if (connection_) connection_->probe_now();
  return true;
}

}  // namespace relay::detector
