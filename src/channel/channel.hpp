// An authenticated connection that carries whole messages, each with a MAC, and never blocks.
// Every connection in a job starts as one; a data link then takes the socket over.
// If the secret has an encryption key, a TCP connection is encrypted. That costs no round trip,
// since the dialler's TLS hello goes with its proof.
//
// Its owner waits on the poller, then calls receive() until that returns nothing.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "channel/frame.hpp"
#include "channel/handshake.hpp"
#include "channel/wire.hpp"
#include "os/poller.hpp"
#include "os/socket.hpp"

namespace relay {

class Channel {
 public:
  enum class State {
    connecting,
    greeting,  ///< The peer's kernel has answered. A paused peer leaves it here indefinitely.
    open,
    // The rest are closed.
    unreachable,  ///< Connecting failed with no answer from the host.
    refused,      ///< The host says that nobody listens there.
    denied,       ///< The peer is not the one called, lacks the secret or key, or is not Relay.
    finished,     ///< The peer closed its end, or exited.
    broken,       ///< Reset, or damaged.
  };

  static std::unique_ptr<Channel> dial(os::Poller& poller, const os::Address& address,
                                       const Secret& secret, Callee callee);
  /// With a socket that has been opened for that address.
  static std::unique_ptr<Channel> dial(os::Poller& poller, os::Socket socket,
                                       const os::Address& address, const Secret& secret,
                                       Callee callee);
  static std::unique_ptr<Channel> accept(os::Poller& poller, os::Socket socket,
                                         const Secret& secret, Callees answers_to);
  /// Right after accept(). See Handshake.
  void take_rendezvous_calls(const Secret& secret) { handshake_.take_rendezvous_calls(secret); }
  void allow_padding() { handshake_.allow_padding(); }

  /// Resets a TCP connection unless bytes are still on their way. An orderly close is thus left to
  /// the kernel and shows an exit, and no port is held for a minute afterwards.
  ~Channel();

  State state() const { return state_; }
  bool is_closed() const { return state_ > State::open; }
  /// It was denied because the listener at that very address holds the secret, and is not the
  /// callee. No stranger can bring that about at an address of its own.
  bool was_misdirected() const { return handshake_.state() == Handshake::State::misdirected; }
  /// It was denied for that reason.
  Disagreement disagreement() const { return handshake_.disagreement(); }
  /// The peer holds the secret, and is the callee. TLS may still be greeting.
  bool is_proven() const { return handshake_.state() == Handshake::State::succeeded; }
  /// It is broken because the acceptor called put_off(), and not through any fault on the way.
  bool was_put_off() const { return handshake_.state() == Handshake::State::put_off; }
  /// It was open, and then ended as os::Transfer::is_abandoned says.
  bool is_abandoned() const { return is_abandoned_; }
  /// Breaks an accepted TCP channel whose handshake is unfinished, and tells the caller if it can.
  void put_off();
  /// For one that is closed but is kept: tells the peer at once.
  void hang_up();
  /// Once it is open.
  Callee callee() const { return handshake_.callee(); }

  /// Queues a message, which leaves once the channel is open. The descriptors must stay open until
  /// is_flushed(), and an acceptor may send none until it has had a message. On a closed channel it
  /// does nothing.
  void send(std::span<const std::byte> message, std::vector<int> descriptors = {});
  /// What a message of that size takes in the socket.
  std::size_t wire_bytes_for(std::size_t message_bytes) const;
  /// Makes what progress it can in both directions, and returns the next message if there is one.
  /// Messages that arrived before the peer closed are all returned before the channel closes.
  /// Descriptors that this process has no room for break the channel, and throw os::Exhausted.
  std::optional<wire::Bytes> receive();
  /// Those that came with the messages received so far.
  std::vector<os::Descriptor> take_descriptors() { return std::exchange(descriptors_, {}); }

  /// The same for a type of channel/wire.hpp. A message that is not a T breaks the channel.
  template <typename T>
  std::optional<T> receive_as() {
    const auto bytes = receive();
    if (!bytes) return std::nullopt;
    auto message = wire::decode<T>(*bytes);
    if (!message) state_ = State::broken;
    return message;
  }

  /// Has a dialler that is greeting send something without waiting for the challenge.
  void speak_first();
  /// Has one that has done so send a byte more. Returns false if it is too late for that.
  bool pad();
  /// From now on it sends no larger TCP packets than every handshake needs.
  void use_small_packets() { uses_small_packets_ = true; }
  /// Sends what is queued without reading. Returns is_flushed().
  bool flush();
  /// Whether the kernel has taken everything sent.
  bool is_flushed() const { return unsealed_.empty() && outgoing_.empty(); }
  /// The poller will not report when this channel can go on, so call receive() again soon.
  bool needs_retry() const { return needs_retry_; }
  /// Makes the next receive() ask the kernel, whatever the poller has said.
  void recheck() { readiness_->readable = true; }
  /// Has the poller set that flag whenever there may be something for receive() to do.
  void report_to(bool& is_stirred) { readiness_->any = &is_stirred; }

  os::Socket& socket() { return socket_; }
  const os::Socket& socket() const { return socket_; }

  // For a data link, which another thread takes over. The channel must be flushed. It has never
  // read past the last message that it returned.

  /// After this it can only be moved to a poller or dismantled.
  void leave_poller() { readiness_.reset(); }
  void move_to(os::Poller& poller);
  os::Socket dismantle() && { return std::move(socket_); }
  /// For a detour, whose two ends then encrypt for themselves.
  os::Socket dismantle_to_plain() &&;
  /// With keys that nothing has used yet.
  FrameSequences frame_sequences() const { return handshake_.frame_sequences(); }

 private:
  struct Outgoing {
    wire::Bytes bytes;
    std::vector<int> descriptors;
    bool needs_small_packets = false;
  };

  Channel(os::Socket socket, Handshake handshake, const Secret& secret);

  void continue_connecting();
  void continue_greeting();
  void queue_handshake_output();
  bool should_encrypt() const { return has_encryption_key_ && !socket_.is_local(); }
  void begin_tls();
  void queue_tls_output(wire::Bytes output);
  /// Returns whether its handshake is done.
  bool continue_tls();
  void seal(Outgoing& message);
  /// For a read that has moved too little.
  void note_obstacle(const os::Transfer& transfer);
  std::optional<wire::Bytes> read_message();
  /// Reads until incoming_ holds `bytes`, and returns whether it does.
  bool fill(std::size_t bytes);
  os::Transfer read_into(std::span<std::byte> room);

  os::Socket socket_;
  std::optional<os::Readiness> readiness_;
  os::Address address_;
  State state_ = State::connecting;
  Handshake handshake_;
  bool has_encryption_key_;
  /// Only while it greets. The socket has it then, so that no later owner can send without it.
  std::unique_ptr<os::TlsSession> tls_;
  /// Once it is open.
  std::optional<MessageMacs> macs_;

  std::vector<Outgoing> unsealed_;
  std::deque<Outgoing> outgoing_;
  std::size_t sent_bytes_ = 0;
  bool needs_retry_ = false;
  bool is_send_broken_ = false;
  bool is_abandoned_ = false;
  bool uses_small_packets_ = false;
  bool has_spoken_ = false;

  wire::Bytes incoming_;
  std::size_t received_bytes_ = 0;
  std::optional<MessageHeader> header_;
  std::vector<os::Descriptor> descriptors_;
};

}  // namespace relay
