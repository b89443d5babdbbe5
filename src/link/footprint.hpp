// The memory that one link costs each of its two ends. The plan adds these up to the bound of P9,
// and the links allocate by the same functions.
#pragma once

#include <algorithm>
#include <cstddef>

#include "relay/base/options.hpp"

namespace relay {

inline constexpr std::size_t page_bytes = 4096;

/// The links of the endgame's tree carry a few small messages an epoch.
inline constexpr BufferSizes tree_link_buffers{
    .ring_bytes = 1024, .block_bytes = 256, .frame_bytes = 128};

constexpr std::size_t round_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

/// Where a target widens narrow records. It should stay in the first-level cache.
inline constexpr std::size_t widening_buffer_bytes = 2 * page_bytes;

/// See porter/stage.hpp.
inline constexpr std::size_t stage_bytes = 1280;

/// A link within a node, in a process that has so many of those on one hop. Everyone who writes to
/// a pool maps all of it, which takes page tables.
constexpr std::size_t shared_link_footprint(const BufferSizes& sizes, std::size_t links) {
  constexpr std::size_t object_bytes = 1024;
  constexpr std::size_t queue_bytes = 1024;
  constexpr std::size_t block_overhead_bytes = 72;
  constexpr std::size_t mapped_per_table_byte = 512;
  constexpr std::size_t peer_doorbell_bytes = page_bytes / 2;
  const std::size_t share_bytes =
      sizes.ring_bytes + sizes.ring_bytes / sizes.block_bytes * block_overhead_bytes + queue_bytes;
  return share_bytes + share_bytes * links / mapped_per_table_byte + peer_doorbell_bytes +
         stage_bytes + object_bytes;
}

/// An encrypted link: its session, a record that is half read, and the handshake of the connection
/// that replaces it. What TLS keeps for a full socket stands in for what the kernel would hold.
inline constexpr std::size_t tls_link_bytes = 20 * page_bytes;

/// With the buffer in which a thread encrypts for all of them.
constexpr std::size_t tls_extra_bytes(std::size_t links) {
  return links == 0 ? 0 : 40 * page_bytes + links * tls_link_bytes;
}

// A UCX link spends what the kernel would hold for a TCP link on its inbox and, over UCX's TCP
// transport, on the kernel's buffers.

constexpr std::size_t ucx_window_bytes(const BufferSizes& sizes) {
  return std::max(sizes.socket_bytes / 3, page_bytes);
}

constexpr std::size_t ucx_socket_bytes(const BufferSizes& sizes) {
  return std::max(sizes.socket_bytes / 3, 4 * page_bytes);
}

/// Each buffer of the TCP connection beside a UCX link.
inline constexpr std::size_t escort_socket_bytes = 8192;
/// The packets of UCX's TCP transport.
inline constexpr std::size_t ucx_segment_bytes = 16384;

/// What UCX adds to the footprints of a process's TCP links. Its own parts were measured with its
/// TCP transport, in which an endpoint may hold one segment to send and room for two to receive.
constexpr std::size_t ucx_extra_bytes(std::size_t links) {
  constexpr std::size_t worker_bytes = 384 * page_bytes;
  constexpr std::size_t endpoint_bytes = 3 * ucx_segment_bytes + 8 * page_bytes;
  if (links == 0) return 0;
  return worker_bytes + links * (3 * escort_socket_bytes + endpoint_bytes);
}

}  // namespace relay
