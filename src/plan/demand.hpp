// What a grid asks of a process, and the memory which that comes to: the bound of P9.
#pragma once

#include <cstddef>
#include <vector>

#include "relay/base/options.hpp"
#include "route/grid.hpp"
#include "route/shape.hpp"

namespace relay {

struct Demand {
  int neighbours = 0;
  /// Links to itself count among these.
  int ring_links = 0;
  /// No pool that it maps has more writers.
  int widest_pool = 0;
  int tcp_links = 0;
  std::size_t table_bytes = 0;
  std::size_t tree_bytes = 0;
  std::size_t job_bytes = 0;
  /// What a fabric other than plain TCP needs besides.
  std::size_t fabric_bytes = 0;

  /// All that does not depend on the buffer sizes.
  std::size_t fixed_bytes() const { return table_bytes + tree_bytes + fabric_bytes; }
};

struct MemoryUse {
  std::size_t lane_bytes = 0;
  std::size_t ring_link_bytes = 0;
  std::size_t tcp_link_bytes = 0;
  std::size_t table_bytes = 0;
  std::size_t tree_bytes = 0;
  std::size_t fabric_bytes = 0;
  std::size_t other_bytes = 0;

  std::size_t total() const {
    return lane_bytes + ring_link_bytes + tcp_link_bytes + table_bytes + tree_bytes + fabric_bytes +
           other_bytes;
  }
};

/// All but the links that carry items.
MemoryUse fixed_use(const Demand& demand);
/// Each link to another node gets its full share, as far as the bound allows. None gets less than
/// it needs to work at all.
MemoryUse memory_use(const Demand& demand, const BufferSizes& buffers, std::size_t bound_bytes);

/// What is the same on any grid.
struct LinkCosts {
  LinkCosts(const Shape& shape, bool encrypts);

  bool is_encrypted;
  /// By rank: the memory of its links in the endgame's tree.
  std::vector<std::size_t> tree_bytes;
};

Demand demand_of(const Grid& grid, const LinkCosts& costs, Fabric fabric, Rank rank);

/// The worst that a grid asks of any process.
class PeakDemand {
 public:
  PeakDemand(const Grid& grid, const LinkCosts& costs, Fabric fabric);

  int neighbours() const { return neighbours_; }
  int tcp_links() const { return tcp_links_; }
  std::size_t memory_bytes(const BufferSizes& buffers, std::size_t bound_bytes) const;
  /// The smallest bound that allows these buffers. A process with far more links to other nodes
  /// than most have, such as one that is alone on its node, makes do with smaller shares for them.
  std::size_t least_bytes(const BufferSizes& buffers) const;
  /// About how much gathers for a link before it must leave, at the gateway where that is least.
  std::size_t shortest_burst_bytes(const BufferSizes& buffers, std::size_t bound_bytes) const;

 private:
  void include(const Demand& demand);

  int neighbours_ = 0;
  int tcp_links_ = 0;
  /// No process is promised full shares for more than so many.
  int usual_tcp_links_ = 0;
  /// Which process needs the most memory depends on the buffer sizes. It is one of these.
  std::vector<Demand> contenders_;
};

}  // namespace relay
