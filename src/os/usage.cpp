#include "os/usage.hpp"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>

namespace relay::os {
namespace {

using std::chrono::microseconds;

/// Zero if that is no socket.
std::uint64_t cookie_of(int socket) {
  std::uint64_t cookie = 0;
  socklen_t length = sizeof cookie;
  return ::getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &length) == 0 ? cookie : 0;
}

}  // namespace

microseconds processor_time() {
  static_assert(CLOCKS_PER_SEC == 1'000'000);
  return microseconds{std::clock()};
}

microseconds time_denied_a_processor() {
  const Descriptor file{::open("/proc/self/schedstat", O_RDONLY | O_CLOEXEC)};
  std::array<char, 80> text{};
  const char* const begin = text.data();
  const char* const end =
      begin + std::max<ssize_t>(::read(file.number(), text.data(), text.size()), 0);
  const char* const gap = std::find(begin, end, ' ');
  std::int64_t nanoseconds = 0;
  if (gap != end) std::from_chars(gap + 1, end, nanoseconds);
  return microseconds{nanoseconds / 1000};
}

SocketGauge::SocketGauge(const Descriptor& socket)
    : number_(socket.number()), cookie_(cookie_of(number_)) {}

bool SocketGauge::is_open() const {
  return cookie_ != 0 && cookie_of(number_) == cookie_;
}

std::optional<microseconds> SocketGauge::time_in_transit() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  // In this order, the record can't be that of a later socket with the same number.
  if (::getsockopt(number_, IPPROTO_TCP, TCP_INFO, &info, &length) != 0 || !is_open())
    return std::nullopt;
  return microseconds{info.tcpi_busy_time - info.tcpi_rwnd_limited};
}

}  // namespace relay::os
