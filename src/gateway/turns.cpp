#include "gateway/turns.hpp"

#include <algorithm>

#include "channel/frame.hpp"

namespace relay {
namespace {

// journal/1800-turns-and-shares.md has the measurements behind these.

/// A switch's queue must hold many turns at once. Its header costs one of this size half a percent.
constexpr std::size_t short_turn_bytes = 17 << 10;
/// On a fast link even a short turn is what the gateway sends in so long.
constexpr double short_turn_s = 0.001;
/// The largest packet that the kernel handles as one.
constexpr std::size_t long_turn_bytes = 64 << 10;
/// For a turn that has to be asked for, while the network is the limit.
constexpr std::size_t requested_turn_bytes = 128 << 10;
/// See journal/2300-shares-on-a-crowded-core.md.
constexpr int processes_that_crowd_a_core = 32;

/// With its part of the headers.
std::size_t on_the_wire(std::size_t block_bytes) {
  return block_bytes + 2 * frame_header_bytes / FrameHeader::max_blocks;
}

}  // namespace

Turns Turns::choose(const GatewaySizes& sizes, const Conditions& conditions) {
  const auto in_blocks = [&](std::size_t bytes) {
    return static_cast<int>(std::clamp<std::size_t>(bytes / on_the_wire(sizes.block_bytes), 1,
                                                    static_cast<std::size_t>(sizes.burst)));
  };
  const auto whole = [&](int blocks) {
    return in_whole_packets(blocks, sizes.block_bytes, conditions.packet_bytes);
  };
  const bool is_limited = conditions.is_network_the_limit;
  const int share = sizes.total_credit() / sizes.links;
  // Where only the wire counts, a share need hardly fill a packet.
  const std::size_t least_bytes = is_limited
                                      ? std::min(conditions.packet_bytes, sizes.least_share_bytes)
                                      : sizes.least_share_bytes;
  const bool is_crowded =
      !is_limited && conditions.processes_per_core >= processes_that_crowd_a_core;
  if (share * sizes.block_bytes < least_bytes || conditions.is_receiver_hot || is_crowded) {
    return {.length = whole(is_limited ? in_blocks(requested_turn_bytes) : sizes.burst)};
  }
  const std::size_t bytes =
      is_limited ? std::max({short_turn_bytes, conditions.packet_bytes,
                             static_cast<std::size_t>(conditions.bytes_per_s * short_turn_s)})
                 : std::max(long_turn_bytes, share * sizes.block_bytes / 2);
  return {.length = whole(std::min(in_blocks(bytes), share)), .share = share};
}

int in_whole_packets(int blocks, std::size_t block_bytes, std::size_t packet_bytes) {
  const std::size_t bytes = blocks * on_the_wire(block_bytes);
  if (packet_bytes < 2 * block_bytes || bytes < packet_bytes) return blocks;
  const std::size_t last_bytes = bytes % packet_bytes;
  if (last_bytes > packet_bytes / 2) return blocks;
  return std::max(static_cast<int>((bytes - last_bytes) / on_the_wire(block_bytes)), 1);
}

}  // namespace relay
