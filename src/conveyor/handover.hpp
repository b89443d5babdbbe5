// A trial, switched on by RELAY_HANDOVER=1: three hops on which an item is sorted only twice.
//
// The sender sorts by target node, into one *lane* for each: a small ring that the node's gateway
// sends from as it is. To the engine this is two hops, the first with one link for each node.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "conveyor/plan.hpp"
#include "link/doorbell.hpp"
#include "porter/gateway.hpp"

namespace relay {

class Handover {
 public:
  static bool is_wanted();

  /// Throws MisuseError unless the plan has three hops on equal nodes, no fewer than they are wide.
  Handover(const Plan& plan, Rank self);

  /// The memory of all the lanes between two processes.
  std::size_t shared_bytes() const { return rounds_ * RingLink::shared_bytes(lane_); }
  /// The engine's two hops, from the grid's three.
  Routes shorten(Routes routes) const;

  // First add a link for each peer on the grid's first two hops, except the second to itself.

  void add_lanes(Rank peer, const os::Descriptor& memory, std::shared_ptr<const Doorbell> bell);
  void add_own_lanes();
  void add_wire(Rank peer, std::shared_ptr<TcpLink> wire);

  /// For a peer on the first hop of shorten().
  std::unique_ptr<Link> make_link(Rank peer) const;
  Gateway make_gateway(int crowding) const;

 private:
  Seat gateway(int own_group, int other_group) const { return {own_group, other_group % width_}; }
  bool serves(int group) const { return gateway(seat_.group, group) == seat_; }
  std::vector<std::shared_ptr<RingLink>> lanes_toward(int group) const;

  const Plan& plan_;
  const Groups& groups_;
  Rank self_;
  Seat seat_;
  int width_;
  int rounds_;
  BufferSizes lane_;
  /// By member, then by round.
  std::vector<std::vector<std::shared_ptr<RingLink>>> lanes_;
  /// By group.
  std::map<int, std::shared_ptr<TcpLink>> wires_;
};

}  // namespace relay
