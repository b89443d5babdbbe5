#include "job/line.hpp"

#include <algorithm>

#include "job/disowning.hpp"

namespace relay {
namespace {

constexpr Duration shortest_back_off = 2ms;
constexpr Duration longest_back_off = 500ms;
/// The kernel's own retries grow ever further apart, so a fresh attempt finds a healed path sooner.
constexpr Duration longest_attempt = 5s;
/// Each stays in the queue of a peer that really is paused, so they are few.
constexpr int impatient_attempts = 8;
constexpr std::chrono::seconds late_handshakes_keepalive = 1s;

/// No other connection can stand in for a conveyor's link. Each attempt has a new port, and so may
/// be given a different route.
Duration longest_attempt_for_a_link(Duration timeout) {
  return std::clamp<Duration>(timeout / 10, 1s, longest_attempt);
}

}  // namespace

Line::Line(Switchboard& switchboard, const os::Address& address, const Hello& hello, Extras extras)
    : switchboard_(switchboard), address_(address), hello_(hello), extras_(std::move(extras)) {}

Line::~Line() {
  if (channel_) disown(*channel_);
}

std::optional<Message> Line::receive(Time now) {
  if (patient_attempt_) follow_patient_attempt();
  if (!channel_ && now >= next_dial_) dial(now);
  std::optional<Message> message = channel_ ? read(now) : std::nullopt;

  if (!channel_) {
    switchboard_.wake_by(next_dial_);
  } else {
    switchboard_.wake_by(channel_->needs_retry() ? now + shortest_back_off : attempt_deadline());
    switchboard_.wake_by(next_examination_);
  }
  return message;
}

void Line::recheck() {
  if (channel_) channel_->recheck();
}

void Line::redial_if_older(Time answered_call, Time now) {
  if (!is_connecting() || dialled_at_ >= answered_call) return;
  drop(now);
  switchboard_.wake_by(next_dial_);
}

std::optional<Refusal> Line::refusal() const {
  if (usurpers_refusal_ == Refusal::by_newcomer) return Refusal::by_newcomer;
  return is_refused_ ? std::optional{Refusal::anonymous} : std::nullopt;
}

std::optional<Time> Line::last_answer(Time now) const {
  if (!channel_ || is_connecting() || is_port_taken()) return std::nullopt;
  return address_.is_local() ? now : now - channel_->socket().peer_signs().silence;
}

bool Line::has_heard_since(Time since, Time now) const {
  return last_answer(now) >= since && channel_->socket().is_acknowledged();
}

bool Line::is_connecting() const {
  return channel_ && channel_->state() == Channel::State::connecting;
}

/// A handshake waits for a paused peer for ever. But lost packets can stall it for seconds in a way
/// that only the peer's kernel sees, so under a pause limit a few fresh attempts get their chance.
Time Line::attempt_deadline() const {
  if (is_connecting()) {
    return dialled_at_ + (hello_.link ? longest_attempt_for_a_link(switchboard_.timeouts.timeout)
                                      : longest_attempt);
  }
  const std::optional<Duration>& pause_limit = switchboard_.timeouts.pause_limit;
  const bool is_impatient = pause_limit && hello_.purpose == Purpose::control && !is_accepted_ &&
                            !address_.is_local() && attempts_ <= impatient_attempts;
  return is_impatient ? dialled_at_ + *pause_limit / 2 : never;
}

void Line::dial(Time now) {
  ++attempts_;
  dialled_at_ = now;
  next_examination_ = address_.is_local() ? never : now + switchboard_.timeouts.timeout;
  try {
    channel_ = Channel::dial(switchboard_.poller, address_, switchboard_.secret, hello_.callee());
  } catch (const os::Exhausted& error) {
    if (!std::exchange(patient_attempt_, nullptr)) switchboard_.shortage = error.what();
    drop(now);
    return;
  }
  if (extras_.keepalive) channel_->socket().keep_alive(*extras_.keepalive);
  tell(*channel_, hello_, extras_.descriptors);
}

void Line::follow_patient_attempt() {
  // Nothing is said before the peer has spoken, so the attempt that loses leaves no trace there.
  const bool has_lost = channel_ && !is_connecting();
  if (!has_lost) patient_attempt_->receive();
  if (has_lost || patient_attempt_->is_closed()) {
    patient_attempt_.reset();
  } else if (patient_attempt_->state() != Channel::State::connecting) {
    channel_ = std::move(patient_attempt_);
  }
}

/// Only keepalive can tell a paused peer from one whose reset was lost, or from a dead route.
bool Line::has_handshake_died(Time now) {
  if (now < next_examination_) return false;
  next_examination_ = now + switchboard_.timeouts.timeout;
  channel_->socket().keep_alive(extras_.keepalive.value_or(late_handshakes_keepalive));
  return channel_->socket().peer_signs().is_deaf(switchboard_.timeouts.for_one_connection());
}

std::optional<Message> Line::read(Time now) {
  using State = Channel::State;
  std::optional<Message> message = channel_->receive_as<Message>();
  const State state = channel_->state();
  if (!message) {
    const bool is_overdue = now >= attempt_deadline() || has_handshake_died(now);
    if (!channel_->is_closed() && !is_overdue) return std::nullopt;
    // Until it has accepted, the peer does not know whose call to disown if it names this one lost.
    saw_orderly_close_ |= is_accepted_ && shows_an_exit(*channel_);
    // Whoever fails the handshake at that address is not the process that was called.
    is_refused_ = state == State::refused || state == State::denied;
    if (state == State::denied) {
      usurpers_refusal_ = channel_->was_misdirected() ? Refusal::by_newcomer : Refusal::anonymous;
    }
    drop(now);
    return std::nullopt;
  }

  is_refused_ = false;
  usurpers_refusal_.reset();
  if (std::holds_alternative<Accepted>(*message)) {
    is_accepted_ = was_ever_accepted_ = true;
    saw_orderly_close_ = false;
    back_off_ = {};
    next_examination_ = never;
    // If a one-way cut came first, the peer's retransmissions would pass for answers to keepalive.
    if (extras_.keepalive) channel_->socket().acknowledge_now();
    if (!extras_.keepalive) channel_->socket().stop_keeping_alive();
  } else if (std::holds_alternative<Later>(*message)) {
    drop(now);
    return std::nullopt;
  }
  return message;
}

void Line::drop(Time now) {
  // An attempt that is kept must not be disowned: if it wins, its close has to show an exit.
  if (!is_connecting()) {
    if (channel_) disown(*channel_);
    patient_attempt_.reset();
  } else if (!patient_attempt_ || now >= patient_until_) {
    patient_attempt_ = std::move(channel_);
    patient_until_ = now + switchboard_.timeouts.timeout;
  }
  channel_.reset();
  is_accepted_ = false;
  next_dial_ = now + back_off_;
  back_off_ = std::clamp(2 * back_off_, shortest_back_off, longest_back_off);
}

}  // namespace relay
