#include "job/dialer.hpp"

#include <algorithm>

namespace relay {
namespace {

constexpr Duration shortest_back_off = 2ms;
constexpr Duration longest_back_off = 500ms;
/// Strangers take the places in a queue as they come free, so a rare caller would never get one.
constexpr Duration longest_back_off_in_a_crowd = 8ms;
constexpr std::chrono::seconds late_handshakes_keepalive = 1s;
constexpr Duration look_at_a_greeting = 100ms;
constexpr int most_retries_of_a_greeting = 3;
/// A trial costs nothing but a call, so it need not wait as long.
constexpr int most_retries_of_a_hello = 2;

bool has_connected(const Channel& attempt) {
  using enum Channel::State;
  return attempt.state() != connecting && attempt.state() != unreachable &&
         attempt.state() != refused;
}

/// Nothing is sent before the challenge has come. The kernel counts the SYN as a byte.
bool awaits_challenge(const Channel& attempt) {
  return attempt.state() == Channel::State::greeting && attempt.socket().is_acknowledged() &&
         attempt.socket().peer_signs().delivered_bytes <= 1;
}

std::optional<Dialer::Awaited> awaited_by(const std::unique_ptr<Channel>& attempt) {
  if (!attempt || attempt->state() != Channel::State::greeting ||
      !attempt->socket().is_acknowledged())
    return std::nullopt;
  return awaits_challenge(*attempt) ? Dialer::Awaited::challenge : Dialer::Awaited::verdict;
}

}  // namespace

Dialer::Dialer(Switchboard& switchboard, const os::Address& address, const Hello& hello,
               std::vector<int> descriptors)
    : switchboard_(switchboard),
      address_(address),
      hello_(hello),
      descriptors_(std::move(descriptors)) {}

std::unique_ptr<Channel> Dialer::step(Time now) {
  if (stuck_attempt_) {
    if (std::unique_ptr<Channel> accepted = follow_stuck_attempt(now)) return accepted;
  }
  if (patient_attempt_) follow_patient_attempt();
  if (!channel_ && now >= next_dial_) dial(now);
  if (channel_) {
    const std::optional<Message> answer = channel_->receive_as<Message>();
    if (answer && std::holds_alternative<Accepted>(*answer)) {
      channel_->socket().stop_keeping_alive();
      return std::move(channel_);
    }
    const bool has_ended =
        answer || channel_->is_closed() || now >= attempt_deadline() || has_handshake_died(now);
    if (has_ended || is_stuck(now)) {
      if (!address_.is_local() && has_connected(*channel_))
        ending_ = answer || channel_->was_put_off() ? Ending::put_off : Ending::cut_off;
      if (!has_ended && is_past_handshake() && !stuck_attempt_)
        stuck_attempt_ = std::move(channel_);
      drop(now);
    }
  }
  if (probed_for_) follow_probe(now);
  if (!channel_) {
    switchboard_.wake_by(next_dial_);
  } else {
    switchboard_.wake_by(channel_->needs_retry() ? now + shortest_back_off : attempt_deadline());
    switchboard_.wake_by(next_examination_);
  }
  return nullptr;
}

bool Dialer::is_held() const {
  return !address_.is_local() && channel_ && awaits_challenge(*channel_);
}

std::optional<Dialer::Awaited> Dialer::awaited() const {
  if (address_.is_local()) return std::nullopt;
  return awaited_by(probed_for_ ? probe_ : channel_);
}

void Dialer::probe(Time now) {
  if (!probed_for_) probed_for_ = is_held() ? Awaited::challenge : Awaited::verdict;
  probe_.reset();
  probe_until_ = now + std::clamp<Duration>(switchboard_.timeouts.timeout / 10, 2s, 5s);
  try {
    probe_ = Channel::dial(switchboard_.poller, address_, switchboard_.secret,
                           {Purpose::link, hello_.to});
  } catch (const os::Exhausted&) {
    // The call can do without one.
  }
  switchboard_.wake_by(now);
}

/// A probe gets the Hello only once it has taken the attempt's place, so the peer never has two.
void Dialer::follow_probe(Time now) {
  using enum Channel::State;
  const bool is_for_challenge = probed_for_ == Awaited::challenge;
  if (channel_ && channel_->state() == greeting && (!is_for_challenge || is_held())) {
    if (probe_) probe_->receive();
    const bool is_ahead =
        probe_ && (probe_->state() == open ||
                   (is_for_challenge && probe_->state() == greeting && !awaits_challenge(*probe_)));
    if (!is_ahead) {
      if (probe_ && probe_->is_closed()) {
        if (probe_->was_put_off()) ending_ = Ending::put_off;
        probe_.reset();
      }
      if (now >= probe_until_ && !awaited()) probe(now);
      return;
    }
    channel_ = std::move(probe_);
    introduce();
    switchboard_.wake_by(now);
  }
  probe_.reset();
  probed_for_.reset();
}

/// The kernel's own retries grow ever further apart, so a fresh attempt finds a healed path sooner.
/// Each has a new port, and so may be given a different route.
Time Dialer::attempt_deadline() const {
  if (!is_connecting()) return never;
  return dialled_at_ + std::clamp<Duration>(switchboard_.timeouts.timeout / 10, 1s, 5s);
}

void Dialer::dial(Time now) {
  dialled_at_ = now;
  next_examination_ = address_.is_local() ? never : now + switchboard_.timeouts.timeout;
  try {
    os::Socket socket = os::Socket::open(address_);
    socket.avoid_pacing();
    channel_ = Channel::dial(switchboard_.poller, std::move(socket), address_, switchboard_.secret,
                             {Purpose::link, hello_.to});
  } catch (const os::Exhausted& error) {
    if (!std::exchange(patient_attempt_, nullptr)) switchboard_.note_shortage(error);
    return drop(now);
  }
  introduce();
}

void Dialer::introduce() {
  tell(*channel_, stuck_attempt_ ? Message{TrialHello{hello_}} : Message{hello_}, descriptors_);
}

std::unique_ptr<Channel> Dialer::follow_stuck_attempt(Time now) {
  os::Socket& socket = stuck_attempt_->socket();
  const std::optional<Message> answer = stuck_attempt_->receive_as<Message>();
  if (answer && std::holds_alternative<Accepted>(*answer)) {
    socket.stop_keeping_alive();
    return std::move(stuck_attempt_);
  }
  const bool has_ended = answer || stuck_attempt_->is_closed() ||
                         socket.peer_signs().is_deaf(switchboard_.timeouts.for_one_connection());
  if (!has_ended && !socket.is_acknowledged()) {
    switchboard_.wake_by(now + look_at_a_greeting);
    return nullptr;
  }
  drop(now);
  probe_.reset();
  probed_for_.reset();
  channel_ = std::move(stuck_attempt_);
  if (answer || !has_ended) ending_ = Ending::put_off;
  if (has_ended) drop(now);
  return nullptr;
}

void Dialer::follow_patient_attempt() {
  // Nothing is said before the peer has spoken, so the attempt that loses leaves no trace there.
  const bool has_lost = is_answered();
  if (!has_lost) patient_attempt_->receive();
  if (has_lost || patient_attempt_->is_closed()) {
    patient_attempt_.reset();
  } else if (patient_attempt_->state() != Channel::State::connecting) {
    channel_ = std::move(patient_attempt_);
  }
}

/// Only keepalive can tell a paused peer from one whose reset was lost, or from a dead route.
bool Dialer::has_handshake_died(Time now) {
  if (now < next_examination_) return false;
  next_examination_ = now + switchboard_.timeouts.timeout;
  channel_->socket().keep_alive(late_handshakes_keepalive);
  return channel_->socket().peer_signs().is_deaf(switchboard_.timeouts.for_one_connection());
}

/// A paused peer's kernel acknowledges what it is sent.
bool Dialer::is_stuck(Time now) {
  if (address_.is_local() || is_connecting() || channel_->socket().is_acknowledged()) return false;
  switchboard_.wake_by(now + look_at_a_greeting);
  return channel_->socket().peer_signs().unanswered >=
         (is_past_handshake() ? most_retries_of_a_hello : most_retries_of_a_greeting);
}

void Dialer::drop(Time now) {
  // There is no other way for a local socket to be out of reach.
  was_queue_full_ =
      address_.is_local() && channel_ && channel_->state() == Channel::State::unreachable;
  if (!is_connecting()) {
    if (channel_) channel_->socket().reset_on_close();
    patient_attempt_.reset();
  } else if (!patient_attempt_ || now >= patient_until_) {
    patient_attempt_ = std::move(channel_);
    patient_until_ = now + switchboard_.timeouts.timeout;
  }
  channel_.reset();
  next_dial_ = now + back_off_;
  back_off_ = std::clamp(2 * back_off_, shortest_back_off,
                         was_queue_full_ ? longest_back_off_in_a_crowd : longest_back_off);
}

}  // namespace relay
