// A stream socket, TCP or local, that never blocks and never raises SIGPIPE.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "os/address.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace relay::os {

/// The result of one send or receive.
struct Transfer {
  enum class Result {
    moved,
    would_block,
    try_later,  ///< The system has no room for descriptors in transit, and won't say when it has.
    finished,   ///< The peer closed in good order, as its kernel does when it exits.
    broken,
  };

  Result result = Result::moved;
  std::size_t bytes = 0;
};

enum class Connecting {
  connected,
  in_progress,
  refused,      ///< The host answered that nobody listens there.
  unreachable,  ///< No answer from the host.
};

/// What the kernel knows of a TCP connection's peer.
struct PeerSigns {
  /// Since the peer's kernel last acknowledged anything, keepalive probes included.
  Duration silence{};
  /// Retransmissions and probes in a row that have had no answer, not counting steady retries.
  int unanswered = 0;

  /// Retries can be minutes apart, so on a lossy network the time alone proves nothing.
  bool is_deaf(Duration patience) const {
    constexpr int most_unanswered = 6;
    return unanswered >= most_unanswered && silence >= patience;
  }
};

/// What a TCP peer has invited, and how much of that is spoken for.
struct SendWindow {
  /// From the first byte that is not acknowledged.
  std::size_t bytes = 0;
  /// Written and not yet acknowledged, whether sent or not.
  std::size_t queued_bytes = 0;
  std::size_t queued_packets = 0;
  /// The most that one packet on the network carries.
  std::size_t packet_bytes = 0;
};

/// A packet can be no larger than half the receiver's window, so a small allowance is best spent on
/// receiving. The sender needs room only for two packets.
constexpr std::size_t send_buffer_bytes(std::size_t receive_buffer_bytes) {
  return receive_buffer_bytes - std::min<std::size_t>(receive_buffer_bytes / 2, 64 << 10);
}

inline constexpr std::size_t largest_packet_bytes = 64 << 10;

/// The most that one packet carries between two sockets whose buffers are so limited.
constexpr std::size_t packet_bytes(std::size_t receive_buffer_bytes) {
  return std::min(receive_buffer_bytes * 2 / 5, largest_packet_bytes);
}

class Socket {
 public:
  Socket() = default;
  explicit Socket(Descriptor descriptor);

  /// Not yet connected, for an address of this kind.
  static Socket open(const Address& kind);
  /// Nothing if the address is in use.
  static std::optional<Socket> listen(const Address& address);

  /// Call again once the socket is writable, for as long as it is in progress.
  Connecting connect(const Address& address);
  /// Nothing if nobody is waiting. Throws Exhausted without descriptors.
  std::optional<Socket> accept();

  /// Descriptors travel only over local sockets, with the first byte.
  Transfer send(std::span<const std::byte> bytes, std::span<const int> descriptors = {});
  Transfer receive(std::span<std::byte> room);
  Transfer receive(std::span<std::byte> room, std::vector<Descriptor>& descriptors);
  /// Until this is called, a peer's attempt to send any fails, from Linux 6.16. Even to discard a
  /// stranger's is not safe: closing a socket that lingers blocks for as long as its maker likes.
  void allow_descriptors();

  /// Fixes the kernel's buffers: for receiving at this size, as `ss -m` shows it, and for sending
  /// at send_buffer_bytes() of it. The peer must do the same.
  void limit_buffers(std::size_t bytes);
  /// Keeps the kernel from backing off while fewer than four packets are unacknowledged: for six
  /// retries if the peer is silent, and for as long as it answers that it has no room.
  void retry_steadily();
  /// Changes from BBR, if that is the host's default, to a plain loss-based congestion control.
  void avoid_pacing();
  /// Has the kernel probe the peer whenever the connection is idle for this long.
  void keep_alive(std::chrono::seconds interval);
  void stop_keeping_alive();
  /// Makes closing reset the connection, which leaves no state behind on either host.
  void reset_on_close();
  /// Sends the acknowledgement that the kernel may be holding back for a reply to carry.
  void acknowledge_now();
  PeerSigns peer_signs() const;
  /// Nothing if the connection has ended, or before Linux 5.4.
  std::optional<SendWindow> send_window() const;
  /// Whether a TCP peer's kernel has acknowledged all that was sent.
  bool is_acknowledged() const;
  bool has_unread() const;

  bool is_local() const { return is_local_; }
  Address own_address() const;
  const Descriptor& descriptor() const { return descriptor_; }

 private:
  void set_option(int level, int name, int value);

  Descriptor descriptor_;
  bool is_local_ = false;
  /// Set if packets must be smaller than the kernel would make them.
  std::optional<std::size_t> packet_limit_bytes_;
};

}  // namespace relay::os
