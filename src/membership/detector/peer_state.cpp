#include "membership/detector/peer_state.hpp"

#include <algorithm>
#include <utility>

namespace relay::detector {

PeerState::PeerState(Context& shared, AgentAddress agent, Time now)
    : context(&shared),
      address(std::move(agent)),
      status{.answered_at = now},
      path{RoundTrips{shared.timing}, Inbound{now}, {}, {}, Signing{}},
      liveness(now) {}

Calling PeerState::calling(Time now) {
  const Time seen_at = std::max(path.inbound.heard_at(), status.answered_at);
  return {*context, address, path, liveness, close_check, seen_at, now};
}

void PeerState::note_answers(Time now) {
  if (const auto waiting_since = path.outbound.collect_acknowledgements(now))
    note_acknowledgement(*waiting_since, now);
  if (const auto answer = path.inbound.last_answer(now)) {
    status.answered_at = std::max(status.answered_at, *answer);
    path.inbound.note_answer(*answer);
  }
  if (const Call* const call = calling(now).signed_call()) {
    // A cut may pass each SYN and nothing else. But after a pause there is no time to find out.
    const Time taken_at = path.is_just_after_waking(call->made_at) ? call->made_at : Time{};
    status.answered_at =
        std::max(status.answered_at, call->connection->last_answer(now).value_or(taken_at));
  }
}

void PeerState::note_acknowledgement(Time waiting_since, Time now) {
  Outbound& outbound = path.outbound;
  const Time written_at = outbound.received_at();
  if (now - waiting_since < 2 * fast_round_trip) path.dialer.note_prompt_delivery();
  if (now - waiting_since > 2 * (path.trips.latency() + fast_round_trip)) status.troubled_at = now;
  // There is no telling when in a pause the answer came. And a cut that held up both a call and a
  // write must not pass for a slow network.
  const Call& call = path.dialer.call();
  const bool is_same_delay = call.is_ringing() && call.taken_at > written_at;
  if (written_at >= path.woken_at && !is_same_delay)
    path.trips.note(now - std::max(written_at, waiting_since));
  if (written_at >= path.woken_at) path.trips.note_delivery(now - waiting_since, now);
  outbound.set_backed_off(outbound.connection()->keeps_back_off() &&
                          path.inbound.heard_at() < written_at &&
                          now - written_at > path.trips.allowance() &&
                          context->peer_count <= most_peers_to_ping_freely);
  status.answered_at = std::max(status.answered_at, written_at);
  liveness.note_callable(now);
  roll_answerer.note_delivery();
}

void PeerState::write(const wire::Bytes& message, Time now) {
  path.outbound.write(message, status.answered_at, now);
  is_stirred = true;
  look_soon(now);
}

void PeerState::write_news(const wire::Bytes& message, Time now) {
  write(message, now);
  path.outbound.mark_as_news();
  status.is_told = false;
}

void PeerState::look_soon(Time now) {
  const Time look_at = rounded_up(now + 1ns, look_interval);
  next_look = std::min(next_look, look_at);
  context->step_by(look_at);
}

}  // namespace relay::detector
