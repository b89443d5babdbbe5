// The other ends of the connections that a fuzzer speaks through. All are local sockets, which
// deliver at once, so a few rounds of polling bring any exchange to rest.
#pragma once

#include <utility>

#include "channel/channel.hpp"
#include "harness.hpp"

namespace relay::fuzz {

/// Enough for a call, its handshake, a message and the answer.
inline constexpr int rounds_to_rest = 5;

inline const std::string secret_text = "sesame";

std::pair<os::Socket, os::Socket> socket_pair();
/// At a new address.
os::Socket listen_locally();

/// Sends bytes as they are.
void send_raw(os::Socket& socket, std::span<const std::byte> bytes);

/// Flips one bit, which what follows the header picks.
void damage(wire::Bytes& frame, std::size_t header_bytes);

/// Shared memory with these bytes in it. They must not be empty.
os::Descriptor memory_holding(std::span<const std::byte> bytes);

}  // namespace relay::fuzz
