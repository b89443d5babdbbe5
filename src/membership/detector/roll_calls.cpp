#include "membership/detector/roll_calls.hpp"

#include <utility>

#include "membership/detector/own_message.hpp"

namespace relay::detector {

RollCall RollCaller::call(const Inbound& inbound, Time now) {
  called_at_ = now;
  const Duration unheard = now - std::min(now, inbound.alive_at());
  return {static_cast<std::uint64_t>(unheard / 1ms)};
}

void RollCaller::hear(const HeldUp& reply, Time now) {
  if (!std::exchange(is_held_up_, true)) held_up_since_ = now;
  has_timed_out_ = reply.has_timed_out;
}

bool RollCaller::note_message() {
  const bool was_troubled = is_held_up_ || has_timed_out_;
  is_held_up_ = has_timed_out_ = false;
  return was_troubled;
}

void RollAnswerer::hear(const RollCall& roll_call, const Timing& timing, Time now) {
  unheard_since_ = now - std::min<std::uint64_t>(roll_call.unheard_ms, timing.timeout / 1ms) * 1ms;
  is_asked_ = true;
}

void RollAnswerer::answer_if_held_up(const Path& path, const PeerStatus& status, Duration latency,
                                     Time now) {
  const bool has_timed_out = status.is_unreachable() && !status.is_callable;
  const bool is_held_up = !path.outbound.is_up() || now - fast_round_trip - 2 * latency >=
                                                        path.outbound.unacknowledged_since();
  // One that has waited out a pause may be from the dead, whose close an answer would spoil.
  const bool is_asked = std::exchange(is_asked_, false) && now >= path.woken_at + fast_round_trip;
  if (!is_held_up) note_delivery();
  if (!has_timed_out) has_told_of_timeout_ = false;
  Connection* const inbound = path.inbound.connection();
  if (inbound == nullptr || unheard_since_ == never) return;
  const bool is_news = has_timed_out && !std::exchange(has_told_of_timeout_, true);
  if (is_news || (is_asked && inbound->count_unacknowledged() == 0))
    inbound->send(own_message(HeldUp{has_timed_out}));
}

}  // namespace relay::detector
