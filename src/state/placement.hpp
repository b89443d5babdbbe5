// Which processes hold the copies of a shard, and which make a slice. Both are pure functions
// of the job's shape.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/job.hpp"

namespace relay::state {

/// The holders of each of a part's shards: on different nodes, and none on the origin's. Nodes
/// form small groups, and hold only their own group's shards, so few sets of nodes can take a shard
/// along. With too few nodes, the remaining copies go to other processes.
/// See journal/95-where-copies-go.md.
std::vector<std::vector<Rank>> place_copies(std::span<const int> node_of_rank, Rank origin,
                                            int copies, std::span<const int> launcher_of_rank = {});

/// The ranks in the order in which they take slices: the first of each node, then the
/// second, and so on. So the last round, which may have only a few, does not fall on one node.
std::vector<Rank> order_makers(std::span<const int> node_of_rank);

/// Here a node is a host, however many launchers it has: those of one kernel and one host name.
/// Only in a job of one host is it one of Job::node_of().
std::vector<int> nodes_of(const Job& job);

/// By rank, and each numbered from 0.
struct Sites {
  std::vector<int> kernels;
  /// As nodes_of().
  std::vector<int> nodes;
  std::vector<int> launchers;
};

Sites sites_of(const Job& job);

/// By rank: what copies and parity take for a node, and what for a launcher.
struct FailureDomains {
  int count() const { return std::ranges::max(wide) + 1; }

  std::vector<int> wide;
  std::vector<int> narrow;
};

/// Spreads over kernels first and hosts second, so that the containers of one machine never hold
/// all copies of a part. See journal/1702-kernels-first.md.
FailureDomains choose_domains(const Sites& sites, int copies);

}  // namespace relay::state
