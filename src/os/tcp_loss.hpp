// What a connection has lost, from as much of TCP_INFO as this kernel gives.
#pragma once

#include <cstdint>
#include <span>

namespace relay::os {

std::uint64_t lost_bytes_in(std::span<const std::byte> info);
/// Packets that had to be sent again, and those that arrived behind a gap. It wraps round.
std::uint32_t troubled_packets_in(std::span<const std::byte> info);

}  // namespace relay::os
