#include "membership/detector/peer.hpp"

#include <utility>

#include "membership/detector/own_message.hpp"

namespace relay::detector {
namespace {

/// For so long after its last answer, a peer that has no room for a ping is probed once a second.
constexpr Duration longest_probing = 10s;
/// Last probes are further apart among many peers, which may all be silent at once.
constexpr Duration time_per_probe = 2ms;
/// Among more, pings and their replies can keep the agents too busy to reply in time.
constexpr std::size_t most_peers_to_ping_freely = 256;
/// A call and its handshake, and then the same in the other direction.
constexpr int round_trips_to_open = 8;

/// For both connections with a peer that was dormant. A new leader calls everyone at once.
Duration time_to_open(const Context& context) {
  return std::min<Duration>(context.timing.least_allowance,
                            time_to_answer + static_cast<int>(context.peer_count) * 2ms) +
         round_trips_to_open * context.latency;
}

}  // namespace

Peer::Peer(Context& context, AgentAddress address, Time now)
    : context_(&context),
      address_(std::move(address)),
      status_{.answered_at = now},
      path_{RoundTrips{context.timing}, Inbound{now}, {}, {}, Signing{}},
      liveness_(now) {}

void Peer::call_on_demand(bool signs, Time now) {
  status_ = {.is_being_called = true, .is_distant = true};
  demanded_at_ = now;
  path_.signing = Signing{signs};
  liveness_ = Liveness{};
  start_clocks(now);
  watch_closely(now, now);
}

void Peer::set_tie(Tie tie, Time now) {
  if (status_.is_gone) return;
  if (tie == Tie::passing) look_soon(now);
  if (tie == watch_.tie()) return;
  watch_.set_tie(tie, now);
  status_.is_distant = true;
  parting_.take_back_offer();
  if (tie == Tie::watched) watch_closely(now, now);
  look_soon(now);
}

bool Peer::release() {
  if (std::exchange(is_released_, true)) return false;
  if (!path_.inbound.is_up()) clear();
  return true;
}

void Peer::note_new_timeout() {
  if (path_.signing.is_on() && path_.outbound.is_up())
    path_.outbound.connection()->limit_back_off(path_.timing().longest_back_off());
  if (watch_.phase() == Watch::Phase::watched) path_.inbound.probe_as_usual(path_.timing());
  path_.dialer.schedule({});
  liveness_.note_new_timeout();
  next_look_ = {};
}

void Peer::accept(std::unique_ptr<Connection> connection, Time now) {
  // That one was overtaken by the signed call that has replaced it.
  if (path_.inbound.is_up() && path_.inbound.connection()->is_signed() && !connection->is_signed())
    return;
  // One that was wrongly taken for gone has to be told what came of that.
  if ((close_check_.is_pending() || is_released_) && status_.is_gone) {
    status_ = {.answered_at = now, .is_distant = is_released_};
    liveness_ = Liveness{now};
  }
  close_check_.disprove();
  watch_closely(now, now);
  is_stirred_ = true;
  path_.inbound.accept(std::move(connection), path_.timing(), now);
  liveness_.note_inbound_connection();
  parting_.note_inbound_connection();
}

void Peer::step(const wire::Bytes& ping, Duration pause, std::vector<Event>& events, Time now) {
  if (!is_stirred_ && now < next_look_ && pause < own_pause) return context_->step_by(next_look_);
  is_stirred_ = true;
  read(pause, events, now);
  if (status_.is_gone) return;
  discount(pause, now);
  read_replies(now);
  if (!path_.inbound.is_up() || !path_.outbound.is_up()) {
    has_parted_ |= parting_.is_offered() && !close_check_.is_pending();
    rouse(now);
  }
  if (is_released_ && (has_parted_ || !path_.inbound.is_up())) return clear();
  if (has_parted_) return;
  if (calling(now).review(now >= next_look_)) next_look_ = now;
  calling(now).try_signing(now >= next_look_);
  if (path_.dialer.call().is_open()) take_over_call(now);
  if (path_.outbound.has_room_again()) events.push_back({address_.id});
  call_if_needed(now);
  check_close(now);
  if (status_.is_gone) return;
  if (now >= next_look_) look(ping, now);
  status_.is_connected = path_.inbound.is_up() && path_.outbound.is_up();
  status_.is_held_up = roll_caller_.is_held_up();
  status_.latency = path_.trips.latency();
  is_stirred_ = !await_stir();
  context_->step_by(next_look_);
}

void Peer::send(const wire::Bytes& message, Time now) {
  if (!status_.is_gone && path_.outbound.admits_message()) write_news(message, now);
}

bool Peer::is_paused(Time since, Time now) {
  if (status_.is_gone) return false;
  if (!pause_probe_.covers(since)) {
    watch_closely(now, now);
    pause_probe_.start(std::max(since, path_.inbound.heard_at()));
    look_soon(now);
  }
  return pause_probe_.phase() == PauseProbe::Phase::paused;
}

void Peer::suspect(Time now) {
  if (!status_.is_gone) watch_closely(now + path_.timing().timeout, now);
}

void Peer::read(Duration pause, std::vector<Event>& events, Time now) {
  Connection* const inbound = path_.inbound.connection();
  if (inbound == nullptr) return;
  bool is_gone = false;
  const Time alive_at = path_.inbound.alive_at();
  while (const auto bytes = inbound->receive()) {
    if (auto message = wire::decode<PeerMessage>(*bytes))
      is_gone |= hear(std::move(*message), events, now);
  }
  // It is left to the peer to hang up, or it might never see its farewell acknowledged.
  const bool is_finished = inbound->state() == Connection::State::finished;
  if (is_gone || (is_finished && inbound->is_signed())) {
    status_ = {.is_gone = true};
  } else if (is_finished && !status_.is_gone) {
    close_check_.note_close(now);
    path_.dialer.schedule(now);
    // If it has gone and the close of the other connection was lost, this brings a reset.
    if (path_.outbound.is_up()) write(own_message(Ping{}), now);
  }
  if (!is_closed(*inbound)) return;
  if (pause >= own_pause) path_.inbound.backdate(alive_at, now);
  // A leaver can't tell the reset of the other connection from a firewall's.
  if (status_.is_gone && !is_finished && path_.outbound.is_up())
    path_.outbound.connection()->send(own_message(FarewellHeard{}));
  challenge_.note_end(is_finished, path_.trips, now);
  path_.inbound.drop();
  if (status_.is_gone) clear();
  next_look_ = now;
}

bool Peer::hear(PeerMessage message, std::vector<Event>& events, Time now) {
  path_.inbound.note_message(now);
  pause_probe_.stop();
  if (roll_caller_.note_message()) next_look_ = now;
  if (const auto* const roll_call = std::get_if<RollCall>(&message.body)) {
    roll_answerer_.hear(*roll_call, path_.timing(), now);
    next_look_ = now;
    message.body = Ping{};
  }
  if (const auto* const offer = std::get_if<HangUpOffer>(&message.body)) {
    has_parted_ = may_part() && parting_.loses_nothing(*offer);
    return false;
  }
  has_parted_ = false;
  parting_.note_read();
  if (std::holds_alternative<FarewellHeard>(message.body)) return context_->is_leaving;
  const bool is_farewell = std::holds_alternative<Farewell>(message.body);
  events.push_back({address_.id, std::move(message)});
  return is_farewell;
}

void Peer::read_replies(Time now) {
  Connection* const outbound = path_.outbound.connection();
  if (outbound == nullptr) return;
  while (const auto bytes = outbound->receive()) {
    const auto message = wire::decode<PeerMessage>(*bytes);
    const auto* const held_up = message ? std::get_if<HeldUp>(&message->body) : nullptr;
    if (held_up == nullptr) continue;
    roll_caller_.hear(*held_up, now);
    pause_probe_.start(now);
    status_.troubled_at = next_look_ = now;
  }
  if (!is_closed(*outbound)) return;
  // It may have read this agent's farewell and ended before its own first call had opened.
  if (context_->is_leaving && status_.is_distant &&
      outbound->state() == Connection::State::finished)
    is_released_ = true;
  path_.outbound.drop();
  next_look_ = now;
  if (!close_check_.is_pending()) return;
  close_check_.note_close(now);
  path_.dialer.schedule(now);
}

void Peer::discount(Duration pause, Time now) {
  path_.outbound.discount(pause, now);
  if (pause < own_pause) return;
  // The kernel has not probed it meanwhile, so its silence means nothing.
  if (watch_.phase() == Watch::Phase::checking) start_clocks(now);
  liveness_.discount(pause, path_, now);
  roll_answerer_.note_own_pause();
  status_.troubled_at = path_.woken_at = now;
}

void Peer::check_close(Time now) {
  status_.has_closed = close_check_.have_both_closed(path_);
  if (!close_check_.is_pending() ||
      !close_check_.shows_an_exit(path_, calling(now).signed_call() != nullptr, now))
    return;
  // If the close was forged after all, the peer will call again.
  const CloseCheck close_check = close_check_;
  const bool signs = path_.signing.is_on();
  clear();
  close_check_ = close_check;
  path_.signing = Signing{signs};
}

void Peer::clear() {
  const bool is_released = is_released_;
  *this = Peer{*context_, address_, Time{}};
  is_released_ = is_released;
  status_.is_gone = true;
}

/// Whether only a packet or the next look can bring any change, and a packet would stir it.
bool Peer::await_stir() {
  return status_.is_connected && !calling({}).may_come_to_sign() && path_.dialer.is_idle() &&
         path_.outbound.is_settled() && !close_check_.is_pending() &&
         path_.inbound.connection()->is_flushed() &&
         path_.inbound.connection()->report_to(is_stirred_) &&
         path_.outbound.connection()->report_to(is_stirred_);
}

Calling Peer::calling(Time now) {
  const Time seen_at = std::max(path_.inbound.heard_at(), last_answer());
  return {*context_, address_, path_, liveness_, close_check_, seen_at, now};
}

void Peer::take_over_call(Time now) {
  Call& call = path_.dialer.call();
  path_.outbound.open(std::move(call.connection), now);
  // A new call is no way round the back-off if a paused peer's queue is full.
  if (path_.signing.is_on())
    path_.outbound.connection()->limit_back_off(path_.timing().longest_back_off());
  parting_.note_outbound_connection();
  close_check_.note_open(call.made_at);
  liveness_.note_answer(now);
  status_.answered_at = std::max(status_.answered_at, call.made_at);
  status_.troubled_at = next_look_ = now;
  write_news(wire::encode(context_->self), now);
}

void Peer::call_if_needed(Time now) {
  if (!calling(now).is_call_due()) return;
  // The answer may have come since the last look.
  note_answers(now);
  if (calling(now).needs_call()) calling(now).dial();
}

/// A distant peer may be paused with no connection to show it. If a stranger has its port instead,
/// those that watch it will name it.
const Call* Peer::trusted_call(Time now) {
  if (const Call* const call = calling(now).signed_call()) return call;
  const Call& call = path_.dialer.call();
  const bool would_be_told = status_.is_distant && has_a_watcher_ && !context_->is_leaving;
  return would_be_told && call.is_ringing() && !close_check_.is_pending() ? &call : nullptr;
}

void Peer::look(const wire::Bytes& ping, Time now) {
  const Timing& timing = path_.timing();
  const Outbound& outbound = path_.outbound;
  const bool was_resting = watch_.phase() == Watch::Phase::resting;
  rouse(now);
  if (was_resting && may_part() && now >= parting_.offer_at(timing))
    path_.outbound.write(own_message(parting_.offer()), last_answer(), now);
  note_answers(now);
  const Time overdue_at = last_answer() + timing.keepalive + timing.grace();
  update_callable(overdue_at, now);
  // Keepalive is tried only once, but TCP retries a ping. A short timeout can't wait for keepalive,
  // and still leave time for a lossy network's tries.
  const Time ping_at = std::min(overdue_at, last_answer() + timing.timeout / 4);
  const bool awaits_probe =
      watch_.phase() == Watch::Phase::watched && ping_if_due(ping, ping_at, now);

  // A paused peer may have no room for more, and is not late while its kernel answers.
  const Duration allowance = path_.trips.allowance();
  if (outbound.is_told() && path_.inbound.is_up()) demanded_at_ = never;
  status_.is_being_called = demanded_at_ != never && now < demanded_at_ + time_to_open(*context_);
  status_.is_late = !status_.is_being_called &&
                    (!outbound.is_up() || now - allowance >= outbound.unacknowledged_since()) &&
                    (!status_.is_jammed || now >= overdue_at + path_.trips.latency());
  if ((!outbound.is_up() && !status_.is_jammed) ||
      (status_.is_late && now >= overdue_at + allowance))
    status_.troubled_at = now;
  probe_for_a_pause(now);
  status_.is_told = outbound.is_told();
  status_.pending_since = status_.is_jammed ? never : outbound.unacknowledged_since();
  judge(now);
  roll_answerer_.answer_if_held_up(path_, status_, context_->latency, now);
  update_suspicion(overdue_at, now);
  if (!awaits_probe) review_watch(now);

  if (watch_.phase() == Watch::Phase::resting) {
    next_look_ = may_part() ? parting_.offer_at(timing) : never;
  } else if (awaits_probe) {
    next_look_ = rounded_up(now + look_interval, look_interval);
  } else if (status_.is_told && outbound.is_all_acknowledged() &&
             pause_probe_.phase() != PauseProbe::Phase::asking) {
    next_look_ = rounded_up(ping_at, std::min(timing.grace(), timing.timeout / 16));
  } else {
    next_look_ = rounded_up(now + 1ns, status_.is_unreachable() ? timing.grace() : look_interval);
  }
}

void Peer::update_suspicion(Time overdue_at, Time now) {
  const Time asked_by = now - path_.trips.time_to_reply();
  const bool is_silent = !status_.is_jammed && asked_by >= overdue_at &&
                         (status_.is_late || asked_by >= path_.outbound.unacknowledged_since());
  // Behind a firewall that works one way, the peer answers on one connection only.
  const bool is_one_way = roll_caller_.is_held_up() || (status_.is_late && !status_.is_callable);
  one_way_since_ = is_one_way ? std::min(one_way_since_, now) : never;
  status_.is_suspect =
      !status_.is_unreachable() && (is_silent || now - time_to_call >= one_way_since_);
}

void Peer::note_answers(Time now) {
  if (const auto waiting_since = path_.outbound.collect_acknowledgements(now))
    note_acknowledgement(*waiting_since, now);
  if (const auto answer = path_.inbound.last_answer(now)) {
    status_.answered_at = std::max(status_.answered_at, *answer);
    path_.inbound.note_answer(*answer);
  }
  if (const Call* const call = trusted_call(now)) {
    // A cut may pass each SYN and nothing else. But after a pause there is no time to find out.
    const Time taken_at = path_.is_just_after_waking(call->made_at) ? call->made_at : Time{};
    status_.answered_at =
        std::max(status_.answered_at, call->connection->last_answer(now).value_or(taken_at));
  }
}

void Peer::note_acknowledgement(Time waiting_since, Time now) {
  Outbound& outbound = path_.outbound;
  const Time written_at = outbound.received_at();
  if (now - waiting_since > 2 * (path_.trips.latency() + fast_round_trip))
    status_.troubled_at = now;
  // There is no telling when in a pause the answer came. And a cut that held up both a call and a
  // write must not pass for a slow network.
  const Call& call = path_.dialer.call();
  const bool is_same_delay = call.is_ringing() && call.taken_at > written_at;
  if (written_at >= path_.woken_at && !is_same_delay)
    path_.trips.note(now - std::max(written_at, waiting_since));
  outbound.set_backed_off(outbound.connection()->keeps_back_off() &&
                          path_.inbound.heard_at() < written_at &&
                          now - written_at > path_.trips.allowance() &&
                          context_->peer_count <= most_peers_to_ping_freely);
  status_.answered_at = std::max(status_.answered_at, written_at);
  liveness_.note_callable(now);
  roll_answerer_.note_delivery();
}

void Peer::update_callable(Time overdue_at, Time now) {
  const bool is_stalled = calling(now).needs_call();
  if (is_stalled) {
    data_check_.try_calls(
        path_, [&] { return calling(now).has_no_room(); }, now);
  } else {
    data_check_ = {};
  }
  // Once the connection has broken, what takes a plain call may be a stranger.
  const bool is_ringing =
      trusted_call(now) != nullptr || (path_.outbound.is_up() && path_.dialer.call().is_ringing());
  status_.is_jammed = (is_ringing && !data_check_.has_failed()) ||
                      (now < overdue_at + path_.trips.latency() && calling(now).has_no_room());
  status_.is_callable = !is_stalled || status_.is_jammed;
  if (status_.is_jammed) {
    liveness_.note_callable(now);
    roll_answerer_.note_delivery();
  } else if (status_.is_callable) {
    // A long timeout puts off the next call, but must not put off the news. Nor may a kernel that
    // answers again after a cut, for an agent that has died in it.
    const Time answered_at = std::max(liveness_.silent_since(), status_.answered_at);
    liveness_.note_callable(
        std::min({now - 1s, path_.outbound.unacknowledged_since(), answered_at}) + 1s);
  }
}

bool Peer::ping_if_due(const wire::Bytes& ping, Time ping_at, Time now) {
  const Timing& timing = path_.timing();
  const Outbound& outbound = path_.outbound;
  const bool was_probed = path_.inbound.end_early_probe(liveness_.is_urgent(), timing);
  if (!was_probed && now >= ping_at && context_->peer_count > most_peers_to_ping_freely &&
      outbound.is_all_acknowledged() && path_.inbound.probe_early(timing, now))
    return true;
  if (!outbound.is_clear()) return false;

  // If only this agent's own connection has worked lately, the peer's may have died.
  const bool is_one_way =
      status_.answered_at >= path_.inbound.alive_at() + timing.keepalive + timing.grace();
  // Keepalive does not show that a slow network has recovered.
  const bool may_be_faster =
      path_.trips.time_to_mend() > 0s && now >= outbound.received_at() + timing.timeout / 2;
  // The answer to a probe can be recorded and sent again, signed or not. That to a ping can't.
  const bool may_be_replayed = path_.signing.is_on() && now >= outbound.moved_at() + timing.timeout;
  if (is_one_way && (now >= ping_at || now >= roll_caller_.called_at() + timing.keepalive)) {
    call_the_roll(now);
  } else if (now >= ping_at || may_be_faster || may_be_replayed || outbound.is_backed_off()) {
    write(ping, now);
  }
  return false;
}

void Peer::probe_for_a_pause(Time now) {
  pause_probe_.discount_trouble(status_.troubled_at);
  if (pause_probe_.phase() != PauseProbe::Phase::asking) return;
  const bool may_be_dead = status_.is_jammed && path_.outbound.is_up() &&
                           trusted_call(now) == nullptr && !challenge_.is_passed(path_, now);
  if (may_be_dead) challenge_.make_if_due(path_, now);
  pause_probe_.weigh(path_, status_, may_be_dead, now);
  if (pause_probe_.phase() == PauseProbe::Phase::paused) {
    roll_caller_.note_pause();
  } else if (path_.outbound.is_clear() &&
             now >= pause_probe_.next_question(roll_caller_.called_at())) {
    call_the_roll(now);
  }
}

void Peer::judge(Time now) {
  status_.unreachable = liveness_.judge({.path = path_,
                                         .status = status_,
                                         .roll_caller = roll_caller_,
                                         .roll_answerer = roll_answerer_,
                                         .is_signed_call_ringing = trusted_call(now) != nullptr,
                                         .takes_no_data = data_check_.has_failed(),
                                         .has_failed_challenge = challenge_.is_failed(path_, now)},
                                        now);
  // One that has no room for a ping can show only by a probe that it is paused, and not cut off.
  const bool needs_probes = pause_probe_.phase() != PauseProbe::Phase::idle && status_.is_jammed &&
                            now < status_.answered_at + longest_probing;
  path_.inbound.probe_often(liveness_.is_urgent() || needs_probes, path_.timing());
  if (status_.is_distant) probe_calls(now);
  const Duration interval = static_cast<int>(context_->peer_count) * time_per_probe;
  if (!liveness_.is_last_chance() || !path_.inbound.probe_now(interval, now)) return;
  if (path_.dialer.call().is_ringing()) path_.dialer.call().connection->probe_now();
}

/// A distant peer may have nothing but a call to show that it is paused. An answer on that counts
/// once the peer has had time to take it up.
void Peer::probe_calls(Time now) {
  const bool is_asked = pause_probe_.phase() == PauseProbe::Phase::asking &&
                        !pause_probe_.covers(now - time_to_answer);
  for (Call* const call : {&path_.dialer.call(), &path_.signing.trial()}) {
    if (!call->is_ringing() || std::exchange(call->is_probed_often, is_asked) == is_asked) continue;
    call->connection->keep_alive(is_asked ? 1s : path_.timing().keepalive);
    call->connection->probe_now();
  }
}

void Peer::rouse(Time now) {
  if (watch_.phase() == Watch::Phase::resting) start_clocks(now);
}

void Peer::start_clocks(Time now) {
  watch_.rouse(path_.timing(), now);
  liveness_.note_answer(watch_.presumed_answer());
  liveness_.note_callable(watch_.presumed_answer());
  path_.inbound.note_answer(watch_.presumed_answer());
  look_soon(now);
}

void Peer::watch_closely(Time until, Time now) {
  parting_.take_back_offer();
  rouse(now);
  if (watch_.phase() != Watch::Phase::watched) path_.inbound.probe_as_usual(path_.timing());
  watch_.watch(until);
}

void Peer::review_watch(Time now) {
  if (watch_.tie() == Tie::watched) {
    // Its old connections may have been dead, so it takes one that has worked since.
    if (path_.inbound.is_up() && path_.outbound.is_told() &&
        path_.outbound.received_at() > watch_.tied_at())
      status_.is_distant = false;
    return watch_closely(now, now);
  }
  if (is_troubled()) {
    const bool is_new = demanded_at_ != never;
    return watch_closely(is_new ? now : now + path_.timing().timeout, now);
  }
  if (!watch_.may_rest(now) || !status_.is_told || !path_.outbound.is_all_acknowledged()) return;
  if (pause_probe_.phase() == PauseProbe::Phase::asking || !path_.dialer.is_idle()) return;
  if (watch_.phase() == Watch::Phase::watched) path_.inbound.stop_probing();
  watch_.rest();
}

bool Peer::may_part() const {
  return watch_.tie() == Tie::passing && watch_.phase() != Watch::Phase::watched &&
         !context_->is_leaving && !context_->holds_connections;
}

bool Peer::is_troubled() const {
  return !path_.inbound.is_up() || !path_.outbound.is_up() || status_.is_late ||
         status_.is_jammed || status_.is_unreachable() || roll_caller_.is_held_up() ||
         close_check_.is_pending();
}

void Peer::call_the_roll(Time now) {
  write(own_message(roll_caller_.call(path_.inbound, now)), now);
}

void Peer::write(const wire::Bytes& message, Time now) {
  rouse(now);
  parting_.note_write(now);
  path_.outbound.write(message, last_answer(), now);
  is_stirred_ = true;
  look_soon(now);
}

void Peer::write_news(const wire::Bytes& message, Time now) {
  write(message, now);
  path_.outbound.mark_as_news();
  status_.is_told = false;
}

void Peer::look_soon(Time now) {
  const Time look_at = rounded_up(now + 1ns, look_interval);
  next_look_ = std::min(next_look_, look_at);
  context_->step_by(look_at);
}

}  // namespace relay::detector
