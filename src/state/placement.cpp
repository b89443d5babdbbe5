#include "state/placement.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <set>
#include <string_view>
#include <utility>

#include "api/job_access.hpp"
#include "relay/updates/key.hpp"
#include "state/store.hpp"

namespace relay::state {
namespace {

/// Nodes of about one size form groups only if they are at least one in this many. Fewer might all
/// stand in one rack.
constexpr std::size_t rarest_kind = 10;

/// By node: whether it is in the group that holds the copies of `home`. A group has at least
/// `least` nodes, as far apart as can be. They are of about one size, if the job has enough such,
/// so that no small node has to hold the whole of a large one. The odd ones out are each given to a
/// group.
std::vector<bool> find_group(std::span<const int> node_of_rank, int home, std::size_t least) {
  std::vector<unsigned> sizes(std::ranges::max(node_of_rank) + 1);
  for (const int node : node_of_rank) ++sizes[node];
  const unsigned largest = std::ranges::max(sizes);
  std::map<unsigned, std::vector<int>> by_kind;
  for (int node = 0; node < std::ssize(sizes); ++node) {
    by_kind[std::bit_width(largest / sizes[node])].push_back(node);
  }

  std::vector<std::vector<int>> groups;
  std::vector<int> odd_ones;
  for (const auto& [kind, nodes] : by_kind) {
    const std::size_t added = nodes.size() / least;
    if (added == 0 || nodes.size() * rarest_kind < sizes.size()) {
      odd_ones.insert(odd_ones.end(), nodes.begin(), nodes.end());
      continue;
    }
    const std::size_t first = groups.size();
    groups.resize(first + added);
    for (std::size_t place = 0; place < nodes.size(); ++place) {
      groups[first + place % added].push_back(nodes[place]);
    }
  }
  if (groups.empty()) groups.push_back(odd_ones);

  const auto has_home = [&](const auto& group) { return std::ranges::count(group, home) > 0; };
  auto group = std::ranges::find_if(groups, has_home);
  if (group == groups.end()) {
    const auto place = std::ranges::find(odd_ones, home) - odd_ones.begin();
    // From the last backwards, since the first have got what their kind left over.
    group = groups.end() - 1 - place % std::ssize(groups);
  }
  std::vector<bool> is_member(sizes.size());
  for (const int node : *group) is_member[node] = true;
  return is_member;
}

/// For a job with too few machines, so that it still outlives as many launchers as it has copies.
void add_other_launchers(std::vector<Rank>& holders, std::span<const int> launcher_of, Rank origin,
                         std::size_t shard, std::size_t copies) {
  const auto size = static_cast<Rank>(launcher_of.size());
  if (size == 0) return;
  const auto try_to_add = [&](std::uint64_t place) {
    const auto rank = static_cast<Rank>(place % size);
    const auto is_beside = [&](Rank other) { return launcher_of[other] == launcher_of[rank]; };
    if (holders.size() < copies && !is_beside(origin) && std::ranges::none_of(holders, is_beside))
      holders.push_back(rank);
  };
  // Each step is the same for all origins, so it gives every process at most one shard. Steps of
  // one would give all that have passed a launcher over to the first process of the next.
  for (std::size_t turn = 0; turn < shards_per_part + copies; ++turn)
    try_to_add(origin + detail::hash_key(turn * shards_per_part + shard + 1) % size);
  for (Rank step = 1; step < size && holders.size() < copies; ++step) try_to_add(origin + step);
}

/// For a job with too few nodes. The origin's own come first, since they cost no traffic.
void add_other_processes(std::vector<Rank>& holders, std::span<const int> node_of, Rank origin,
                         std::size_t copies) {
  const auto size = static_cast<Rank>(node_of.size());
  for (const bool must_be_at_home : {true, false}) {
    for (Rank step = 1; step < size && holders.size() < copies; ++step) {
      const Rank rank = (origin + step) % size;
      if (must_be_at_home && node_of[rank] != node_of[origin]) continue;
      if (std::ranges::count(holders, rank) == 0) holders.push_back(rank);
    }
  }
}

/// Ranks with equal keys get the same number, in the order in which the keys first come.
std::vector<int> number_by(std::size_t ranks, const auto& key_of) {
  std::map<decltype(key_of(Rank{})), int> numbers;
  std::vector<int> by_rank(ranks);
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank)
    by_rank[rank] = numbers.try_emplace(key_of(rank), numbers.size()).first->second;
  return by_rank;
}

int count_of(std::span<const int> number_by_rank) {
  return std::ranges::max(number_by_rank) + 1;
}

/// By machine: one of that many pools. The largest go first, each to the pool that has the least.
/// Empty if one pool would then have under two thirds of another's processes, unless there are two.
std::vector<int> fill_pools(std::span<const int> sizes, int count) {
  std::vector<int> machines(sizes.size());
  std::iota(machines.begin(), machines.end(), 0);
  std::ranges::stable_sort(machines, {}, [&](int machine) { return -sizes[machine]; });
  std::set<std::pair<int, int>> loads_and_pools;
  for (int pool = 0; pool < count; ++pool) loads_and_pools.emplace(0, pool);
  std::vector<int> pool_of(sizes.size());
  for (const int machine : machines) {
    const auto [load, pool] = loads_and_pools.extract(loads_and_pools.begin()).value();
    pool_of[machine] = pool;
    loads_and_pools.emplace(load + sizes[machine], pool);
  }
  const bool is_even = 3 * loads_and_pools.begin()->first >= 2 * loads_and_pools.rbegin()->first;
  return is_even || count <= 2 ? pool_of : std::vector<int>{};
}

/// By rank. Small machines count together as one, or each would hold the whole of a large one.
std::vector<int> pool_machines(std::span<const int> machine_of_rank) {
  std::vector<int> sizes(count_of(machine_of_rank));
  for (const int machine : machine_of_rank) ++sizes[machine];
  const auto most = (std::ssize(machine_of_rank) - 1) / std::ranges::max(sizes) + 1;
  std::vector<int> pool_of;
  for (auto count = static_cast<int>(most); pool_of.empty(); --count)
    pool_of = fill_pools(sizes, count);
  return number_by(machine_of_rank.size(),
                   [&](Rank rank) { return pool_of[machine_of_rank[rank]]; });
}

std::vector<int> launchers_of(const Job& job) {
  std::vector<int> launcher_of_rank(job.size());
  for (Rank rank = 0; rank < job.size(); ++rank) launcher_of_rank[rank] = job.node_of(rank);
  return launcher_of_rank;
}

}  // namespace

