#include "membership/detector/peer.hpp"

#include <utility>

#include "membership/detector/look.hpp"
#include "membership/detector/own_message.hpp"

namespace relay::detector {

Peer::Peer(Context& context, AgentAddress address, Time now)
    : state_(context, std::move(address), now) {}

void Peer::note_new_timeout() {
  if (state_.path.signing.is_on() && state_.path.outbound.is_up())
    state_.path.outbound.connection()->limit_back_off(state_.path.timing().longest_back_off());
  state_.path.inbound.probe_as_usual(state_.path.timing());
  state_.path.dialer.schedule({});
  state_.liveness.note_new_timeout();
  state_.next_look = {};
}

void Peer::accept(std::unique_ptr<Connection> connection, Time now) {
  // That one was overtaken by the signed call that has replaced it.
  if (state_.path.inbound.is_up() && state_.path.inbound.connection()->is_signed() &&
      !connection->is_signed())
    return;
  // One that was wrongly taken for gone has to be told what came of that.
  if (state_.close_check.is_pending() && state_.status.is_gone) {
    state_.status = {.answered_at = now};
    state_.liveness = Liveness{now};
  }
  state_.close_check.disprove();
  state_.is_stirred = true;
  state_.path.inbound.accept(std::move(connection), state_.path.timing(), now);
  state_.liveness.note_inbound_connection();
}

void Peer::step(const wire::Bytes& ping, Duration pause, std::vector<Event>& events, Time now) {
  if (!state_.is_stirred && now < state_.next_look && pause < own_pause)
    return state_.context->step_by(state_.next_look);
  state_.is_stirred = true;
  read(pause, events, now);
  if (state_.status.is_gone) return return_farewell();
  discount(pause, now);
  read_replies(events, now);
  if (state_.calling(now).review(now >= state_.next_look)) state_.next_look = now;
  state_.calling(now).try_signing(now >= state_.next_look);
  if (state_.path.dialer.call().is_open()) take_over_call(now);
  if (state_.path.outbound.has_room_again()) events.push_back({state_.address.id});
  call_if_needed(now);
  check_close(now);
  if (state_.status.is_gone) return;
  if (now >= state_.next_look) look_at(state_, ping, now);
  state_.status.is_connected = state_.path.inbound.is_up() && state_.path.outbound.is_up();
  state_.status.is_held_up = state_.roll_caller.is_held_up();
  state_.status.latency = state_.path.trips.latency();
  state_.is_stirred = !await_stir();
  state_.context->step_by(state_.next_look);
}

bool Peer::send(const wire::Bytes& message, Time now) {
  if (state_.status.is_gone || !state_.path.outbound.admits_message()) return false;
  state_.write_news(message, now);
  return true;
}

void Peer::send_aside(const wire::Bytes& message, Time now) {
  Outbound& outbound = state_.path.outbound;
  if (state_.status.is_gone) {
    if (outbound.is_up() && outbound.connection()->is_flushed())
      outbound.connection()->send(message);
  } else if (outbound.admits_message()) {
    state_.write(message, now);
  }
}

void Peer::ping(const wire::Bytes& ping, Time now) {
  if (state_.path.outbound.is_clear() && now >= state_.status.answered_at + fast_round_trip)
    state_.write(ping, now);
}

void Peer::note_farewell() {
  if (!state_.path.inbound.is_up()) return clear();
  state_.status = {.is_gone = true};
  state_.close_check.disprove();
  return_farewell();
}

void Peer::return_farewell() {
  if (!is_leaving() || !state_.context->is_leaving() || state_.has_returned_farewell) return;
  if (Connection* const outbound = state_.path.outbound.connection()) {
    while (outbound->receive()) {
    }
    if (!is_closed(*outbound)) return;
  }
  state_.path.inbound.connection()->send(*state_.context->farewell);
  state_.has_returned_farewell = true;
}

bool Peer::is_paused(Time since, Time now) {
  if (state_.status.is_gone) return false;
  if (!state_.pause_probe.covers(since)) {
    state_.pause_probe.start(std::max(since, state_.path.inbound.heard_at()));
    state_.look_soon(now);
  }
  return state_.pause_probe.phase() == PauseProbe::Phase::paused;
}

void Peer::read(Duration pause, std::vector<Event>& events, Time now) {
  Connection* const inbound = state_.path.inbound.connection();
  if (inbound == nullptr) return;
  bool is_gone = false;
  const Time alive_at = state_.path.inbound.alive_at();
  while (const auto bytes = inbound->receive()) {
    if (auto message = wire::decode<PeerMessage>(*bytes))
      is_gone |= hear(std::move(*message), events, now);
  }
  // It is left to the peer to hang up, or it might never see its farewell acknowledged.
  const bool is_finished = inbound->state() == Connection::State::finished;
  if (is_gone || (is_finished && inbound->is_signed())) {
    state_.status = {.is_gone = true};
  } else if (is_finished && !state_.status.is_gone) {
    state_.close_check.note_close(now);
    state_.path.dialer.schedule(now);
    // If it has gone and the close of the other connection was lost, this brings a reset.
    if (state_.path.outbound.is_up()) state_.write(own_message(Ping{}), now);
  }
  if (!is_closed(*inbound)) return;
  // A roll call says how long the peer has gone unheard, and may have it time out on that word.
  if (const auto answer = inbound->last_answer(now)) state_.path.inbound.note_answer(*answer);
  if (pause >= own_pause) state_.path.inbound.backdate(alive_at, now);
  // A leaver can't tell the reset of the other connection from a firewall's.
  if (state_.status.is_gone && !is_finished && state_.path.outbound.is_up())
    state_.path.outbound.connection()->send(own_message(FarewellHeard{}));
  state_.challenge.note_end(is_finished, state_.path.trips, now);
  state_.path.inbound.drop();
  if (state_.status.is_gone) clear();
  state_.next_look = now;
}

bool Peer::hear(PeerMessage message, std::vector<Event>& events, Time now) {
  state_.path.inbound.note_message(now);
  state_.pause_probe.stop();
  if (state_.roll_caller.note_message()) state_.next_look = now;
  if (const auto* const roll_call = std::get_if<RollCall>(&message.body)) {
    state_.roll_answerer.hear(*roll_call, state_.path.timing(), now);
    state_.next_look = now;
    message.body = Ping{};
  }
  if (std::holds_alternative<FarewellHeard>(message.body)) return state_.context->is_leaving();
  const bool is_farewell = std::holds_alternative<Farewell>(message.body);
  events.push_back({state_.address.id, std::move(message)});
  return is_farewell;
}

void Peer::read_replies(std::vector<Event>& events, Time now) {
  Connection* const outbound = state_.path.outbound.connection();
  if (outbound == nullptr) return;
  while (const auto bytes = outbound->receive()) {
    const auto message = wire::decode<PeerMessage>(*bytes);
    if (message && std::holds_alternative<Farewell>(message->body))
      events.push_back({state_.address.id, *message});
    const auto* const held_up = message ? std::get_if<HeldUp>(&message->body) : nullptr;
    if (held_up == nullptr) continue;
    state_.roll_caller.hear(*held_up, now);
    state_.pause_probe.start(now);
    state_.status.troubled_at = state_.next_look = now;
  }
  if (!is_closed(*outbound)) return;
  state_.path.outbound.drop();
  state_.next_look = now;
  if (!state_.close_check.is_pending()) return;
  state_.close_check.note_close(now);
  state_.path.dialer.schedule(now);
}

void Peer::discount(Duration pause, Time now) {
  state_.path.outbound.discount(pause, now);
  if (pause < own_pause) return;
  state_.liveness.discount(pause, state_.path, now);
  state_.roll_answerer.note_own_pause();
  state_.status.troubled_at = state_.path.woken_at = now;
}

void Peer::check_close(Time now) {
  state_.status.has_closed = state_.close_check.have_both_closed(state_.path);
  if (!state_.close_check.is_pending() ||
      !state_.close_check.shows_an_exit(state_.path, state_.calling(now).signed_call() != nullptr,
                                        now))
    return;
  // If the close was forged after all, the peer will call again.
  const CloseCheck close_check = state_.close_check;
  const bool signs = state_.path.signing.is_on();
  clear();
  state_.close_check = close_check;
  state_.path.signing = Signing{signs};
}

void Peer::clear() {
  *this = Peer{*state_.context, state_.address, Time{}};
  state_.status.is_gone = true;
}

/// Whether only a packet or the next look can bring any change, and a packet would stir it.
bool Peer::await_stir() {
  return state_.status.is_connected && !state_.calling({}).may_come_to_sign() &&
         state_.path.dialer.is_idle() && state_.path.outbound.is_settled() &&
         !state_.close_check.is_pending() && state_.path.inbound.connection()->is_flushed() &&
         state_.path.inbound.connection()->report_to(state_.is_stirred) &&
         state_.path.outbound.connection()->report_to(state_.is_stirred);
}

void Peer::take_over_call(Time now) {
  Call& call = state_.path.dialer.call();
  state_.path.outbound.open(std::move(call.connection), now);
  // A new call is no way round the back-off if a paused peer's queue is full.
  if (state_.path.signing.is_on())
    state_.path.outbound.connection()->limit_back_off(state_.path.timing().longest_back_off());
  state_.close_check.note_open(call.made_at);
  state_.liveness.note_answer(now);
  state_.status.answered_at = std::max(state_.status.answered_at, call.made_at);
  state_.status.troubled_at = state_.next_look = now;
  state_.write_news(wire::encode(state_.context->self), now);
}

void Peer::call_if_needed(Time now) {
  if (!state_.calling(now).is_call_due()) return;
  // The answer may have come since the last look.
  state_.note_answers(now);
  if (state_.calling(now).needs_call()) state_.calling(now).dial();
}

}  // namespace relay::detector
