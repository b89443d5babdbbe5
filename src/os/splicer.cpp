#include "os/splicer.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "os/signals.hpp"

namespace relay::os {
namespace {

/// A pipe has so many pages unless it is widened, which would use up the user's allowance.
constexpr std::size_t parts_at_once = 16;

}  // namespace

Splicer::Splicer() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return;
  outlet_ = Descriptor{ends[0]};
  inlet_ = Descriptor{ends[1]};
}

std::size_t Splicer::send(const Socket& socket, std::span<const std::span<std::byte>> parts) {
  if (!inlet_ || socket.is_encrypted()) return 0;
  const MutedSignal muted{SIGPIPE};
  std::size_t sent_bytes = 0;
  std::size_t sent_of_first = 0;
  while (!parts.empty()) {
    std::array<iovec, parts_at_once> vectors{};
    const std::size_t count = std::min(parts.size(), vectors.size());
    for (std::size_t index = 0; index < count; ++index) {
      const std::span<std::byte> part = parts[index].subspan(index == 0 ? sent_of_first : 0);
      vectors[index] = {part.data(), part.size()};
    }
    const ssize_t taken = ::vmsplice(inlet_.number(), vectors.data(), count, SPLICE_F_NONBLOCK);
    if (taken <= 0) {
      // Some sandboxes forbid the call.
      inlet_.close();
      break;
    }
    for (sent_of_first += taken; !parts.empty() && sent_of_first >= parts.front().size();) {
      sent_of_first -= parts.front().size();
      parts = parts.subspan(1);
    }
    const std::size_t bytes = empty_into(socket, taken, /*is_more_coming=*/!parts.empty());
    sent_bytes += bytes;
    if (bytes < static_cast<std::size_t>(taken)) break;
  }
  return sent_bytes;
}

std::size_t Splicer::empty_into(const Socket& socket, std::size_t bytes, bool is_more_coming) {
  const unsigned flags = SPLICE_F_NONBLOCK | (is_more_coming ? SPLICE_F_MORE : 0);
  const std::size_t sent_bytes = std::max<ssize_t>(
      ::splice(outlet_.number(), nullptr, socket.descriptor().number(), nullptr, bytes, flags), 0);
  if (sent_bytes < bytes) {
    std::array<std::byte, 8192> waste{};
    while (::read(outlet_.number(), waste.data(), waste.size()) > 0) {
    }
  }
  return sent_bytes;
}

}  // namespace relay::os
