// A stream socket, TCP or local, that never blocks and never raises SIGPIPE.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "os/address.hpp"
#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "os/transfer.hpp"

namespace relay::os {

class TlsSession;

enum class Connecting {
  connected,
  in_progress,
  refused,      ///< The host answered that nobody listens there.
  unreachable,  ///< No answer from the host.
};

/// What the kernel knows of a TCP connection's peer.
struct PeerSigns {
  static constexpr int most_unanswered = 6;

  /// Since the peer's kernel last acknowledged anything, keepalive probes included.
  Duration silence{};
  /// Retransmissions and probes in a row that have had no answer, not counting steady retries.
  int unanswered = 0;
  /// Since it last sent data, which counts as an acknowledgement too.
  Duration since_data{};
  /// A packet or a probe has yet to be answered.
  bool is_waiting = false;
  /// Changes with each retransmission and probe.
  int tries = 0;
  /// Data is being sent again to a peer that had room for it. Never before Linux 5.4.
  bool is_resending = false;
  Duration round_trip{};
  /// How long the kernel waits before it first sends a packet again.
  Duration first_retry{};
  /// What the peer has acknowledged so far, and what it has not.
  std::uint64_t delivered_bytes = 0;
  std::uint32_t delivered_packets = 0;
  std::uint64_t backlog_bytes = 0;
  /// The data in a full packet.
  std::size_t packet_bytes = 0;

  /// In both directions, since the connection began: bytes that have got through in order, packets
  /// with data, and those that had to be sent again or that arrived behind a gap.
  struct Totals {
    std::uint64_t bytes = 0;
    std::uint32_t packets = 0;
    std::uint32_t troubled_packets = 0;
  } totals{};

  /// Retries can be minutes apart, so on a lossy network the time alone proves nothing.
  bool is_deaf(Duration patience) const {
    return unanswered >= most_unanswered && silence >= patience;
  }
};

class Socket {
 public:
  Socket();
  explicit Socket(Descriptor descriptor);
  Socket(Socket&&) noexcept;
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  /// Not yet connected, for an address of this kind.
  static Socket open(const Address& kind);
  /// Nothing if the address is in use.
  static std::optional<Socket> listen(const Address& address);

  /// Call again once the socket is writable, for as long as it is in progress.
  Connecting connect(const Address& address);
  /// Nothing if nobody is waiting. Throws Exhausted without descriptors.
  std::optional<Socket> accept();
  /// For a listener that is about to be closed. It stops in any process that shares it, too.
  void stop_listening();

  /// Descriptors travel only over local sockets, with the first byte.
  Transfer send(std::span<const std::byte> bytes, std::span<const int> descriptors = {});
  Transfer receive(std::span<std::byte> room);
  Transfer receive(std::span<std::byte> room, std::vector<Descriptor>& descriptors);
  /// Gather and scatter. Each may stop short of the last parts, if there are very many.
  Transfer send_parts(std::span<const std::span<std::byte>> parts);
  Transfer receive_parts(std::span<const std::span<std::byte>> parts);
  /// From now on all of those go through the session, whose handshake is done. Bytes that a send
  /// does not take must be the next that are offered, and a poller does not report bytes that were
  /// left unread. Only receive_parts() reads past a record. The counts below remain those of the
  /// wire.
  void encrypt_with(std::unique_ptr<TlsSession> session);
  bool is_encrypted() const { return tls_ != nullptr; }
  TlsSession& tls() { return *tls_; }
  void stop_encrypting();
  /// Sends them as they are, even if it is encrypted: for a handshake, and for what tls() has made.
  /// If `is_apart`, in a TCP packet that the kernel joins with no later one, from Linux 4.7.
  Transfer send_raw(std::span<const std::byte> bytes, bool is_apart);
  /// See TlsSession. Zero without one.
  std::uint64_t overhead_balance() const;
  /// Until this is called, a peer's attempt to send any fails, or before Linux 6.16 breaks the
  /// connection. Even to discard a stranger's is not safe: see os/disposal.hpp.
  void allow_descriptors();

  /// Has the kernel sign every TCP packet with this key (RFC 2385), and drop all that are not
  /// signed with it, whoever the peer is. Call it before connect(). Returns false if the kernel
  /// can't.
  bool sign_packets(std::span<const std::byte> key);