std::vector<std::vector<Rank>> place_copies(std::span<const int> node_of_rank, Rank origin,
                                            int copies, std::span<const int> launcher_of_rank) {
  std::vector<int> node_of(node_of_rank.begin(), node_of_rank.end());
  if (std::ranges::max(node_of) == 0) std::iota(node_of.begin(), node_of.end(), 0);
  const int nodes = std::ranges::max(node_of) + 1;
  const int home = node_of[origin];
  const int on_other_nodes = std::min(copies, nodes - 1);
  const std::vector<bool> is_in_group = find_group(node_of, home, on_other_nodes + 1);

  std::vector<Rank> others;
  for (Rank rank = 0; rank < std::ssize(node_of); ++rank) {
    if (node_of[rank] != home && is_in_group[node_of[rank]]) others.push_back(rank);
  }
  std::ranges::stable_sort(others, {},
                           [&](Rank rank) { return (node_of[rank] - home + nodes) % nodes; });

  // A node's processes take the others in turn, so a node gets copies in proportion to its size.
  const std::size_t turn = std::count(node_of.begin(), node_of.begin() + origin, home);
  const std::size_t home_size = std::ranges::count(node_of, home);
  std::vector<std::size_t> sizes(nodes);
  for (const int node : node_of) ++sizes[node];
  std::vector<std::vector<Rank>> by_shard(shards_per_part);
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    std::vector<Rank>& holders = by_shard[shard];
    const std::size_t first = turn + shard * home_size;
    const auto is_on_taken_node = [&](std::size_t place) {
      const int node = node_of[others[place % others.size()]];
      return std::ranges::any_of(holders, [&](Rank holder) { return node_of[holder] == node; });
    };
    for (std::size_t next = first; std::ssize(holders) < on_other_nodes; next += home_size) {
      if (is_on_taken_node(next)) {
        while (is_on_taken_node(next)) ++next;
        // Or the first process of the next node would get all that the taken ones have passed on.
        next += detail::hash_key(first + 1) % sizes[node_of[others[next % others.size()]]];
      }
      holders.push_back(others[next % others.size()]);
    }
    add_other_launchers(holders, launcher_of_rank, origin, shard, copies);
    add_other_processes(holders, node_of, origin, copies);
  }
  return by_shard;
}

std::vector<Rank> order_makers(std::span<const int> node_of_rank) {
  std::vector<int> seen_by_node(std::ranges::max(node_of_rank) + 1);
  std::vector<int> place_in_node;
  for (const int node : node_of_rank) place_in_node.push_back(seen_by_node[node]++);
  std::vector<Rank> ranks(node_of_rank.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, {}, [&](Rank rank) { return place_in_node[rank]; });
  return ranks;
}

std::vector<int> nodes_of(const Job& job) {
  const JobAccess access{job};
  const std::vector<int> hosts = number_by(job.size(), [&](Rank rank) {
    return std::pair{access.kernel_of(rank), std::string_view{job.host_of(rank)}};
  });
  return count_of(hosts) > 1 ? hosts : launchers_of(job);
}

Sites sites_of(const Job& job) {
  const JobAccess access{job};
  return {number_by(job.size(), [&](Rank rank) { return access.kernel_of(rank); }), nodes_of(job),
          launchers_of(job)};
}

FailureDomains choose_domains(const Sites& sites, int copies) {
  // Every host then holds a copy of everything, and so does every kernel.
  if (count_of(sites.nodes) <= copies + 1) return {sites.nodes, sites.launchers};

  std::vector<std::set<int>> launchers_by_kernel(count_of(sites.kernels));
  for (std::size_t rank = 0; rank < sites.kernels.size(); ++rank)
    launchers_by_kernel[sites.kernels[rank]].insert(sites.launchers[rank]);
  const int launchers = count_of(sites.launchers);
  // No quorum outlives a kernel that has most launchers. If those are clones of one snapshot, the
  // few others would have to hold all their copies.
  const std::vector<int> machines = number_by(sites.kernels.size(), [&](Rank rank) {
    const int kernel = sites.kernels[rank];
    const bool has_most = 2 * std::ssize(launchers_by_kernel[kernel]) > launchers;
    return std::pair{kernel, has_most ? sites.nodes[rank] : 0};
  });
  if (count_of(machines) == count_of(sites.nodes)) return {sites.nodes, sites.launchers};
  return {pool_machines(machines), sites.nodes};
}

}  // namespace relay::state
