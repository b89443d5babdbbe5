// Every threshold by which a plan is chosen.
#pragma once

#include <algorithm>
#include <cstddef>

#include "link/footprint.hpp"

namespace relay::tuning {

inline constexpr std::size_t kib = 1024;
inline constexpr std::size_t mib = 1024 * kib;

inline constexpr std::size_t default_memory_bytes = 8 * mib;
/// In a larger job the default grows if nothing fits it, unless the hops were forced.
inline constexpr int largest_job_with_fixed_default = 4096;
/// A conveyor's memory besides its links and tables: porters, the endgame, statistics.
inline constexpr std::size_t other_bytes = 64 * kib + widening_buffer_bytes;
/// A large job's own tables and connections are not the conveyor's, but nobody who looks from
/// outside can tell them apart. So the plan leaves them some of the bound.
inline std::size_t job_allowance_bytes(int job_size) {
  return std::min<std::size_t>(job_size, 4096) * 128;
}

/// Up to this size the limit below is firm, unless the hops are forced or each process is alone on
/// its node.
inline constexpr int largest_job_with_firm_limit = 4096;
/// The most distinct data peers that a process may have, unless more would save it a crossing.
inline int neighbour_limit(int job_size) {
  if (job_size <= 4096) return 64;
  if (job_size <= 16384) return 96;
  // The neighbours on three hops grow with the cube root.
  int limit = 96;
  while (static_cast<double>(limit) * limit * limit * 16384 < 96.0 * 96 * 96 * job_size) ++limit;
  return limit;
}

/// Beyond 16,384 processes the default grows with the neighbours, so that bursts stay as long.
/// With encryption it is half as large again, which leaves them as long beside what TLS holds.
inline std::size_t default_bound_bytes(int job_size, bool is_encrypted) {
  const int neighbours = neighbour_limit(std::max(job_size, 16384));
  const std::size_t bytes = default_memory_bytes + (is_encrypted ? default_memory_bytes / 2 : 0);
  return round_up(bytes * neighbours / neighbour_limit(16384), mib);
}

/// A burst's request, grant and acknowledgements are taken to cost as much as so many of its bytes.
/// See journal/240-crossings-or-neighbours.md.
inline constexpr std::size_t burst_overhead_bytes = 10 * kib;

/// Without lanes, a gateway with more links asks for each burst, and gains nothing by lending it.
inline constexpr int most_lending_links = 12;

// All buffers grow with one number, the *unit*, each between its own minimum and cap. A ring is one
// unit. A link to another node brings its gateway five and a half, of which the kernel's share is
// about a quarter.
inline constexpr std::size_t half_units_per_network_link = 11;
inline constexpr std::size_t sockets_per_network_link = 4;
inline constexpr std::size_t blocks_per_ring = 4;
inline constexpr std::size_t min_blocks_per_ring = 2;

/// From here on, larger buffers are not worth another hop.
inline constexpr std::size_t comfortable_unit_bytes = 100 * kib;

// Smaller buffers than these are not worth having.
inline constexpr std::size_t min_socket_bytes = 12 * kib;
inline constexpr std::size_t min_socket_bytes_to_save_a_crossing = 6 * kib;
inline constexpr std::size_t min_frame_bytes = 2 * kib;
inline constexpr std::size_t min_ring_bytes = 4 * kib;
/// After a regroup, frames and rings may be smaller by this factor if nothing else fits.
inline constexpr std::size_t tightest_squeeze = 4;

// With lanes, these are shares of the links' memory, and the rest buys credit. A pool must outlast
// one connection's timeout. A target's tables are cold at each turn, so its turns should be long.
// See journal/160-what-a-wake-up-costs.md.
inline constexpr std::size_t least_lane_pool_percent = 37;
inline constexpr std::size_t most_lane_pool_percent = 46;
inline constexpr std::size_t last_hop_percent = 19;
inline constexpr std::size_t last_hop_percent_with_one_link = 32;
/// Otherwise it is blocks_per_ring. See journal/350-what-is-left-at-256-by-16.md.
inline constexpr std::size_t blocks_per_ring_with_one_link = 8;
// Every process has a block open for each lane, and those should be a small part of the bound.
inline constexpr std::size_t bound_per_open_byte = 8;
inline constexpr std::size_t min_lane_block_bytes = page_bytes;
inline constexpr std::size_t min_items_in_a_lane_block = 16;

// The caps on rings and sockets are for the default bound, and grow in proportion to a larger one,
// up to the last.
inline constexpr std::size_t max_block_bytes = 32 * kib;
inline constexpr std::size_t max_frame_bytes = 16 * kib;
inline constexpr std::size_t max_ring_bytes = 128 * kib;
inline constexpr std::size_t max_socket_bytes = 1 * mib;
inline constexpr std::size_t max_buffer_bytes = 1024 * mib - kib;

}  // namespace relay::tuning
