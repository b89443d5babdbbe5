#include "channel/channel.hpp"

#include <sys/socket.h>

#include <utility>

#include "os/tls_session.hpp"

namespace relay {
namespace {

/// Room for the roster of a million processes.
constexpr std::size_t max_message_bytes = 128 << 20;
/// The size of a dialler's request, and of the verdict.
constexpr std::size_t small_packet_bytes = sizeof(Secret::Digest);

using Result = os::Transfer::Result;

}  // namespace

Channel::Channel(os::Socket socket, Handshake handshake, const Secret& secret)
    : socket_(std::move(socket)),
      handshake_(std::move(handshake)),
      has_encryption_key_(secret.encryption_key().has_value()) {}

Channel::~Channel() {
  if (readiness_ && !socket_.is_local() && socket_.is_acknowledged()) socket_.reset_on_close();
}

std::unique_ptr<Channel> Channel::dial(os::Poller& poller, const os::Address& address,
                                       const Secret& secret, Callee callee) {
  return dial(poller, os::Socket::open(address), address, secret, callee);
}

std::unique_ptr<Channel> Channel::dial(os::Poller& poller, os::Socket socket,
                                       const os::Address& address, const Secret& secret,
                                       Callee callee) {
  std::unique_ptr<Channel> channel{
      new Channel{std::move(socket), Handshake::of_dialler(secret, callee, address), secret}};
  channel->address_ = address;
  channel->continue_connecting();
  // Only now, because a socket that is not yet connecting polls as hung up.
  channel->readiness_.emplace(poller, channel->socket_.descriptor(),
                              os::Readiness::Interest::reading_and_writing);
  return channel;
}

std::unique_ptr<Channel> Channel::accept(os::Poller& poller, os::Socket socket,
                                         const Secret& secret, Callees answers_to) {
  Handshake handshake = Handshake::of_acceptor(secret, std::move(answers_to), socket.own_address());
  std::unique_ptr<Channel> channel{new Channel{std::move(socket), std::move(handshake), secret}};
  channel->readiness_.emplace(poller, channel->socket_.descriptor(),
                              os::Readiness::Interest::reading_and_writing);
  channel->readiness_->writable = true;
  channel->state_ = State::greeting;
  channel->queue_handshake_output();
  channel->flush();
  return channel;
}

void Channel::send(std::span<const std::byte> message, std::vector<int> descriptors) {
  if (is_closed() || is_send_broken_) return;
  wire::Bytes bytes(message_header_bytes);
  bytes.insert(bytes.end(), message.begin(), message.end());
  unsealed_.push_back({std::move(bytes), std::move(descriptors)});
  flush();
}

std::size_t Channel::wire_bytes_for(std::size_t message_bytes) const {
  const std::size_t bytes = message_header_bytes + message_bytes;
  return should_encrypt() ? os::TlsSession::wire_bytes_for(bytes) : bytes;
}

std::optional<wire::Bytes> Channel::receive() {
  if (state_ == State::connecting && readiness_->writable) {
    readiness_->writable = false;
    continue_connecting();
    readiness_->writable = state_ == State::greeting;
  }
  if (state_ == State::greeting) continue_greeting();
  flush();
  return state_ == State::open ? read_message() : std::nullopt;
}

void Channel::speak_first() {
  if (state_ != State::greeting) return;
  handshake_.make_request();
  queue_handshake_output();
  flush();
}

bool Channel::pad() {
  if (state_ != State::greeting || !handshake_.pad()) return false;
  queue_handshake_output();
  flush();
  return true;
}

bool Channel::flush() {
  if (state_ == State::open) {
    for (Outgoing& message : std::exchange(unsealed_, {})) {
      seal(message);
      if (state_ == State::open) outgoing_.push_back(std::move(message));
    }
  }
  needs_retry_ = false;
  while (!outgoing_.empty() && readiness_->writable && !needs_retry_) {
    Outgoing& first = outgoing_.front();
    const auto rest = std::span{first.bytes}.subspan(sent_bytes_);
    const bool is_apart = uses_small_packets_ || first.needs_small_packets;
    const auto part = is_apart ? rest.first(std::min(rest.size(), small_packet_bytes)) : rest;
    const os::Transfer transfer = socket_.is_local() ? socket_.send(rest, first.descriptors)
                                                     : socket_.send_raw(part, is_apart);
    if (transfer.result == Result::moved) {
      first.descriptors.clear();
      sent_bytes_ += transfer.bytes;
      if (sent_bytes_ < first.bytes.size()) continue;
      outgoing_.pop_front();
      sent_bytes_ = 0;
    } else if (transfer.result == Result::would_block) {
      readiness_->writable = false;
    } else if (transfer.result == Result::try_later) {
      needs_retry_ = true;
    } else {
      // The peer's last words may still be waiting, so it is reading that closes the channel.
      is_send_broken_ = true;
      is_abandoned_ |= transfer.is_abandoned && state_ == State::open;
      outgoing_.clear();
      recheck();
    }
  }
  return is_flushed();
}

void Channel::seal(Outgoing& message) {
  macs_->sending.seal(message.bytes);
  if (!socket_.is_encrypted()) return;
  // A short answer completes a call, and must get through wherever it would without TLS's bytes.
  message.needs_small_packets =
      !std::exchange(has_spoken_, true) && message.bytes.size() <= 2 * small_packet_bytes;
  wire::Bytes encrypted;
  encrypted.reserve(os::TlsSession::wire_bytes_for(message.bytes.size()));
  if (!socket_.tls().encrypt(message.bytes, encrypted)) state_ = State::broken;
  message.bytes = std::move(encrypted);
}

void Channel::put_off() {
  if (state_ != State::greeting || is_proven() || socket_.is_local()) return;
  // These last words are not worth holding a port for.
  if (socket_.is_acknowledged()) socket_.reset_on_close();
  handshake_.put_off();
  queue_handshake_output();
  flush();
  state_ = State::broken;
}

void Channel::hang_up() {
  ::shutdown(socket_.descriptor().number(), SHUT_RDWR);
}

void Channel::move_to(os::Poller& poller) {
  readiness_.emplace(poller, socket_.descriptor(), os::Readiness::Interest::reading_and_writing);
  readiness_->readable = readiness_->writable = true;
}

os::Socket Channel::dismantle_to_plain() && {
  socket_.stop_encrypting();
  return std::move(socket_);
}

void Channel::continue_connecting() {
  switch (socket_.connect(address_)) {
    case os::Connecting::connected:
      state_ = State::greeting;
      break;
    case os::Connecting::in_progress:
      break;
    case os::Connecting::refused:
      state_ = State::refused;
      break;
    case os::Connecting::unreachable:
      state_ = State::unreachable;
      break;
  }
}

void Channel::continue_greeting() {
  while (state_ == State::greeting && !is_proven() && fill(handshake_.expected_bytes())) {
    handshake_.receive(std::exchange(incoming_, {}));
    queue_handshake_output();
    if (!is_proven() && handshake_.state() != Handshake::State::in_progress) {
      state_ = was_put_off() ? State::broken : State::denied;
    } else if (should_encrypt() && !tls_ && (is_proven() || handshake_.has_answered())) {
      begin_tls();
    }
  }
  if (state_ != State::greeting || !is_proven() || (tls_ && !continue_tls())) return;
  if (tls_) socket_.encrypt_with(std::move(tls_));
  macs_ = handshake_.message_macs();
  socket_.allow_descriptors();
  state_ = State::open;
}

void Channel::begin_tls() {
  using Role = os::TlsSession::Role;
  const Role role = handshake_.has_answered() ? Role::client : Role::server;
  tls_ = std::make_unique<os::TlsSession>(role, handshake_.tls_key().value());
  if (role == Role::server) return;
  // The verdict comes before the server's answer, so nothing may be read yet.
  wire::Bytes hello;
  if (!tls_->say_hello(hello)) state_ = State::broken;
  queue_tls_output(std::move(hello));
}

bool Channel::continue_tls() {
  if (!readiness_->readable) return false;
  wire::Bytes output;
  const os::Transfer transfer = tls_->shake_hands(socket_.descriptor(), output);
  queue_tls_output(std::move(output));
  if (transfer.result != Result::moved) note_obstacle(transfer);
  return transfer.result == Result::moved;
}

/// A peer that has acknowledged all and does not finish greeting is taken to be paused. So a path
/// that drops large packets must not stop TLS's handshake where it lets Relay's own through.
void Channel::queue_tls_output(wire::Bytes output) {
  if (!output.empty()) outgoing_.push_back({std::move(output), {}, /*needs_small_packets=*/true});
}

void Channel::queue_handshake_output() {
  wire::Bytes output = handshake_.take_output();
  if (!output.empty()) outgoing_.push_back({std::move(output), {}});
}

std::optional<wire::Bytes> Channel::read_message() {
  if (!header_) {
    if (!fill(message_header_bytes)) return std::nullopt;
    header_ = macs_->receiving.check_header(incoming_);
    if (!header_ || header_->payload_bytes > max_message_bytes) {
      state_ = State::broken;
      return std::nullopt;
    }
  }
  if (!fill(header_->payload_bytes)) return std::nullopt;
  if (!macs_->receiving.check_payload(*std::exchange(header_, std::nullopt), incoming_)) {
    state_ = State::broken;
    return std::nullopt;
  }
  return std::exchange(incoming_, {});
}

bool Channel::fill(std::size_t bytes) {
  incoming_.resize(bytes);
  while (received_bytes_ < bytes) {
    if (!readiness_->readable) return false;
    const auto room = std::span{incoming_}.subspan(received_bytes_);
    const os::Transfer transfer = read_into(room);
    received_bytes_ += transfer.bytes;
    if (transfer.result != Result::moved) note_obstacle(transfer);
    if (is_closed()) return false;
  }
  received_bytes_ = 0;
  return true;
}

void Channel::note_obstacle(const os::Transfer& transfer) {
  if (transfer.result == Result::would_block) {
    readiness_->readable = false;
    return;
  }
  // A failed send has used up the kernel's one report of a reset, which then reads as an end.
  const bool is_orderly = transfer.result == Result::finished && !is_send_broken_;
  is_abandoned_ |= transfer.is_abandoned && state_ == State::open;
  state_ = is_orderly ? State::finished : State::broken;
}

os::Transfer Channel::read_into(std::span<std::byte> room) {
  if (state_ != State::open) return socket_.receive(room);
  try {
    return socket_.receive(room, descriptors_);
  } catch (const os::Exhausted&) {
    // The bytes have gone with the descriptors, so nothing that follows could be understood.
    state_ = State::broken;
    throw;
  }
}

}  // namespace relay
