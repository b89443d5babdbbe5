#include "state/stripe_placement.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

#include "relay/updates/key.hpp"
#include "state/store.hpp"

namespace relay::state {
namespace {

/// With two rows, these keep a commit under three times the table.
constexpr std::size_t enough_members = 5;
constexpr int most_copies = 8;

/// A lost node's blocks are rebuilt by its whole group, so a larger group repairs sooner. But more
/// sets of nodes then share a stripe, and so it needs more rows for the same odds.
/// See journal/2022-wider-groups.md.
struct Shape {
  std::size_t least_nodes_in_group = 0;
  std::size_t rows = 0;
  /// More would save little memory, and a lost shard is rebuilt from as many others.
  std::size_t most_members = 0;
};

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

Shape choose_shape(std::span<const Node> nodes, std::size_t processes, std::size_t copies) {
  // Beside a large node, the small ones would have to hold too many rows.
  const std::size_t of_full_size = processes / nodes.front().size();
  if (of_full_size >= 240) return {60, copies + 3, 17};
  if (of_full_size >= least_wide_group) return {least_wide_group, copies + 2, 14};
  const std::size_t width = 12 + copies + 1;
  return {width, nodes.size() >= 2 * width ? copies + 1 : copies, 12};
}

/// Small nodes count for less, or they would have to hold the parity of most stripes.
std::size_t members_in(const Group& group, std::size_t rows, std::size_t most_members) {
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
/// blocks of a lost one are then spread over all. A wide group is cut into stretches of neighbours,
/// and a stripe takes at most one node of each if it can, so that it outlives a rack.
class Seating {
 public:
  Seating(const Group& group, std::size_t stretches)
      : group_(group),
        is_stretch_taken_(stretches),
        shards_seated_(group.size()),
        rows_held_(group.size()) {}

  struct Member {
    Rank origin;
    std::size_t shard;
  };

  /// No node may have more shards left than there are stripes, this one included.
  void start_stripe(std::size_t stripes_left) {
    stripes_left_ = stripes_left;
    shift_ = detail::hash_key(stripes_left) % group_.size();
    free_nodes_.clear();
    std::ranges::fill(is_stretch_taken_, 0);
    for (std::size_t node = 0; node < group_.size(); ++node)
      free_nodes_.push_back({0, detail::hash_key(stripes_left * group_.size() + node), node});
  }

  std::vector<Member> add_members(std::size_t count) {
    const auto measure = [&](std::size_t node) {
      const std::size_t left = group_[node].size() * shards_per_part - shards_seated_[node];
      return left == stripes_left_ ? must_be_taken : per_process(shards_seated_[node], node);
    };
    std::vector<Member> members;
    take_least(count, measure, shards_per_part, [&](std::size_t node) {
      const std::size_t turn = shards_seated_[node]++;
      members.push_back({group_[node][turn % group_[node].size()], turn / group_[node].size()});
    });
    return members;
  }

  /// `fair_rows` is what a process would have at the end, if all had the same.
  std::vector<Rank> add_holders(std::size_t count, double fair_rows) {
    const auto measure = [&](std::size_t node) { return per_process(rows_held_[node] + 1, node); };
    std::vector<Rank> holders;
    take_least(count, measure, std::nextafter(std::ceil(fair_rows), HUGE_VAL),
               [&](std::size_t node) {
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

  std::size_t stretch_of(std::size_t node) const {
    return (node + shift_) % group_.size() * is_stretch_taken_.size() / group_.size();
  }

  /// For the sake of its stretch, no node is preferred whose measure has reached `full`.
  void take_least(std::size_t count, const auto& measure, double full, const auto& take) {
    for (Candidate& free : free_nodes_) free.measure = measure(free.node);
    std::ranges::sort(free_nodes_);
    for (const bool is_choosy : {true, false}) {
      for (auto next = free_nodes_.begin(); count > 0 && next != free_nodes_.end();) {
        char& is_taken = is_stretch_taken_[stretch_of(next->node)];
        const bool is_unwelcome = is_taken != 0 || next->measure >= full;
        if (is_choosy && is_unwelcome && next->measure != must_be_taken) {
          ++next;
          continue;
        }
        is_taken = 1;
        take(next->node);
        next = free_nodes_.erase(next);
        --count;
      }
    }
  }

  const Group& group_;
  std::vector<char> is_stretch_taken_;
  std::vector<std::size_t> shards_seated_;
  std::vector<std::size_t> rows_held_;
  std::vector<Candidate> free_nodes_;
  std::size_t stripes_left_ = 0;
  /// The borders of the stretches move from stripe to stripe, since some have a node more.
  std::size_t shift_ = 0;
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
  const double fair_rows =
      static_cast<double>(stripes * rows * shards_per_part) / static_cast<double>(shards_left);
  const std::size_t width = members_per_stripe + rows;
  const bool is_wide =
      group.size() >= least_wide_group && group.front().size() == group.back().size();
  Seating seating{group, is_wide ? width : group.size()};
  StripePlaces places{std::vector<StripeSeat>(shards_per_part), {}};
  for (std::size_t stripes_left = stripes; stripes_left > 0; --stripes_left) {
    seating.start_stripe(stripes_left);
    const auto members = seating.add_members((shards_left - 1) / stripes_left + 1);
    shards_left -= members.size();
    const std::vector<Rank> holders = seating.add_holders(rows, fair_rows);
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
  const Shape shape = choose_shape(nodes, node_of_rank.size(), copies);
  // Nodes are dealt to the groups in turn, since neighbours share racks.
  std::vector<Group> groups(std::max<std::size_t>(1, nodes.size() / shape.least_nodes_in_group));
  std::size_t own = 0;
  for (std::size_t place = 0; place < nodes.size(); ++place) {
    groups[place % groups.size()].push_back(nodes[place]);
    if (std::ranges::binary_search(nodes[place], origin)) own = place % groups.size();
  }
  const std::size_t rows = shape.rows;
  const auto members = [&](const Group& group) {
    return members_in(group, rows, shape.most_members);
  };
  const auto is_lopsided = [&](const Group& group) { return members(group) < 2; };
  const auto place = [&](const Group& group) {
    // A node that is much larger than the rest then has a member in each of many narrow stripes.
    return place_in(
        group, origin, rows,
        is_lopsided(group) ? std::min(shape.most_members, group.size() - rows) : members(group));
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
