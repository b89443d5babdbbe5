#include "plan/demand.hpp"

#include <algorithm>
#include <array>

#include "gateway/gateway_sizes.hpp"
#include "link/footprint.hpp"
#include "plan/tuning.hpp"
#include "route/tables.hpp"
#include "route/tree.hpp"

namespace relay {
namespace {

/// Works out once what is the same for all the members of a group.
class GroupDemand {
 public:
  GroupDemand(const Grid& grid, const LinkCosts& costs, Fabric fabric, int group)
      : grid_(grid), costs_(costs), fabric_(fabric), group_(group), hops_(grid.hops()) {
    const Groups& groups = grid.groups();
    widest_pool_ = std::min(groups.node_of({group, 0}).width(),
                            std::max(groups.width_of(group), groups.count()));
    for (int hop = 0; hop < hops_; ++hop) row_bytes_[hop] = table_bytes_per_link(grid, hop, group);
  }

  Demand of_member(int member) const {
    const Seat seat{group_, member};
    Demand demand{.table_bytes = first_turns_bytes(grid_),
                  .tree_bytes = costs_.tree_bytes[grid_.groups().rank_of(seat)],
                  .job_bytes = tuning::job_allowance_bytes(grid_.groups().job_size())};
    for (int hop = 0; hop < hops_; ++hop) {
      const LinkCount links = grid_.links(hop, seat);
      if (!repeats_first_peers(hop)) demand.neighbours += links.to_others();
      // A process shares in its own pool even if it does not write to it.
      demand.ring_links += links.on_node + (links.on_node > 0 && !links.to_itself ? 1 : 0);
      if (links.on_node > 0) demand.widest_pool = widest_pool_;
      demand.tcp_links += links.over_network();
      demand.table_bytes += links.total * row_bytes_[hop];
    }
    if (fabric_ != Fabric::tcp) demand.fabric_bytes = ucx_extra_bytes(demand.tcp_links);
    if (costs_.is_encrypted) demand.fabric_bytes = tls_extra_bytes(demand.tcp_links);
    return demand;
  }

 private:
  const Grid& grid_;
  const LinkCosts& costs_;
  Fabric fabric_;
  int group_;
  int hops_;
  int widest_pool_;
  std::array<std::size_t, max_hops> row_bytes_{};
};

/// Whether `one` needs at least the memory of `other`, whatever the buffer sizes.
bool covers(const Demand& one, const Demand& other) {
  return one.ring_links >= other.ring_links && one.widest_pool >= other.widest_pool &&
         one.tcp_links >= other.tcp_links && one.fixed_bytes() >= other.fixed_bytes();
}

std::size_t full_shares(int tcp_links, const BufferSizes& buffers) {
  return tcp_links * tuning::sockets_per_network_link * buffers.socket_bytes;
}

}  // namespace

MemoryUse fixed_use(const Demand& demand) {
  return {.table_bytes = demand.table_bytes,
          .tree_bytes = demand.tree_bytes,
          .fabric_bytes = demand.fabric_bytes,
          .other_bytes = tuning::other_bytes + demand.job_bytes};
}

MemoryUse memory_use(const Demand& demand, const BufferSizes& buffers, std::size_t bound_bytes) {
  MemoryUse use = fixed_use(demand);
  use.ring_link_bytes = demand.ring_links * shared_link_footprint(buffers, demand.widest_pool);
  const std::size_t left_bytes = bound_bytes - std::min(bound_bytes, use.total());
  use.tcp_link_bytes = std::max(std::min(full_shares(demand.tcp_links, buffers), left_bytes),
                                GatewaySizes::least_bytes(demand.tcp_links, buffers.frame_bytes));
  return use;
}

LinkCosts::LinkCosts(const Shape& shape, bool encrypts)
    : is_encrypted(encrypts), tree_bytes(shape.size()) {
  for (Rank rank = 0; rank < shape.size(); ++rank) {
    const auto parent = tree_position(shape, rank).parent;
    if (!parent) continue;
    const std::size_t link_bytes =
        shape.share_node(rank, *parent)
            ? shared_link_footprint(tree_link_buffers, 1)
            : GatewaySizes::for_notes(1, tree_link_buffers.frame_bytes).footprint() +
                  (encrypts ? tls_link_bytes : 0);
    tree_bytes[rank] += link_bytes;
    tree_bytes[*parent] += link_bytes;
  }
}

Demand demand_of(const Grid& grid, const LinkCosts& costs, Fabric fabric, Rank rank) {
  const Seat seat = grid.groups().seat_of(rank);
  return GroupDemand{grid, costs, fabric, seat.group}.of_member(seat.member);
}

PeakDemand::PeakDemand(const Grid& grid, const LinkCosts& costs, Fabric fabric) {
  std::vector<int> tcp_links;
  tcp_links.reserve(grid.groups().job_size());
  for (int group = 0; group < grid.groups().count(); ++group) {
    const GroupDemand demand{grid, costs, fabric, group};
    for (int member = 0; member < grid.groups().width_of(group); ++member) {
      const Demand of_member = demand.of_member(member);
      include(of_member);
      if (of_member.tcp_links > 0) tcp_links.push_back(of_member.tcp_links);
    }
  }
  if (tcp_links.empty()) return;
  const auto usual = tcp_links.begin() + std::ssize(tcp_links) * 3 / 4;
  std::ranges::nth_element(tcp_links, usual);
  usual_tcp_links_ = *usual;
}

void PeakDemand::include(const Demand& demand) {
  neighbours_ = std::max(neighbours_, demand.neighbours);
  tcp_links_ = std::max(tcp_links_, demand.tcp_links);
  for (const Demand& contender : contenders_) {
    if (covers(contender, demand)) return;
  }
  std::erase_if(contenders_, [&](const Demand& contender) { return covers(demand, contender); });
  contenders_.push_back(demand);
}

std::size_t PeakDemand::memory_bytes(const BufferSizes& buffers, std::size_t bound_bytes) const {
  std::size_t most = 0;
  for (const Demand& demand : contenders_) {
    most = std::max(most, memory_use(demand, buffers, bound_bytes).total());
  }
  return most;
}

std::size_t PeakDemand::least_bytes(const BufferSizes& buffers) const {
  std::size_t most = 0;
  for (const Demand& demand : contenders_) {
    MemoryUse use = memory_use(demand, buffers, /*bound_bytes=*/0);
    const int promised = std::min(demand.tcp_links, usual_tcp_links_);
    most = std::max(most, use.total());
    // The few that have many links in the tree take those out of their shares.
    if (promised > 0) use.tree_bytes = 0;
    use.tcp_link_bytes = full_shares(promised, buffers);
    most = std::max(most, use.total());
  }
  return most;
}

std::size_t PeakDemand::shortest_burst_bytes(const BufferSizes& buffers,
                                             std::size_t bound_bytes) const {
  std::size_t shortest = bound_bytes;
  for (const Demand& demand : contenders_) {
    if (demand.tcp_links == 0) continue;
    const auto sizes = GatewaySizes::within(memory_use(demand, buffers, bound_bytes).tcp_link_bytes,
                                            demand.tcp_links, buffers.frame_bytes);
    // The longest chain leaves, and has twice a link's share of the blocks that are not open.
    const std::size_t full_bytes = (sizes.pool - sizes.links) * sizes.block_bytes;
    shortest = std::min(shortest, std::max(2 * full_bytes / sizes.links, sizes.block_bytes));
  }
  return shortest;
}

}  // namespace relay
