// The other ends of the connections that a fuzzer speaks through. All are local sockets, which
// deliver at once, so a few rounds of polling bring any exchange to rest.
#pragma once

#include <utility>

#include "harness.hpp"
#include "link/channel.hpp"

namespace relay::fuzz {

/// Enough for a call, its handshake, a message and the answer.
inline constexpr int rounds_to_rest = 5;

inline const std::string secret_text = "sesame";

std::pair<os::Socket, os::Socket> socket_pair();
/// At a new address.
os::Socket listen_locally();

/// Sends bytes as they are.
void send_raw(os::Socket& socket, std::span<const std::byte> bytes);

/// A frame as its sender would seal it.
wire::Bytes sealed(FrameSequence& sequence, std::span<const std::byte> payload,
                   std::uint32_t epoch = 0, std::uint32_t item_bytes = 0, bool is_packed = false);
/// Flips one bit, which the frame's own content picks.
void damage(wire::Bytes& frame);

/// Shared memory with these bytes in it. They must not be empty.
os::Descriptor memory_holding(std::span<const std::byte> bytes);

}  // namespace relay::fuzz
