#include "porter/gateway_sizes.hpp"

#include <algorithm>

#include "link/footprint.hpp"
#include "porter/block_pool.hpp"
#include "porter/knob.hpp"

namespace relay {
namespace {

/// A link, its stream and its stage.
constexpr std::size_t link_object_bytes = 2048 + stage_bytes;
/// The kernel's bookkeeping for the few frames without blocks that a link can have under way.
constexpr std::size_t link_kernel_bytes = page_bytes;

}  // namespace

GatewaySizes GatewaySizes::within(std::size_t bytes, int links, std::size_t block_bytes) {
  GatewaySizes sizes{.links = links, .block_bytes = block_bytes, .pool = links};
  const auto blocks_in = [&](std::size_t some_bytes) {
    return static_cast<int>(std::max<std::size_t>(some_bytes / block_bytes, 1));
  };
  const std::size_t spare_bytes = bytes - std::min(bytes, sizes.footprint());
  const GatewaySizes one_block{.block_bytes = block_bytes, .pool = 1, .floating = 1};

  const std::size_t credit_cost = one_block.inbox_bytes() + one_block.kernel_bytes();
  const bool has_few_links = bytes / links >= (std::size_t)knob("FEW_KB", 600) << 10;
  const int credit = static_cast<int>(
      spare_bytes * (has_few_links ? knob("FEW_CREDIT", 75) : knob("CREDIT_PERCENT", 36)) / 100 /
      credit_cost);
  sizes.standing += credit *
                    (has_few_links ? knob("FEW_STANDING", 75) : knob("STANDING_PERCENT", 25)) /
                    100 / links;
  sizes.floating = credit - (sizes.standing - 1) * links;

  const std::size_t left_bytes = bytes - std::min(bytes, sizes.footprint());
  sizes.pool += static_cast<int>(left_bytes / one_block.pool_bytes());
  // One grant should cover a burst and the standing credit for afterwards.
  const int one_grant = std::max(sizes.link_credit() - sizes.standing, sizes.standing);
  sizes.burst = std::min({one_grant, std::max(sizes.pool / 2, 1),
                          blocks_in(knob("BURST_KB", has_few_links ? 48 : 4096) << 10)});
  return sizes;
}

std::size_t GatewaySizes::pool_bytes() const {
  return pool * BlockPool::footprint(block_bytes);
}

std::size_t GatewaySizes::inbox_bytes() const {
  return total_credit() * BlockPool::footprint(block_bytes);
}

/// Packets of 1,500 bytes take half as much again when they are received one by one, and a quarter
/// more while they wait to be acknowledged.
std::size_t GatewaySizes::kernel_bytes() const {
  constexpr std::size_t packet_overhead_bytes = 1024;
  const std::size_t block_in_kernel = block_bytes * 11 / 4 + packet_overhead_bytes;
  return total_credit() * block_in_kernel + links * link_kernel_bytes;
}

std::size_t GatewaySizes::footprint() const {
  return pool_bytes() + inbox_bytes() + kernel_bytes() + links * link_object_bytes;
}

}  // namespace relay
