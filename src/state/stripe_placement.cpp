#include "state/stripe_placement.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "relay/updates/key.hpp"
#include "state/store.hpp"

namespace relay::state {
namespace {

/// More would save little memory, and a lost shard is rebuilt from as many others.
constexpr std::size_t most_members = 12;
/// With two rows, these keep a commit under three times the table.
constexpr std::size_t enough_members = 5;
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
    free_nodes_.resize(group_.size());
    std::iota(free_nodes_.begin(), free_nodes_.end(), 0);
    std::ranges::stable_sort(free_nodes_, {}, [&](std::size_t node) {
      return detail::hash_key(stripes_left * group_.size() + node);
    });
  }

  Member add_member() {
    const std::size_t node = take_least([&](std::size_t candidate) {
      const std::size_t left =
          group_[candidate].size() * shards_per_part - shards_seated_[candidate];
      return left == stripes_left_ ? -1 : per_process(shards_seated_[candidate], candidate);
    });
    const std::size_t turn = shards_seated_[node]++;
    return {group_[node][turn % group_[node].size()], turn / group_[node].size()};
  }

  Rank add_holder() {
    const std::size_t node = take_least(
        [&](std::size_t candidate) { return per_process(rows_held_[candidate] + 1, candidate); });
    return group_[node][rows_held_[node]++ % group_[node].size()];
  }

  double most_rows() const {
    double most = 0;
    for (std::size_t node = 0; node < group_.size(); ++node) {
      most = std::max(most, per_process(rows_held_[node], node));
    }
    return most;
  }

 private:
  double per_process(std::size_t count, std::size_t node) const {
    return static_cast<double>(count) / static_cast<double>(group_[node].size());
  }

  std::size_t take_least(const auto& measure) {
    const auto least = std::ranges::min_element(free_nodes_, {}, measure);
    const std::size_t node = *least;
    free_nodes_.erase(least);
    return node;
  }

  const Group& group_;
  std::vector<std::size_t> shards_seated_;
  std::vector<std::size_t> rows_held_;
  std::vector<std::size_t> free_nodes_;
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
    std::vector<Seating::Member> members((shards_left - 1) / stripes_left + 1);
    std::ranges::generate(members, [&] { return seating.add_member(); });
    shards_left -= members.size();
    std::vector<Rank> holders(rows);
    std::ranges::generate(holders, [&] { return seating.add_holder(); });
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
  // Nodes are dealt to the groups in turn, since neighbours share racks.
  std::vector<Group> groups(std::max<std::size_t>(1, nodes.size() / (most_members + copies + 1)));
  std::size_t own = 0;
  for (std::size_t place = 0; place < nodes.size(); ++place) {
    groups[place % groups.size()].push_back(nodes[place]);
    if (std::ranges::binary_search(nodes[place], origin)) own = place % groups.size();
  }
  // A large job loses many nodes at once, and far more sets of them share a stripe than a copy.
  const std::size_t rows = copies + (groups.size() > 1 ? 1 : 0);
  const auto is_lopsided = [&](const Group& group) { return members_in(group, rows) < 2; };
  const auto place = [&](const Group& group) {
    // A node that is much larger than the rest then has a member in each of many narrow stripes.
    return place_in(
        group, origin, rows,
        is_lopsided(group) ? std::min(most_members, group.size() - rows) : members_in(group, rows));
  };
  const auto is_no_better_than_copies = [&](const Group& group) {
    if (group.size() < rows + 2) return true;
    return is_lopsided(group) &&
           place(group).most_rows >= static_cast<double>(copies * shards_per_part);
  };
  if (std::ranges::any_of(groups, is_no_better_than_copies)) return {};
  return place(groups[own]).places;
}

}  // namespace relay::state
