#include "gateway/gateway_sizes.hpp"

#include <algorithm>

#include "gateway/block_pool.hpp"
#include "link/footprint.hpp"

namespace relay {
namespace {

/// A link, its stream, and what the control thread keeps to get it the next.
constexpr std::size_t link_object_bytes = 3200;
/// The kernel's bookkeeping for the few frames without blocks that a link can have under way.
constexpr std::size_t link_kernel_bytes = page_bytes;

struct Split {
  /// Of the memory. The rest is the pool.
  int credit_percent;
  /// Of the memory for credit. The rest is only for receiving.
  int two_way_percent;
  /// Of the credit that is for both ways.
  int standing_percent;
  std::size_t longest_burst_bytes;
};

/// Each link has a share of the credit, and the pool holds two or three shares for it.
constexpr Split with_shares{60, 55, 25, 4 << 20};
/// Each request costs packets and wake-ups, so bursts are as long as they can be.
constexpr Split with_many_links{39, 55, 25, 4 << 20};
/// No link needs to ask, so a burst is one large packet, and leaves while it is still in the cache.
constexpr Split with_few_links{75, 100, 75, 48 << 10};
constexpr int few_links = 12;
constexpr std::size_t ample_link_bytes = 600 << 10;
constexpr std::size_t ample_credit_bytes = ample_link_bytes * with_few_links.credit_percent / 100;

// With lanes.
constexpr int few_links_with_lanes = 2;
constexpr Split with_lanes{100, 55, 15, 4 << 20};

constexpr std::size_t short_burst_bytes = 96 << 10;
constexpr std::size_t short_write_bytes = 48 << 10;

/// It may be bought twice, and each link has one block besides.
int credit_for(std::size_t bytes, const GatewaySizes& one_block) {
  return static_cast<int>(
      std::min<std::size_t>(bytes / one_block.footprint(), LinkNews::most_credit / 2));
}

/// Spends part of so many bytes on credit, beyond the block that each link has already.
void buy_credit(GatewaySizes& sizes, std::size_t spare_bytes, const Split& split) {
  GatewaySizes one_block{
      .block_bytes = sizes.block_bytes, .floating = 1, .packet_bytes = sizes.packet_bytes};
  const std::size_t bytes = spare_bytes * split.credit_percent / 100;
  const int two_way = credit_for(bytes * split.two_way_percent / 100, one_block);
  const std::size_t left_bytes = bytes - two_way * one_block.footprint();
  one_block.only_granted = 1;
  sizes.only_granted = split.two_way_percent < 100 ? credit_for(left_bytes, one_block) : 0;
  sizes.standing += two_way * split.standing_percent / 100 / sizes.links;
  sizes.floating = two_way + sizes.only_granted - (sizes.standing - 1) * sizes.links;
}

/// One grant should cover a burst and the standing credit for afterwards.
int longest_burst(const GatewaySizes& sizes, std::size_t most_bytes) {
  const int one_grant = std::max(sizes.link_credit() - sizes.standing, sizes.standing);
  const auto most = static_cast<int>(most_bytes / sizes.block_bytes);
  return std::max(std::min({one_grant, sizes.pool / 2, most}), 1);
}

/// Where chains stagger.
int longest_chain(const GatewaySizes& sizes) {
  return std::max(2 * sizes.pool / sizes.links, 1);
}

}  // namespace

GatewaySizes GatewaySizes::within(std::size_t bytes, int links, std::size_t block_bytes,
                                  std::size_t packet_bytes) {
  const GatewaySizes sizes{
      .links = links, .block_bytes = block_bytes, .pool = links, .packet_bytes = packet_bytes};
  const auto split_by = [=](const Split& split) {
    GatewaySizes chosen = sizes;
    const auto spare_bytes = [&] { return bytes - std::min(bytes, chosen.footprint()); };
    buy_credit(chosen, spare_bytes(), split);
    chosen.pool += static_cast<int>(spare_bytes() / BlockPool::footprint(block_bytes));
    chosen.burst =
        std::min(longest_burst(chosen, split.longest_burst_bytes), longest_chain(chosen));
    return chosen;
  };
  if (links <= few_links && bytes / links >= ample_link_bytes) return split_by(with_few_links);
  const GatewaySizes shared = split_by(with_shares);
  const bool are_shares_enough =
      shared.total_credit() / links * block_bytes >= shared.least_share_bytes;
  return are_shares_enough ? shared : split_by(with_many_links);
}

/// The blocks of lanes have left the cache anyway, so short bursts would gain nothing.
GatewaySizes GatewaySizes::for_lanes(std::size_t bytes, int links, int pool,
                                     std::size_t block_bytes, std::size_t packet_bytes) {
  GatewaySizes sizes{.links = links,
                     .block_bytes = block_bytes,
                     .pool = pool,
                     .packet_bytes = packet_bytes,
                     .has_lanes = true};
  const auto spare_bytes = [&] { return bytes - std::min(bytes, sizes.footprint()); };
  if (links <= few_links_with_lanes && bytes / links >= ample_credit_bytes) {
    Split split = with_few_links;
    split.credit_percent = with_lanes.credit_percent;
    buy_credit(sizes, spare_bytes(), split);
    // Two bursts on standing credit, so that one is under way while the other's credit returns.
    sizes.burst = longest_burst(sizes, sizes.standing / 2 * block_bytes);
    return sizes;
  }
  buy_credit(sizes, spare_bytes(), with_lanes);
  sizes.burst =
      std::min(longest_burst(sizes, with_lanes.longest_burst_bytes), longest_chain(sizes));
  return sizes;
}

GatewaySizes GatewaySizes::for_sending() const {
  GatewaySizes sizes = *this;
  sizes.floating -= only_granted;
  sizes.only_granted = 0;
  return sizes;
}

GatewaySizes GatewaySizes::for_packets_of(std::size_t bytes) const {
  if (bytes >= packet_bytes) return *this;
  const auto scaled = [&](int blocks) { return static_cast<int>(blocks * bytes / packet_bytes); };
  GatewaySizes sizes = *this;
  sizes.packet_bytes = bytes;
  sizes.standing = std::max(scaled(standing), first_credit);
  sizes.floating = std::clamp(scaled(total_credit()) - links * sizes.standing, 0, floating);
  sizes.only_granted = std::min(scaled(only_granted), sizes.floating);
  sizes.burst = longest_burst(sizes, burst * block_bytes);
  return sizes;
}

GatewaySizes GatewaySizes::in_short_bursts() const {
  const auto at_most = [&](int blocks, std::size_t bytes) {
    return std::clamp(static_cast<int>(bytes / block_bytes), 1, blocks);
  };
  GatewaySizes sizes = *this;
  sizes.burst = at_most(burst, short_burst_bytes);
  sizes.write = at_most(write, short_write_bytes);
  return sizes;
}

std::size_t GatewaySizes::pool_bytes() const {
  return has_lanes ? 0 : pool * BlockPool::footprint(block_bytes);
}

std::size_t GatewaySizes::inbox_bytes() const {
  return total_credit() * BlockPool::footprint(block_bytes);
}

/// Packets of 1,500 bytes take half as much again when they are received one by one, and a quarter
/// more while they wait to be acknowledged. A smaller packet may take as much as one of those.
std::size_t GatewaySizes::kernel_bytes() const {
  constexpr std::size_t packet_overhead_bytes = 1024;
  const std::size_t padded_bytes = block_bytes * usual_packet_bytes /
                                   std::clamp<std::size_t>(packet_bytes, 1, usual_packet_bytes);
  const std::size_t block_in_kernel = padded_bytes * 11 / 4 + packet_overhead_bytes;
  return total_credit() * block_in_kernel - only_granted * (padded_bytes * 5 / 4) +
         links * link_kernel_bytes;
}

std::size_t GatewaySizes::footprint() const {
  return pool_bytes() + inbox_bytes() + kernel_bytes() + links * link_object_bytes;
}

}  // namespace relay
