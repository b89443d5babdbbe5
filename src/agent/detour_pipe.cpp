#include "agent/detour_pipe.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "channel/detour.hpp"

namespace relay {
namespace {

using Result = os::Transfer::Result;

constexpr std::size_t buffer_bytes = 32 << 10;
/// So that one busy detour does not hold up the others.
constexpr int most_transfers_in_a_step = 16;
constexpr std::chrono::seconds look_interval = 1s;
constexpr Duration longest_back_off = 4s;
constexpr Duration shortest_idleness = 100ms;
constexpr Duration shortest_turn = 2s;
constexpr int round_trips_in_a_turn = 8;

}  // namespace

DetourPipe::DetourPipe(os::Poller& poller, std::unique_ptr<Channel> caller,
                       const os::Address& target, bool is_third_full, Time now)
    : poller_(poller),
      target_address_(target),
      is_third_full_(is_third_full),
      caller_(std::move(caller)),
      to_target_{.socket = os::Socket::open(target)},
      next_look_(now + DetourCall::longest_try + caller_->socket().peer_signs().round_trip),
      next_step_(now) {
  caller_->move_to(poller);
  to_caller_.buffer.resize(buffer_bytes);
  to_target_.buffer.resize(buffer_bytes);
  to_target_.socket.avoid_pacing();
}

/// An orderly close may follow last words, and is passed on as such.
DetourPipe::~DetourPipe() {
  if (!to_target_.has_finished) to_caller_.socket.reset_on_close();
  if (!to_caller_.has_finished) to_target_.socket.reset_on_close();
}

bool DetourPipe::step(Time now) try {
  if (caller_ && !call_target(now)) return false;
  next_step_ = next_look_;
  if (caller_) return true;

  const std::array flows{pass_on(to_caller_, to_target_, now),
                         pass_on(to_target_, to_caller_, now)};
  if (std::ranges::count(flows, Flow::ended) > 0) return false;
  if (now >= next_look_) {
    if (to_caller_.has_stalled(now) || to_target_.has_stalled(now)) return false;
    next_look_ = now + look_interval;
  }
  next_step_ = std::ranges::count(flows, Flow::has_more) > 0 ? now : next_look_;
  return true;
} catch (const std::exception&) {
  // The poller has no memory for a leg.
  return false;
}

bool DetourPipe::has_had_its_turn(Time now) const {
  return is_bridged() && (now >= moved_at_ + shortest_idleness + 2 * round_trip_ ||
                          now >= bridged_at_ + shortest_turn + round_trips_in_a_turn * round_trip_);
}

bool DetourPipe::Leg::has_stalled(Time now) {
  return stall_detector.look(socket.peer_signs(), now) == Stream::Health::stalled;
}

bool DetourPipe::call_target(Time now) {
  if (caller_->receive() || caller_->is_closed()) return false;
  const os::Connecting outcome = to_target_.socket.connect(target_address_);
  // Only now, because a socket that is not yet connecting polls as hung up.
  if (!to_target_.readiness) open(to_target_);
  if (outcome == os::Connecting::in_progress && now < next_look_) return true;

  const bool is_bridged = outcome == os::Connecting::connected;
  caller_->send(wire::encode(
      DetourAnswer{is_bridged, outcome == os::Connecting::refused, is_bridged && is_third_full_}));
  if (!is_bridged || !caller_->is_flushed()) return false;
  caller_->leave_poller();
  to_caller_.socket = std::move(*caller_).dismantle_to_plain();
  caller_.reset();
  open(to_caller_);
  round_trip_ =
      to_caller_.socket.peer_signs().round_trip + to_target_.socket.peer_signs().round_trip;
  bridged_at_ = moved_at_ = now;
  return true;
}

void DetourPipe::open(Leg& leg) {
  leg.readiness.emplace(poller_, leg.socket.descriptor(),
                        os::Readiness::Interest::reading_and_writing);
  leg.socket.keep_alive(look_interval);
  leg.socket.retry_steadily();
  leg.socket.limit_back_off(longest_back_off);
  // A paused end may have no room for any time.
  leg.socket.retry_for(Duration::max());
  leg.socket.limit_unsent(buffer_bytes);
}

DetourPipe::Flow DetourPipe::pass_on(Leg& from, Leg& to, Time now) {
  for (int transfers = 0; transfers < most_transfers_in_a_step; ++transfers) {
    const bool is_reading = from.waiting.empty();
    bool& is_ready = is_reading ? from.readiness->readable : to.readiness->writable;
    if (!is_ready) return Flow::blocked;
    const os::Transfer transfer =
        is_reading ? from.socket.receive(from.buffer) : to.socket.send(from.waiting);
    if (transfer.result == Result::would_block) {
      is_ready = false;
    } else if (transfer.result != Result::moved) {
      from.has_finished = transfer.result == Result::finished;
      return Flow::ended;
    } else {
      moved_at_ = now;
      from.waiting = is_reading ? std::span{std::as_const(from.buffer)}.first(transfer.bytes)
                                : from.waiting.subspan(transfer.bytes);
    }
  }
  return Flow::has_more;
}

}  // namespace relay
