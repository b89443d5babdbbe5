#include "state/stripe_placement.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "relay/updates/key.hpp"
#include "state/store.hpp"
#include "state/tolerance.hpp"

namespace relay::state {
namespace {

/// With two rows, these keep a commit under three times the table.
constexpr std::size_t enough_members = 5;
constexpr int most_copies = 8;

/// Its ranks.
using Node = std::vector<Rank>;
/// Nodes that share stripes only with each other, the largest first.
using Group = std::vector<Node>;

/// In a job of one node, each process counts as a node.
std::vector<Node> list_nodes(std::span<const int> node_of_rank) {
  const std::size_t count = std::ranges::max(node_of_rank) + 1;
  std::vector<Node> nodes(count == 1 ? node_of_rank.size() : count);
  for (Rank rank = 0; rank < std::ssize(node_of_rank); ++rank) {
    nodes[count == 1 ? rank : node_of_rank[rank]].push_back(rank);
  }
  return nodes;
}

/// More would save little memory, and a lost shard is rebuilt from as many others.
std::size_t most_members_for(const Tolerance& tolerance, int copies) {
  if (!tolerance.is_wide()) return 12;
  return tolerance.any > copies + 2 ? 17 : 14;
}

/// A much larger node gives some of its processes to other groups, if its rack has room there.
/// Otherwise the few others of its own would have to hold the parity of all its stripes.
void share_out_large_nodes(std::vector<Group>& groups, std::span<const Node> nodes,
                           const Tolerance& tolerance) {
  const auto count = static_cast<int>(nodes.size());
  std::vector<Spread> spreads(groups.size(), Spread{count, tolerance.rack, tolerance.any});
  std::vector<std::size_t> sizes;
  for (int node = 0; node < count; ++node) {
    spreads[node % groups.size()].add(node);
    sizes.push_back(nodes[node].size());
  }
  std::ranges::sort(sizes);
  const std::size_t usual_size = sizes[sizes.size() * 9 / 10];
  for (int node = 0; node < count; ++node) {
    const std::size_t shares = std::min(nodes[node].size() / usual_size, groups.size());
    for (std::size_t step = 1; step < shares; ++step) {
      const std::size_t other = (node + step) % groups.size();
      if (!spreads[other].has_room_on(node)) continue;
      spreads[other].add(node);
      Node& rest = groups[node % groups.size()][node / groups.size()];
      const auto share = rest.end() - static_cast<std::ptrdiff_t>(nodes[node].size() / shares);
      groups[other].emplace_back(share, rest.end());
      rest.erase(share, rest.end());
    }
  }
}

/// Nodes are dealt to the groups in turn, whatever their sizes, so a rack has few of each. A group
/// is about one stripe wide, so few sets of nodes share a stripe.
Group find_group(std::span<const Node> nodes, Rank origin, const Tolerance& tolerance,
                 std::size_t most_members) {
  const std::size_t least = tolerance.rack > tolerance.any ? 2 : 1;
  std::vector<Group> groups(
      tolerance.is_wide() ? std::max(least, nodes.size() / (most_members + tolerance.any)) : 1);
  for (std::size_t node = 0; node < nodes.size(); ++node)
    groups[node % groups.size()].push_back(nodes[node]);
  share_out_large_nodes(groups, nodes, tolerance);
  const auto has_origin = [&](const Node& node) {
    return std::ranges::binary_search(node, origin);
  };
  Group group = std::move(*std::ranges::find_if(
      groups, [&](const Group& each) { return std::ranges::any_of(each, has_origin); }));
  std::ranges::stable_sort(group, std::greater{}, &Node::size);
  return group;
}

/// Small nodes count for less, or they would have to hold the parity of most stripes.
std::size_t room_for_members(const Group& group, std::size_t rows) {
  std::size_t processes = 0;
  for (const Node& node : group) processes += node.size();
  const std::size_t largest = group.front().size();
  const std::size_t width = std::min(group.size(), (processes + largest / 4) / largest);
  return width - std::min(width, rows);
}

/// Fills a group's stripes one after the other, each from the nodes that are furthest behind. Ties
/// are broken by a hash, so that any node shares about as many stripes with each of the others. The
/// blocks of a lost one are then spread over all.
class Seating {
 public:
  explicit Seating(const Group& group)
      : group_(group), shards_seated_(group.size()), rows_held_(group.size()) {}

  struct Member {
    Rank origin;
    std::size_t shard;
  };

  /// No node may have more shards left than there are stripes, this one included.
  void start_stripe(std::size_t stripes_left) {
    stripes_left_ = stripes_left;
    free_nodes_.clear();
    for (std::size_t node = 0; node < group_.size(); ++node)
      free_nodes_.push_back({0, detail::hash_key(stripes_left * group_.size() + node), node});
  }

