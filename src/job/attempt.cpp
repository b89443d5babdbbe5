#include "job/attempt.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

constexpr Duration retry_after_shortage = 2ms;
constexpr Duration look_interval = 100ms;
/// Until then a third is taken to run.
constexpr Duration time_for_a_third = 250ms;
/// The kernel tries twice in this time, and then only seldom.
constexpr Duration time_to_reach_a_third = 2s;
constexpr Duration time_to_bridge = DetourCall::longest_try + 3s;
constexpr std::chrono::seconds late_handshakes_keepalive = 1s;
constexpr int most_retries = 2;
/// TCP tries four times in this.
constexpr Duration time_for_a_test = 2s;
/// More than a jumbo frame holds.
constexpr std::size_t most_padding_bytes = 10 << 10;

}  // namespace

Attempt::Attempt(Switchboard& switchboard, const os::Address& address, std::uint64_t incarnation,
                 const AgentAddress* third, Thirds::Ticket ticket, bool tests_route, Time now)
    : switchboard_(switchboard),
      address_(address),
      incarnation_(incarnation),
      third_(third),
      ticket_(std::move(ticket)),
      must_test_(tests_route),
      since_(now),
      next_examination_(address.is_local() ? never : now + switchboard.timeouts.timeout) {
  if (third != nullptr) {
    detour_ = switchboard.thirds.call(*third, incarnation);
    return;
  }
  os::Socket socket = os::Socket::open(address);
  socket.avoid_pacing();
  greet(std::move(socket));
}

Attempt::~Attempt() {
  // Or the kernel would go on trying to deliver a Hello that has been given up.
  if (channel_) channel_->socket().reset_on_close();
}

void Attempt::greet(os::Socket socket) {
  channel_ = Channel::dial(switchboard_.poller, std::move(socket), address_, switchboard_.secret,
                           {Purpose::link, incarnation_});
}

void Attempt::step(Time now) {
  if (detour_) follow_detour(now);
  if (channel_) follow_channel(now);
  if (third_ == nullptr || has_ended()) return;
  if (may_wait_for_its_third(now)) switchboard_.thirds.check(*third_, now);
  switchboard_.wake_by(now + time_for_a_third);
}

bool Attempt::may_wait_for_its_third(Time now) const {
  const Duration its_try =
      detour_state_ == DetourCall::State::asking ? DetourCall::longest_try : 0s;
  return detour_state_ != DetourCall::State::connecting &&
         now >= since_ + time_for_a_third + its_try;
}

void Attempt::follow_detour(Time now) {
  using enum DetourCall::State;
  const DetourCall::State state = detour_state_ = detour_->step();
  is_third_full_ = detour_->is_third_full();
  reaches_its_third_ = state != connecting && state != failed;
  if (state == bridged) {
    ticket_.reset();
    return greet(std::move(*std::exchange(detour_, nullptr)).take());
  }
  if (state != connecting) switchboard_.note_round_trip(detour_->socket());
  const Duration limit = state == connecting ? time_to_reach_a_third + switchboard_.round_trip()
                                             : time_to_bridge + 5 * switchboard_.round_trip();
  if (state == refused) {
    stage_ = Stage::refused;
  } else if (state == full) {
    stage_ = Stage::crowded_out;
  } else if (state == declined || state == failed || now >= since_ + limit) {
    stage_ = Stage::unreachable;
  }
}

void Attempt::follow_channel(Time now) {
  if (std::optional<Message> answer = channel_->receive_as<Message>())
    return hear(std::move(*answer));
  using enum Channel::State;
  const Channel::State state = channel_->state();
  if (state == connecting) return;
  if (state == unreachable || state == refused) {
    stage_ = state == refused ? Stage::refused : Stage::unreachable;
  } else if (channel_->is_closed() || has_died(now)) {
    was_cut_off_waiting_ = stage_ != Stage::testing && !channel_->was_put_off();
    stage_ = channel_->was_put_off() ? Stage::put_off : Stage::cut_off;
  } else if (stage_ == Stage::testing) {
    reaches_its_third_ = channel_->socket().is_acknowledged();
    if (test_delay(now) >= time_for_a_test) stage_ = Stage::cut_off;
  } else if (stage_ != Stage::introduced) {
    follow_handshake(now);
  }
  if (has_ended()) return;
  switchboard_.wake_by(channel_->needs_retry() ? now + retry_after_shortage : next_examination_);
  const bool is_waiting = !address_.is_local() && !channel_->socket().is_acknowledged();
  is_stuck_ = is_waiting && channel_->socket().peer_signs().unanswered >= most_retries;
  if (is_waiting || stage_ == Stage::testing) switchboard_.wake_by(now + look_interval);
}

void Attempt::hear(Message answer) {
  if (stage_ == Stage::testing) {
    stage_ = std::holds_alternative<Echo>(answer) ? Stage::open : Stage::cut_off;
    return;
  }
  stage_ = std::holds_alternative<Later>(answer) ? Stage::put_off : Stage::answered;
  answer_ = std::move(answer);
}

void Attempt::follow_handshake(Time now) {
  if (stage_ == Stage::connecting) switchboard_.note_round_trip(channel_->socket());
  stage_ = channel_->state() == Channel::State::open ? Stage::open : Stage::greeting;
  if (stage_ != Stage::open || !std::exchange(must_test_, false)) return;
  const std::size_t bytes = std::min(channel_->socket().full_packet_bytes(), most_padding_bytes);
  tell(*channel_, Echo{std::string(bytes, ' ')});
  stage_ = Stage::testing;
  since_ = now;
}

Hello Attempt::stamp(Hello hello) const {
  hello.is_detour = third_ != nullptr;
  hello.round_trip_ms =
      static_cast<std::uint32_t>(channel_->socket().peer_signs().round_trip / 1ms);
  return hello;
}

Duration Attempt::test_delay(Time now) const {
  // A detour has two legs.
  return stage_ == Stage::testing ? now - since_ - 2 * switchboard_.round_trip() : 0s;
}

/// Only keepalive can tell a paused peer from one whose reset was lost, or from a dead route.
bool Attempt::has_died(Time now) {
  if (now < next_examination_) return false;
  next_examination_ = now + switchboard_.timeouts.timeout;
  channel_->socket().keep_alive(late_handshakes_keepalive);
  keeps_alive_ = true;
  return channel_->socket().peer_signs().is_deaf(switchboard_.timeouts.for_one_connection());
}

void Attempt::introduce(const Message& message, std::vector<int> descriptors, Time now) {
  tell(*channel_, message, std::move(descriptors));
  stage_ = Stage::introduced;
  since_ = now;
  is_distrusted_ = false;
  switchboard_.wake_by(now + (channel_->needs_retry() ? retry_after_shortage : look_interval));
}

bool Attempt::is_held() const {
  // A peer that is tested has just run. If it has stopped since, it holds the next attempt.
  return stage_ != Stage::connecting && stage_ != Stage::testing && !has_ended() &&
         !is_distrusted_ && !is_stuck_;
}

std::uint64_t Attempt::progress() const {
  const auto began = static_cast<std::uint64_t>(since_.time_since_epoch().count());
  return began + channel_->socket().peer_signs().totals.bytes;
}

std::unique_ptr<Channel> Attempt::take_channel() {
  if (keeps_alive_) channel_->socket().stop_keeping_alive();
  return std::move(channel_);
}

}  // namespace relay
