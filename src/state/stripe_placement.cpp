#include "state/stripe_placement.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "state/store.hpp"

namespace relay::state {
namespace {

/// More would save little memory, and a lost shard is rebuilt from as many others.
constexpr std::size_t most_members = 12;
/// With two rows, these keep a commit under three times the table.
constexpr std::size_t enough_members = 6;
constexpr int most_copies = 8;

/// Its ranks.
using Node = std::vector<Rank>;
/// Nodes that share stripes only with each other, the largest first.
using Group = std::vector<Node>;

/// The largest first. In a job of one node, each process counts as a node.
std::vector<Node> list_nodes(std::span<const int> node_of_rank) {
  const std::size_t count = std::ranges::max(node_of_rank) + 1;
  std::vector<Node> nodes(count == 1 ? node_of_rank.size() : count);
  for (Rank rank = 0; rank < std::ssize(node_of_rank); ++rank) {
    nodes[count == 1 ? rank : node_of_rank[rank]].push_back(rank);
  }
  std::ranges::stable_sort(nodes, std::greater{}, &Node::size);
  return nodes;
}

/// Small nodes count for less, or they would have to hold the parity of most stripes.
std::size_t members_in(const Group& group, std::size_t rows) {
  std::size_t processes = 0;
  for (const Node& node : group) processes += node.size();
  const std::size_t largest = group.front().size();
  const std::size_t width = std::min(group.size(), (processes + largest / 4) / largest);
  const std::size_t room = width - std::min(width, rows);
  // With a node to spare, a lost one's blocks have somewhere to go, and need no copies.
  return std::min(most_members, room > enough_members ? room - 1 : room);
}

struct Seated {
  std::size_t node;
  Rank origin;
  std::size_t shard;
};

/// The shards are laid along the stripes, node after node, going round once for each column. No
/// node has more shards than there are stripes, so none meets itself.
std::vector<StripeSeat> place_in(const Group& group, Rank origin, std::size_t rows) {
  std::vector<Seated> shards;
  for (std::size_t node = 0; node < group.size(); ++node) {
    for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
      for (const Rank rank : group[node]) shards.push_back({node, rank, shard});
    }
  }
  const std::size_t stripes = std::max((shards.size() - 1) / members_in(group, rows) + 1,
                                       group.front().size() * shards_per_part);

  std::vector<StripeSeat> seats(shards_per_part);
  std::vector<std::size_t> rows_held(group.size());
  const auto load_of = [&](std::size_t node) {
    return static_cast<double>(rows_held[node] + 1) / static_cast<double>(group[node].size());
  };
  for (std::size_t stripe = 0; stripe < stripes; ++stripe) {
    std::vector<std::size_t> others(group.size());
    std::iota(others.begin(), others.end(), 0);
    for (std::size_t at = stripe; at < shards.size(); at += stripes) {
      std::erase(others, shards[at].node);
    }
    std::ranges::stable_sort(others, {}, load_of);
    std::vector<Rank> holders;
    for (const std::size_t node : std::span{others}.first(rows)) {
      holders.push_back(group[node][rows_held[node]++ % group[node].size()]);
    }
    for (std::size_t at = stripe; at < shards.size(); at += stripes) {
      if (shards[at].origin != origin) continue;
      seats[shards[at].shard] = {shards[stripe].origin, shards[stripe].shard, at / stripes,
                                 holders};
    }
  }
  return seats;
}

}  // namespace

std::vector<StripeSeat> place_stripes(std::span<const int> node_of_rank, Rank origin, int copies) {
  if (copies == 0 || copies > most_copies) return {};
  const std::vector<Node> nodes = list_nodes(node_of_rank);
  // Nodes are dealt to the groups in turn, since neighbours share racks.
  std::vector<Group> groups(std::max<std::size_t>(1, nodes.size() / (most_members + copies + 1)));
  std::size_t own = 0;
  for (std::size_t place = 0; place < nodes.size(); ++place) {
    groups[place % groups.size()].push_back(nodes[place]);
    if (std::ranges::binary_search(nodes[place], origin)) own = place % groups.size();
  }
  // A large job loses many nodes at once, and far more sets of them share a stripe than a copy.
  const std::size_t rows = copies + (groups.size() > 1 ? 1 : 0);
  const auto is_too_small = [&](const Group& group) { return members_in(group, rows) < 2; };
  if (std::ranges::any_of(groups, is_too_small)) return {};
  return place_in(groups[own], origin, rows);
}

}  // namespace relay::state