  /// Fixes each of the kernel's two buffers at this size, as `ss -m` shows it.
  void limit_buffers(std::size_t bytes);
  /// Has the kernel accept at least this much while nobody reads. That takes no memory until then.
  void widen_receive_buffer(std::size_t bytes);
  /// Keeps the kernel from backing off while fewer than four packets are unacknowledged: for six
  /// retries if the peer is silent, and for as long as it answers that it has no room.
  void retry_steadily();
  /// Lowers the least wait before a retry from 200 ms to a few, from Linux 6.15. Acknowledgements
  /// are then held back for less than that, so both ends should call it.
  void retry_sooner();
  /// Has it take no more while about this much has yet to be sent for the first time.
  void limit_unsent(std::size_t bytes);
  /// Changes from BBR, if that is the host's default, to a plain loss-based congestion control.
  /// Call it before connecting, or on a listener: a connection that began with BBR is paced for
  /// good.
  void avoid_pacing();
  /// Has the kernel probe the peer whenever the connection is idle for this long.
  void keep_alive(std::chrono::seconds interval) { keep_alive(interval, interval); }
  /// The same, but a probe that has no answer is repeated after `retry_interval`.
  void keep_alive(std::chrono::seconds interval, std::chrono::seconds retry_interval);
  /// Has the kernel send its next probe as soon as the connection has been idle for its interval.
  void probe_now();
  void stop_keeping_alive();
  /// Has the kernel retry for this long, but at most 20 days, whatever net.ipv4.tcp_retries2 says.
  /// It then also ends a connection whose peer has had no room for so long.
  void retry_for(Duration time);
  /// Keeps the kernel's retries at most this far apart instead of two minutes. Returns false if it
  /// can't, as before Linux 6.15.
  bool limit_back_off(Duration interval);
  /// Makes closing reset the connection, which leaves no state behind on either host.
  void reset_on_close();
  /// Sends the acknowledgement that the kernel may be holding back for a reply to carry.
  void acknowledge_now();
  /// Has the kernel hold them back, until one has waited in vain.
  void delay_acknowledgements();
  PeerSigns peer_signs() const;
  /// Bytes sent again since the connection began, less those that then arrived twice.
  std::uint64_t lost_bytes() const;
  /// The payload of the largest packet that its route allows.
  std::size_t largest_packet_bytes() const;
  /// The same, unless the peer or the path is known to allow less.
  std::size_t full_packet_bytes() const;
  std::size_t unacknowledged_bytes() const;
  /// What TCP has sent and this host's interface has not, with the kernel's bookkeeping.
  std::size_t queued_bytes() const;
  std::size_t unread_bytes() const;
  /// Packets with data that have come, repeated ones too. Zero before Linux 4.6.
  std::uint32_t data_packets_received() const;
  /// Whether a TCP peer's kernel has acknowledged all that was sent.
  bool is_acknowledged() const;
  /// Whether that kernel has answered the last try to send, and left bytes untaken.
  bool is_peer_full() const;

  bool is_local() const { return is_local_; }
  Address own_address() const;
  /// Equal for all connections from one IP address or, if they are local, from one user. The
  /// loopback addresses other than 127.0.0.1 count as one, since any user may call from them all.
  std::string peer_source() const;
  /// Of a local connection: the process that made it. Zero if that can't be seen from here.
  int peer_process() const;
  /// Of a TCP listener: whether the kernel's queue of calls is less than half full.
  bool has_room_for_calls() const;
  const Descriptor& descriptor() const { return descriptor_; }

 private:
  /// Whether the kernel has let a stranger send descriptors.
  enum class Exposure { none, as_connection, as_listener };

  /// Returns false if the kernel can't.
  bool refuse_descriptors();
  Transfer receive_unless_descriptors(std::span<std::byte> room);
  bool may_hold_strangers_descriptors();
  void close() noexcept;
  bool set_option(int level, int name, int value);

  Descriptor descriptor_;
  std::unique_ptr<TlsSession> tls_;
  bool is_local_ = false;
  Exposure exposure_ = Exposure::none;
};

}  // namespace relay::os