  std::vector<Member> add_members(std::size_t count) {
    const auto measure = [&](std::size_t node) {
      const std::size_t left = group_[node].size() * shards_per_part - shards_seated_[node];
      return left == stripes_left_ ? must_be_taken : per_process(shards_seated_[node], node);
    };
    std::vector<Member> members;
    take_least(count, measure, [&](std::size_t node) {
      const std::size_t turn = shards_seated_[node]++;
      members.push_back({group_[node][turn % group_[node].size()], turn / group_[node].size()});
    });
    return members;
  }

  std::vector<Rank> add_holders(std::size_t count) {
    const auto measure = [&](std::size_t node) { return per_process(rows_held_[node] + 1, node); };
    std::vector<Rank> holders;
    take_least(count, measure, [&](std::size_t node) {
      holders.push_back(group_[node][rows_held_[node]++ % group_[node].size()]);
    });
    return holders;
  }

  double most_rows() const {
    double most = 0;
    for (std::size_t node = 0; node < group_.size(); ++node) {
      most = std::max(most, per_process(rows_held_[node], node));
    }
    return most;
  }

 private:
  static constexpr double must_be_taken = -1;

  struct Candidate {
    double measure = 0;
    std::uint64_t lot = 0;
    std::size_t node = 0;

    auto operator<=>(const Candidate&) const = default;
  };

  double per_process(std::size_t count, std::size_t node) const {
    return static_cast<double>(count) / static_cast<double>(group_[node].size());
  }

  void take_least(std::size_t count, const auto& measure, const auto& take) {
    for (Candidate& free : free_nodes_) free.measure = measure(free.node);
    std::ranges::sort(free_nodes_);
    for (const Candidate& taken : std::span{free_nodes_}.first(count)) take(taken.node);
    free_nodes_.erase(free_nodes_.begin(),
                      free_nodes_.begin() + static_cast<std::ptrdiff_t>(count));
  }

  const Group& group_;
  std::vector<std::size_t> shards_seated_;
  std::vector<std::size_t> rows_held_;
  std::vector<Candidate> free_nodes_;
  std::size_t stripes_left_ = 0;
};

struct GroupPlacement {
  StripePlaces places;
  /// Of parity, in any process.
  double most_rows = 0;
};

GroupPlacement place_in(const Group& group, Rank origin, std::size_t rows,
                        std::size_t members_per_stripe) {
  std::size_t shards_left = 0;
  for (const Node& node : group) shards_left += node.size() * shards_per_part;
  const std::size_t stripes =
      std::max((shards_left - 1) / members_per_stripe + 1, group.front().size() * shards_per_part);
  Seating seating{group};
  StripePlaces places{std::vector<StripeSeat>(shards_per_part), {}};
  for (std::size_t stripes_left = stripes; stripes_left > 0; --stripes_left) {
    seating.start_stripe(stripes_left);
    const auto members = seating.add_members((shards_left - 1) / stripes_left + 1);
    shards_left -= members.size();
    const std::vector<Rank> holders = seating.add_holders(rows);
    for (std::size_t column = 0; column < members.size(); ++column) {
      if (members[column].origin != origin) continue;
      places.seats[members[column].shard] = {members[0].origin, members[0].shard, column, holders};
    }
    for (std::size_t row = 0; row < rows; ++row) {
      if (holders[row] != origin) continue;
      places.rows.push_back({members[0].origin, members[0].shard, holders, members.size(), row});
    }
  }
  return {std::move(places), seating.most_rows()};
}

}  // namespace

StripePlaces place_stripes(std::span<const int> node_of_rank, Rank origin, int copies) {
  if (copies == 0 || copies > most_copies) return {};
  const std::vector<Node> nodes = list_nodes(node_of_rank);
  const Tolerance tolerance = tolerance_of(static_cast<int>(nodes.size()), copies);
  const std::size_t rows = tolerance.any;
  const std::size_t most_members = most_members_for(tolerance, copies);
  const Group group = find_group(nodes, origin, tolerance, most_members);
  if (group.size() < rows + 2) return {};
  const auto place = [&](std::size_t members) {
    return place_in(group, origin, rows, std::min(members, most_members));
  };
  const std::size_t room = room_for_members(group, rows);
  // With a node to spare, a lost one's blocks have somewhere to go, and need no copies.
  if (!tolerance.is_wide() && room >= 2)
    return place(room > enough_members ? room - 1 : room).places;

  // A node that is much larger than the rest has a member in each of many narrow stripes.
  GroupPlacement widest = place(group.size() - rows);
  if (!tolerance.is_wide()) {
    const bool beats_copies = widest.most_rows < static_cast<double>(rows * shards_per_part);
    return beats_copies ? std::move(widest.places) : StripePlaces{};
  }
  if (room < 2 || room >= std::min(most_members, group.size() - rows)) return widest.places;
  return std::ranges::min(widest, place(room), {}, &GroupPlacement::most_rows).places;
}

}  // namespace relay::state
