// A grid gives every (sender, target) pair one fixed route, of the same number of hops.
//
//   1 hop   straight to the target
//   2 hops  across to the target's group, then within it
//   3 hops  within the sender's group to a gateway, across, then within the target's group
//
// No hop is ever skipped: an item that is already where a hop leads takes a link to itself.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "route/groups.hpp"

namespace relay {

inline constexpr int max_hops = 3;

struct Journey {
  Seat sender;
  Seat target;
};

/// Where one hop takes an item, and under which tag.
struct Step {
  Seat to;
  int tag = 0;
};

/// The links of one process on one hop.
struct LinkCount {
  int total = 0;
  /// Those to processes on its node, itself included. The rest are TCP.
  int on_node = 0;
  /// 1 or 0. With a bool, each return of this struct stalls the planner.
  int to_itself = 0;

  int over_network() const { return total - on_node; }
  int to_others() const { return total - to_itself; }
};

class Grid {
 public:
  virtual ~Grid() = default;

  const Groups& groups() const { return groups_; }
  virtual int hops() const = 0;

  virtual Step step(int hop, Journey journey) const = 0;
  /// The inverse of step(): whose item goes `from` one process `to` another under this tag.
  virtual std::optional<Journey> journey_of(int hop, Seat from, Seat to, int tag) const = 0;
  /// Items reach the members of this group under tags below this.
  virtual int tag_count(int hop, int group) const = 0;

  /// Whom the process sends to or receives from, in any order. Never empty.
  virtual std::vector<Seat> peers(int hop, Seat seat) const = 0;
  /// Counts peers() without listing them, since a plan asks this of every process in the job.
  virtual LinkCount links(int hop, Seat seat) const = 0;

 protected:
  explicit Grid(Groups groups) : groups_(std::move(groups)) {}

  /// The first `count` members of a group.
  static std::vector<Seat> first_members(int group, int count);
  /// The links from a process to the first `count` members of its group.
  LinkCount links_to_first_members(Seat seat, int count) const;

 private:
  Groups groups_;
};

/// One hop has no use for groups, and takes a single one that holds the whole job.
std::unique_ptr<Grid> make_grid(int hops, Groups groups);

/// Whether a hop leads to the same peers as the first: both ends of three stay within the group.
constexpr bool repeats_first_peers(int hop) {
  return hop == 2;
}

/// No grid on such groups gives its busiest process fewer neighbours than this.
int least_max_neighbours(int hops, const GroupsSummary& groups);
/// No route of a grid on such groups crosses the network more often than this.
int max_network_crossings(int hops, const GroupsSummary& groups, int node_count);

}  // namespace relay
