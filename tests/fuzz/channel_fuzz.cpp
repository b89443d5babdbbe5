// Sound, damaged, repeated and missing messages and loose bytes arrive at a Channel, in pieces,
// with or without a handshake. It returns exactly the messages that came before the first flaw.
#include <sys/socket.h>

#include <algorithm>

#include "peers.hpp"

namespace relay::fuzz {
namespace {

enum Action { sound, damaged, repeated, missing, loose_bytes, action_count };

class Wiretap {
 public:
  Wiretap() {
    auto [near, far] = socket_pair();
    socket_ = std::move(near);
    channel_ = Channel::accept(poller_, std::move(far), secret_, {Callee{}});
  }

  void shake_hands() {
    Handshake handshake = Handshake::of_dialler(secret_, {}, {});
    while (handshake.state() == Handshake::State::in_progress) {
      wire::Bytes message(handshake.expected_bytes());
      require(socket_.receive(message).bytes == message.size(), "the acceptor answers at once");
      handshake.receive(message);
      deliver(handshake.take_output());
    }
    mac_ = handshake.message_macs().sending;
    is_sound_ = true;
  }

  void take(Step& step) {
    const int action = step.choose(action_count);
    wire::Bytes bytes = action == loose_bytes ? step.bytes : sealed(step.bytes);
    if (action == damaged) damage(bytes, message_header_bytes);
    if (is_sound_ && (action == sound || action == repeated)) expected_.push_back(step.bytes);
    is_sound_ &= action == sound || bytes.empty();
    if (action == missing) return;

    const std::size_t cut = std::min<std::size_t>(step.action, bytes.size());
    deliver(std::span{bytes}.first(cut));
    deliver(std::span{bytes}.subspan(cut));
    if (action == repeated) deliver(bytes);
  }

  void finish() {
    // A close alone may take effect later, while another process looks at this one in /proc.
    ::shutdown(socket_.descriptor().number(), SHUT_RDWR);
    socket_ = {};
    listen();
    require(channel_->is_closed(), "a channel closes when its peer does");
    require(received_ == expected_, "just the messages before the first flaw are delivered");
  }

 private:
  wire::Bytes sealed(std::span<const std::byte> payload) {
    wire::Bytes message(message_header_bytes);
    message.insert(message.end(), payload.begin(), payload.end());
    mac_.seal(message);
    return message;
  }

  void deliver(std::span<const std::byte> bytes) {
    if (channel_->is_closed()) return;
    send_raw(socket_, bytes);
    listen();
  }

  void listen() {
    poller_.wait(0s);
    while (auto message = channel_->receive()) received_.push_back(std::move(*message));
  }

  Secret secret_{secret_text};
  os::Poller poller_;
  os::Socket socket_;
  std::unique_ptr<Channel> channel_;
  MessageMac mac_{Secret::Digest{}};
  bool is_sound_ = false;
  std::vector<wire::Bytes> expected_;
  std::vector<wire::Bytes> received_;
};

}  // namespace

std::vector<Script> seeds() {
  std::vector<Script> scripts;
  for (int action = 0; action < action_count; ++action) {
    const std::string text = "a message";
    scripts.push_back({{1}, step_of(sound, text), step_of(action, text), step_of(sound, text)});
  }
  return scripts;
}

void play(Script script) {
  Wiretap wiretap;
  if (script.front().action != 0) wiretap.shake_hands();
  for (Step& step : std::span{script}.subspan(1)) wiretap.take(step);
  wiretap.finish();
}

}  // namespace relay::fuzz
