#include "plan/buffer_scale.hpp"

#include <algorithm>
#include <bit>

#include "link/footprint.hpp"
#include "os/x.hpp"
#include "plan/tuning.hpp"
#include "relay/base/window.hpp"

namespace relay {
namespace {

using namespace tuning;

constexpr std::size_t unit_step_bytes = 128;

std::size_t cap_under(std::size_t bound_bytes, std::size_t default_cap) {
  const std::size_t in_proportion = bound_bytes / (default_memory_bytes / default_cap);
  return std::clamp(in_proportion / page_bytes * page_bytes, default_cap, max_buffer_bytes);
}

std::size_t unless_overridden(std::size_t derived, std::size_t override) {
  return override != 0 ? override : derived;
}

}  // namespace

BufferScale::BufferScale(std::size_t bound_bytes, std::size_t max_item_bytes,
                         const BufferSizes& overrides, std::size_t least_socket_bytes)
    : bound_bytes_(bound_bytes),
      record_bytes_(max_item_bytes + sizeof(detail::Tag)),
      overrides_(overrides),
      min_socket_bytes_(least_socket_bytes),
      max_ring_bytes_(cap_under(bound_bytes, max_ring_bytes)),
      max_socket_bytes_(cap_under(bound_bytes, max_socket_bytes)) {}

BufferSizes BufferScale::at(std::size_t unit_bytes) const {
  const std::size_t network_link_bytes = unit_bytes * half_units_per_network_link / 2;
  const std::size_t socket =
      unless_overridden(std::clamp(network_link_bytes / sockets_per_network_link, min_socket_bytes_,
                                   max_socket_bytes_),
                        overrides_.socket_bytes);
  // A gateway keeps a block open for each link, so a link's share should be some dozens of them.
  const std::size_t frame =
      unless_overridden(std::clamp(std::bit_floor(socket / 6), min_frame_bytes, std::size_t(X(BLOCK, 16)) << 10),
                        overrides_.frame_bytes);
  const std::size_t ring = unless_overridden(
      std::clamp(unit_bytes, min_ring_bytes, max_ring_bytes_), overrides_.ring_bytes);
  const std::size_t block =
      unless_overridden(std::min(ring / blocks_per_ring, max_block_bytes), overrides_.block_bytes);

  BufferSizes sizes{.block_bytes = std::max(block, record_bytes_),
                    .frame_bytes = std::max(frame, record_bytes_),
                    .socket_bytes = socket};
  sizes.ring_bytes = std::max(ring, min_blocks_per_ring * sizes.block_bytes);
  return sizes;
}

std::optional<std::size_t> BufferScale::largest_unit_for(const PeakDemand& demand) const {
  const auto fits = [&](std::size_t steps) {
    return demand.least_bytes(at(steps * unit_step_bytes)) <= bound_bytes_;
  };
  if (!fits(0)) return std::nullopt;

  const std::size_t max_unit_bytes = std::max(max_socket_bytes_, max_ring_bytes_);
  std::size_t fitting = 0;
  std::size_t too_many = round_up(max_unit_bytes, unit_step_bytes) / unit_step_bytes + 1;
  while (too_many - fitting > 1) {
    const std::size_t middle = (fitting + too_many) / 2;
    (fits(middle) ? fitting : too_many) = middle;
  }
  return fitting * unit_step_bytes;
}

}  // namespace relay
