#include "os/socket.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <string_view>

#include "os/disposal.hpp"
#include "os/tcp_loss.hpp"
#include "os/tls_session.hpp"

namespace relay::os {
namespace {

constexpr std::size_t max_descriptors = 4;
constexpr std::size_t largest_buffer_bytes = 1 << 30;
/// SO_PASSRIGHTS, which older headers lack.
constexpr int takes_descriptors = 83;
/// TCP_RTO_MAX_MS, likewise.
constexpr int longest_retry_ms = 44;
/// TCP_RTO_MIN_US, likewise.
constexpr int shortest_retry_us = 45;
/// Of tcpi_snd_wnd, likewise.
constexpr std::size_t peers_window_offset = 228;

struct alignas(cmsghdr) DescriptorSpace {
  std::array<std::byte, CMSG_SPACE(max_descriptors * sizeof(int))> bytes{};
};

using Vectors = std::array<iovec, 256>;

msghdr message_of(std::span<const std::span<std::byte>> parts, Vectors& vectors) {
  const std::size_t count = std::min(parts.size(), vectors.size());
  for (std::size_t part = 0; part < count; ++part) {
    vectors[part] = {parts[part].data(), parts[part].size()};
  }
  return {.msg_iov = vectors.data(), .msg_iovlen = count};
}

}  // namespace

Socket::Socket() = default;
Socket::Socket(Socket&&) noexcept = default;

Socket::~Socket() {
  close();
}

Socket::Socket(Descriptor descriptor) : descriptor_(std::move(descriptor)) {
  descriptor_.withhold_from_children();
  is_local_ = own_address().is_local();
  if (!is_local_) set_option(IPPROTO_TCP, TCP_NODELAY, 1);
}

Socket& Socket::operator=(Socket&& other) noexcept {
  if (this != &other) {
    close();
    descriptor_ = std::move(other.descriptor_);
    tls_ = std::move(other.tls_);
    is_local_ = other.is_local_;
    exposure_ = other.exposure_;
  }
  return *this;
}

void Socket::close() noexcept {
  if (descriptor_ && may_hold_strangers_descriptors()) dispose_of(std::move(descriptor_));
  descriptor_.close();
}

bool Socket::may_hold_strangers_descriptors() {
  if (exposure_ != Exposure::as_connection) return exposure_ == Exposure::as_listener;
  // Descriptors come only with bytes, and after this no more can. The peer sees the end at once.
  ::shutdown(descriptor_.number(), SHUT_RDWR);
  int unread_bytes = 0;
  ::ioctl(descriptor_.number(), SIOCINQ, &unread_bytes);
  return unread_bytes > 0;
}

bool Socket::refuse_descriptors() {
  const int no = 0;
  if (::setsockopt(descriptor_.number(), SOL_SOCKET, takes_descriptors, &no, sizeof no) == 0) {
    return true;
  }
  // Otherwise a read would discard an urgent byte, and its descriptors, without a sign.
  set_option(SOL_SOCKET, SO_OOBINLINE, 1);
  return false;
}

Socket Socket::open(const Address& kind) {
  const int number = ::socket(kind.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  Socket socket{Descriptor::checked(number, "open a socket")};
  // This has windows counted in steps of 16 bytes, where Linux would choose up to 1,024. A sender
  // overlooks a window that shrinks by less than a step, and its peer then discards all its
  // packets, acknowledgements included.
  constexpr int widest_window_bytes = 65535 * 16;
  if (!kind.is_local()) socket.set_option(IPPROTO_TCP, TCP_WINDOW_CLAMP, widest_window_bytes);
  // A listener hands this on to each connection, even before it is accepted.
  if (kind.is_local() && !socket.refuse_descriptors()) socket.exposure_ = Exposure::as_connection;
  return socket;
}

std::optional<Socket> Socket::listen(const Address& address) {
  // A paused process accepts nothing, and its kernel must still answer everyone who calls.
  constexpr int backlog = 65535;
  Socket socket = open(address);
  // It may be handed to another process, so closing it here must not shut it down.
  socket.exposure_ = Exposure::none;
  if (!address.is_local()) socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (address.family() == AF_INET6) socket.set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  const int number = socket.descriptor_.number();
  if (::bind(number, address.data(), address.length()) == 0 && ::listen(number, backlog) == 0) {
    return socket;
  }
  if (errno == EADDRINUSE) return std::nullopt;
  throw_system_error("listen on " + address.to_string());
}

Connecting Socket::connect(const Address& address) {
  // A local queue that is full has no line to wait in. A place goes to whoever asks as it comes
  // free, and strangers may be asking without a break.
  constexpr int most_tries = 200;
  for (int tries = 0; tries < most_tries; ++tries) {
    if (::connect(descriptor_.number(), address.data(), address.length()) == 0) {
      return Connecting::connected;
    }
    if (errno != EAGAIN || !is_local_) break;
  }
  switch (errno) {
    case EISCONN:
      return Connecting::connected;
    case EINPROGRESS:
    case EALREADY:
      return Connecting::in_progress;
    case ECONNREFUSED:
      return Connecting::refused;
    default:
      return Connecting::unreachable;
  }
}

std::optional<Socket> Socket::accept() {
  while (true) {
    const int number =
        ::accept4(descriptor_.number(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (number >= 0) {
      Socket socket{Descriptor{number}};
      if (is_local_ && !socket.refuse_descriptors()) socket.exposure_ = Exposure::as_connection;
      return socket;
    }
    if (errno == EAGAIN) return std::nullopt;
    const bool is_the_callers_fault = errno == ECONNABORTED || errno == EPROTO || errno == EPERM ||
                                      errno == EHOSTUNREACH || errno == ENETUNREACH ||
                                      errno == ENETDOWN || errno == EHOSTDOWN;
    if (!is_the_callers_fault) throw_system_error("accept a connection");
  }
}

void Socket::stop_listening() {
  if (!is_local_ || refuse_descriptors()) return;
  // A caller who still waits may have sent descriptors. Polling can't tell of one after shutdown().
  if (::shutdown(descriptor_.number(), SHUT_RD) != 0) return;
  Descriptor first{::accept4(descriptor_.number(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (first || (errno != EAGAIN && errno != EINVAL)) exposure_ = Exposure::as_listener;
  if (first) dispose_of(std::move(first));
}

Transfer Socket::send(std::span<const std::byte> bytes, std::span<const int> descriptors) {
  if (tls_) {
    // The session only reads them.
    const std::span part{const_cast<std::byte*>(bytes.data()), bytes.size()};
    return tls_->send(descriptor_, {&part, 1});
  }
  if (descriptors.empty()) return send_raw(bytes, /*is_apart=*/false);
  descriptors = descriptors.first(std::min(descriptors.size(), max_descriptors));
  iovec part{const_cast<std::byte*>(bytes.data()), bytes.size()};
  DescriptorSpace space;
  const msghdr message{.msg_iov = &part,
                       .msg_iovlen = 1,
                       .msg_control = space.bytes.data(),
                       .msg_controllen = CMSG_SPACE(descriptors.size_bytes())};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  return Transfer::of_call(::sendmsg(descriptor_.number(), &message, MSG_NOSIGNAL));
}

Transfer Socket::send_raw(std::span<const std::byte> bytes, bool is_apart) {
  const int flags = MSG_NOSIGNAL | (is_apart ? MSG_EOR : 0);
  return Transfer::of_call(::send(descriptor_.number(), bytes.data(), bytes.size(), flags));
}

Transfer Socket::receive(std::span<std::byte> room) {
  if (tls_) return tls_->receive(descriptor_, {&room, 1});
  if (exposure_ == Exposure::as_connection) return receive_unless_descriptors(room);
  return Transfer::of_call(::recv(descriptor_.number(), room.data(), room.size(), 0));
}

/// A peek leaves them in the socket.
Transfer Socket::receive_unless_descriptors(std::span<std::byte> room) {
  iovec part{room.data(), room.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  const Transfer peeked = Transfer::of_call(::recvmsg(descriptor_.number(), &message, MSG_PEEK));
  if (peeked.result != Transfer::Result::moved) return peeked;
  if ((message.msg_flags & MSG_CTRUNC) != 0) return {Transfer::Result::broken};
  return Transfer::of_call(::recv(descriptor_.number(), room.data(), peeked.bytes, 0));
}

Transfer Socket::receive(std::span<std::byte> room, std::vector<Descriptor>& descriptors) {
  if (tls_) return receive(room);
  iovec part{room.data(), room.size()};
  DescriptorSpace space;
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = space.bytes.data(),
                 .msg_controllen = space.bytes.size()};
  const Transfer transfer =
      Transfer::of_call(::recvmsg(descriptor_.number(), &message, MSG_CMSG_CLOEXEC));
  if (transfer.result != Transfer::Result::moved) return transfer;

  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    std::array<int, max_descriptors> numbers{};
    const std::size_t bytes = std::min(header->cmsg_len - CMSG_LEN(0), sizeof numbers);
    std::memcpy(numbers.data(), CMSG_DATA(header), bytes);
    for (const int number : std::span{numbers}.first(bytes / sizeof(int))) {
      descriptors.emplace_back(number);
    }
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0) {
    errno = EMFILE;
    throw_system_error("receive a neighbour's shared memory");
  }
  return transfer;
}

Transfer Socket::send_parts(std::span<const std::span<std::byte>> parts) {
  if (tls_) return tls_->send(descriptor_, parts);
  Vectors vectors;
  const msghdr message = message_of(parts, vectors);
  return Transfer::of_call(::sendmsg(descriptor_.number(), &message, MSG_NOSIGNAL));
}

Transfer Socket::receive_parts(std::span<const std::span<std::byte>> parts) {
  if (tls_) {
    tls_->read_ahead();
    return tls_->receive(descriptor_, parts);
  }
  Vectors vectors;
  msghdr message = message_of(parts, vectors);
  return Transfer::of_call(::recvmsg(descriptor_.number(), &message, 0));
}

void Socket::encrypt_with(std::unique_ptr<TlsSession> session) {
  tls_ = std::move(session);
}

void Socket::stop_encrypting() {
  tls_.reset();
}

std::uint64_t Socket::overhead_balance() const {
  return tls_ ? tls_->overhead_balance() : 0;
}

void Socket::allow_descriptors() {
  if (is_local_) set_option(SOL_SOCKET, takes_descriptors, 1);
  exposure_ = Exposure::none;
}

bool Socket::sign_packets(std::span<const std::byte> key) {
  tcp_md5sig option{};
  option.tcpm_flags = TCP_MD5SIG_FLAG_PREFIX;
  std::memcpy(option.tcpm_key, key.data(), std::min(key.size(), sizeof option.tcpm_key));
  // With a prefix of length 0, the address says only which version of IP is meant.
  const auto set = [&](const char* ip, std::size_t key_bytes) {
    const Address anyone = Address::parse(ip, 0).value_or(Address{});
    std::memcpy(&option.tcpm_addr, anyone.data(), anyone.length());
    option.tcpm_keylen = static_cast<std::uint16_t>(key_bytes);
    const int number = descriptor_.number();
    return ::setsockopt(number, IPPROTO_TCP, TCP_MD5SIG_EXT, &option, sizeof option) == 0;
  };
  const bool is_ipv6 = own_address().family() == AF_INET6;
  const char* const own_version = is_ipv6 ? "::" : "0.0.0.0";
  // Some sandboxes agree to any option and do nothing. They take a key that is too long as well.
  return !set(own_version, sizeof option.tcpm_key + 1) && set(own_version, key.size()) &&
         (!is_ipv6 || set("::ffff:0.0.0.0", key.size()));
}

void Socket::limit_buffers(std::size_t bytes) {
  // Linux doubles what it is given, to allow for its own bookkeeping.
  const int half = static_cast<int>(std::min(bytes, largest_buffer_bytes) / 2);
  set_option(SOL_SOCKET, SO_SNDBUF, half);
  set_option(SOL_SOCKET, SO_RCVBUF, half);
}

/// Linux grows a buffer to hold its low-water mark, and leaves it so. Unlike SO_RCVBUF, that is not
/// capped by net.core.rmem_max, which is often only 208 KiB.
void Socket::widen_receive_buffer(std::size_t bytes) {
  set_option(SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(std::min(bytes, largest_buffer_bytes)));
  set_option(SOL_SOCKET, SO_RCVLOWAT, 1);
}

void Socket::retry_steadily() {
  set_option(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

/// Linux refuses less than two of its ticks, and then the longer wait stays.
void Socket::retry_sooner() {
  for (const Duration wait : {20ms, 5ms}) {
    set_option(IPPROTO_TCP, shortest_retry_us, static_cast<int>(wait / 1us));
  }
}

void Socket::limit_unsent(std::size_t bytes) {
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

void Socket::avoid_pacing() {
  const int number = descriptor_.number();
  std::array<char, 16> current{};
  socklen_t length = current.size() - 1;
  ::getsockopt(number, IPPROTO_TCP, TCP_CONGESTION, current.data(), &length);
  if (!std::string_view{current.data()}.starts_with("bbr")) return;
  // Reno is the one that every user is allowed.
  constexpr std::string_view reno = "reno";
  ::setsockopt(number, IPPROTO_TCP, TCP_CONGESTION, reno.data(), reno.size());
}

void Socket::keep_alive(std::chrono::seconds interval, std::chrono::seconds retry_interval) {
  // Relay decides when silence has lasted too long, so the kernel gets the most probes it allows.
  constexpr int most_probes = 127;
  const auto in_range = [](std::chrono::seconds time) {
    return static_cast<int>(std::clamp<std::int64_t>(time.count(), 1, 32767));
  };
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, in_range(interval));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, in_range(retry_interval));
  set_option(IPPROTO_TCP, TCP_KEEPCNT, most_probes);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
}

/// Setting the idle time, even to what it was, starts the timer anew with what is left of that
/// time.
void Socket::probe_now() {
  int idle_s = 0;
  socklen_t length = sizeof idle_s;
  if (::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_KEEPIDLE, &idle_s, &length) == 0)
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, idle_s);
}

void Socket::stop_keeping_alive() {
  if (!is_local_) set_option(SOL_SOCKET, SO_KEEPALIVE, 0);
}

void Socket::retry_for(Duration time) {
  // The kernel compares milliseconds in 31 bits.
  constexpr Duration longest = 20 * 24h;
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(std::min(time, longest) / 1ms));
}

bool Socket::limit_back_off(Duration interval) {
  constexpr Duration longest = 120s;
  return set_option(IPPROTO_TCP, longest_retry_ms,
                    static_cast<int>(std::min(interval, longest) / 1ms));
}

void Socket::reset_on_close() {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(descriptor_.number(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void Socket::acknowledge_now() {
  if (!is_local_) set_option(IPPROTO_TCP, TCP_QUICKACK, 1);
}

void Socket::delay_acknowledgements() {
  if (!is_local_) set_option(IPPROTO_TCP, TCP_QUICKACK, 0);
}

PeerSigns Socket::peer_signs() const {
  std::array<std::byte, std::max<std::size_t>(sizeof(tcp_info), 256)> bytes{};
  socklen_t length = bytes.size();
  if (::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, bytes.data(), &length) != 0)
    return {};
  tcp_info info;
  std::memcpy(&info, bytes.data(), sizeof info);
  std::uint32_t peers_window = 0;
  std::memcpy(&peers_window, &bytes[peers_window_offset], sizeof peers_window);
  const std::chrono::microseconds round_trip{info.tcpi_rtt};
  const std::chrono::microseconds deviation{info.tcpi_rttvar};
  // Steady retries come so fast that their number says little.
  const auto slowing_retries = std::min(info.tcpi_retransmits, info.tcpi_backoff);
  return {.silence = std::chrono::milliseconds{info.tcpi_last_ack_recv},
          .unanswered = std::max(slowing_retries, info.tcpi_probes),
          .since_data = std::chrono::milliseconds{info.tcpi_last_data_recv},
          .is_waiting = info.tcpi_unacked > 0 || info.tcpi_probes > 0,
          .tries = info.tcpi_retransmits + info.tcpi_probes,
          .is_resending = info.tcpi_unacked > 0 && info.tcpi_retransmits > 0 && peers_window > 0,
          .round_trip = round_trip,
          .first_retry = round_trip + std::max<Duration>(4 * deviation, 200ms),
          .delivered_bytes = info.tcpi_bytes_acked,
          .delivered_packets = info.tcpi_delivered,
          // The record of Linux 4.18 does not count the bytes that are on their way.
          .backlog_bytes = info.tcpi_unacked > 0 ? unacknowledged_bytes() : info.tcpi_notsent_bytes,
          .packet_bytes = info.tcpi_snd_mss,
          .totals = {.bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
                     .packets = info.tcpi_data_segs_out + info.tcpi_data_segs_in,
                     .troubled_packets = troubled_packets_in(std::span{bytes}.first(length))}};
}

/// Linux counts needless retransmissions only in packets, so they are taken to be of average size.
std::size_t Socket::largest_packet_bytes() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  ::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_advmss;
}

std::size_t Socket::full_packet_bytes() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  ::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, &info, &length);
  // While its interface is down, a socket's route leads to a stand-in with the least possible MTU.
  constexpr std::uint32_t mtu_of_a_dead_route = 68;
  if (info.tcpi_pmtu <= mtu_of_a_dead_route) return info.tcpi_advmss;
  return std::min(info.tcpi_advmss, info.tcpi_snd_mss);
}

std::uint64_t Socket::lost_bytes() const {
  std::array<std::byte, 256> info;
  socklen_t length = info.size();
  if (::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, info.data(), &length) != 0)
    return 0;
  return lost_bytes_in(std::span{info}.first(length));
}

std::size_t Socket::unacknowledged_bytes() const {
  int waiting = 0;
  ::ioctl(descriptor_.number(), SIOCOUTQ, &waiting);
  return static_cast<std::size_t>(waiting);
}

std::size_t Socket::queued_bytes() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t length = sizeof memory;
  ::getsockopt(descriptor_.number(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
  return memory[SK_MEMINFO_WMEM_ALLOC];
}

std::size_t Socket::unread_bytes() const {
  int waiting = 0;
  ::ioctl(descriptor_.number(), SIOCINQ, &waiting);
  return static_cast<std::size_t>(waiting);
}

bool Socket::is_acknowledged() const {
  return is_local_ || unacknowledged_bytes() == 0;
}

bool Socket::is_peer_full() const {
  // Of tcpi_snd_wnd, which stays zero here before Linux 5.4.
  constexpr std::size_t window_offset = 228;
  std::array<std::byte, window_offset + sizeof(std::uint32_t)> bytes{};
  socklen_t length = bytes.size();
  if (::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, bytes.data(), &length) != 0)
    return false;
  tcp_info info{};
  std::uint32_t window = 0;
  std::memcpy(&info, bytes.data(), std::min(sizeof info, bytes.size()));
  std::memcpy(&window, &bytes[window_offset], sizeof window);
  // Either its window is being probed, or it closed that on packets which it had no memory for.
  const bool is_answered = info.tcpi_unacked == 0
                               ? info.tcpi_probes == 0
                               : window == 0 && info.tcpi_last_ack_recv <= info.tcpi_last_data_sent;
  return is_answered && unacknowledged_bytes() > 0;
}

std::uint32_t Socket::data_packets_received() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  ::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_data_segs_in;
}

Address Socket::own_address() const {
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;
  ::getsockname(descriptor_.number(), reinterpret_cast<sockaddr*>(&storage), &length);
  return {reinterpret_cast<const sockaddr*>(&storage), length};
}

int Socket::peer_process() const {
  ucred peer{};
  socklen_t length = sizeof peer;
  ::getsockopt(descriptor_.number(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer.pid;
}

std::string Socket::peer_source() const {
  if (is_local_) {
    ucred peer{};
    socklen_t length = sizeof peer;
    ::getsockopt(descriptor_.number(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
    return std::to_string(peer.uid);
  }
  sockaddr_storage storage{};
  socklen_t length = sizeof storage;
  ::getpeername(descriptor_.number(), reinterpret_cast<sockaddr*>(&storage), &length);
  const std::string ip = Address{reinterpret_cast<const sockaddr*>(&storage), length}.ip();
  const bool is_loopback = ip.starts_with("127.") || ip.starts_with("::ffff:127.");
  return is_loopback && !ip.ends_with("127.0.0.1") ? "loopback" : ip;
}

bool Socket::has_room_for_calls() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  ::getsockopt(descriptor_.number(), IPPROTO_TCP, TCP_INFO, &info, &length);
  // For a listener, these are the queue's length and its limit.
  return info.tcpi_unacked < info.tcpi_sacked / 2;
}

/// These fail only on a kernel that lacks the option, or on a connection that has already broken,
/// which its next use will show.
bool Socket::set_option(int level, int name, int value) {
  return ::setsockopt(descriptor_.number(), level, name, &value, sizeof value) == 0;
}

}  // namespace relay::os
