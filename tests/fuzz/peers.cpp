#include "peers.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "channel/checksum.hpp"
#include "os/mapping.hpp"
#include "os/text.hpp"

namespace relay::fuzz {

std::pair<os::Socket, os::Socket> socket_pair() {
  std::array<int, 2> numbers{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers.data()) != 0) {
    os::throw_system_error("make a pair of sockets");
  }
  return {os::Socket{os::Descriptor{numbers[0]}}, os::Socket{os::Descriptor{numbers[1]}}};
}

os::Socket listen_locally() {
  return os::Socket::listen(os::Address::local(concat("relay-fuzz-", random_number()))).value();
}

void send_raw(os::Socket& socket, std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  require(socket.send(bytes).bytes == bytes.size(), "an input fits a socket's buffer");
}

void damage(wire::Bytes& frame, std::size_t header_bytes) {
  const auto payload = std::span{frame}.subspan(header_bytes);
  const std::size_t bit = checksum(payload, 0) % (8 * frame.size());
  frame[bit / 8] ^= std::byte{1} << (bit % 8);
}

os::Descriptor memory_holding(std::span<const std::byte> bytes) {
  os::Descriptor memory = os::make_shared_memory(bytes.size());
  std::ranges::copy(bytes, os::Mapping::shared(memory, bytes.size()).bytes().begin());
  return memory;
}

}  // namespace relay::fuzz
