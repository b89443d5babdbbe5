#include "channel/detour.hpp"

#include <utility>

namespace relay {

DetourCall::DetourCall(os::Poller& poller, const Secret& secret, const os::Address& third,
                       std::uint64_t third_id, const DetourRequest& request) {
  os::Socket socket = os::Socket::open(third);
  socket.avoid_pacing();
  channel_ = Channel::dial(poller, std::move(socket), third, secret, {Purpose::detour, third_id});
  channel_->send(wire::encode(request));
}

DetourCall::State DetourCall::step() {
  // Whatever follows the answer is the target's.
  if (!answer_) answer_ = channel_->receive_as<DetourAnswer>();
  if (answer_ && answer_->is_bridged) return State::bridged;
  if (answer_ && answer_->is_full) return State::full;
  if (answer_) return answer_->is_refused ? State::refused : State::declined;
  switch (channel_->state()) {
    case Channel::State::connecting:
      return State::connecting;
    case Channel::State::greeting:
      return State::ringing;
    case Channel::State::open:
      return State::asking;
    default:
      return State::failed;
  }
}

os::Socket DetourCall::take() && {
  const std::unique_ptr<Channel> channel = std::move(channel_);
  channel->leave_poller();
  return std::move(*channel).dismantle_to_plain();
}

}  // namespace relay
