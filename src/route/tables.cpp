#include "route/tables.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>

namespace relay {
namespace {

using detail::Turn;

/// Finds the turn that an item takes onto one hop.
class TurnFinder {
 public:
  TurnFinder(const Grid& grid, int hop, const std::vector<Rank>& peers)
      : grid_(grid), hop_(hop), link_to_(grid.groups().job_size()) {
    std::uint16_t link = 0;
    for (const Rank peer : peers) link_to_[peer] = link++;
  }

  Turn operator()(Journey journey) const {
    const Step step = grid_.step(hop_, journey);
    return {link_to_[grid_.groups().rank_of(step.to)], static_cast<detail::Tag>(step.tag)};
  }

 private:
  const Grid& grid_;
  int hop_;
  std::vector<std::uint16_t> link_to_;
};

std::vector<Rank> sorted_peers(const Grid& grid, int hop, Seat seat) {
  const auto seats = grid.peers(hop, seat);
  std::vector<Rank> peers;
  peers.reserve(seats.size());
  for (const Seat peer : seats) peers.push_back(grid.groups().rank_of(peer));
  std::sort(peers.begin(), peers.end());
  return peers;
}

/// One entry for each tag under which items come `from` a peer `to` this process.
template <typename Entry, typename EntryOf>
std::vector<Entry> make_row(const Grid& grid, int hop, Seat from, Seat to,
                            const EntryOf& entry_of) {
  std::vector<Entry> row;
  for (int tag = grid.tag_count(hop, to.group) - 1; tag >= 0; --tag) {
    const auto journey = grid.journey_of(hop, from, to, tag);
    if (!journey) continue;
    const Entry entry = entry_of(*journey);
    if (row.empty()) row.assign(std::bit_ceil(static_cast<unsigned>(tag) + 1), entry);
    row[tag] = entry;
  }
  // Nothing comes this way. Rank 0, link 0 and tag 0 always exist.
  if (row.empty()) row.resize(1);
  return row;
}

template <typename Entry, typename EntryOf>
std::vector<std::vector<Entry>> make_table(const Grid& grid, int hop, Seat seat,
                                           const std::vector<Rank>& peers,
                                           const EntryOf& entry_of) {
  std::vector<std::vector<Entry>> table;
  table.reserve(peers.size());
  for (const Rank peer : peers) {
    table.push_back(make_row<Entry>(grid, hop, grid.groups().seat_of(peer), seat, entry_of));
  }
  return table;
}

}  // namespace

std::size_t tag_bytes(const Grid& grid, int hop) {
  int most = 1;
  for (int group = 0; group < grid.groups().count(); ++group) {
    most = std::max(most, grid.tag_count(hop, group));
  }
  return (std::bit_width(static_cast<unsigned>(most) - 1) + 7) / 8;
}

Routes make_routes(const Grid& grid, Rank rank) {
  const Groups& groups = grid.groups();
  const Seat seat = groups.seat_of(rank);
  const int last_hop = grid.hops() - 1;

  Routes routes;
  for (int hop = 0; hop <= last_hop; ++hop) {
    routes.hops.push_back(
        {.peers = sorted_peers(grid, hop, seat), .tag_bytes = tag_bytes(grid, hop)});
  }

  const TurnFinder first_turn{grid, 0, routes.hops.front().peers};
  routes.first_turns.reserve(groups.job_size());
  for (Rank target = 0; target < groups.job_size(); ++target) {
    routes.first_turns.push_back(first_turn({seat, groups.seat_of(target)}));
  }

  for (int hop = 0; hop < last_hop; ++hop) {
    const TurnFinder next_turn{grid, hop + 1, routes.hops[hop + 1].peers};
    routes.hops[hop].turns = make_table<Turn>(grid, hop, seat, routes.hops[hop].peers, next_turn);
  }

  const auto sender_of = [&](Journey journey) { return groups.rank_of(journey.sender); };
  HopRoutes& last = routes.hops.back();
  last.senders = make_table<Rank>(grid, last_hop, seat, last.peers, sender_of);
  return routes;
}

bool suits_lanes(const Grid& grid) {
  const Groups& groups = grid.groups();
  if (grid.hops() != max_hops || groups.count() < groups.summary().max_width) return false;
  for (int group = 0; group < groups.count(); ++group) {
    const Stretch node = groups.node_of({group, 0});
    const Stretch places = groups.places_of(group);
    if (node.begin != places.begin || node.end != places.end) return false;
  }
  return true;
}

Routes make_routes_by_lanes(const Grid& grid, Rank rank) {
  const Groups& groups = grid.groups();
  const Seat seat = groups.seat_of(rank);
  Routes routes = make_routes(grid, rank);
  HopRoutes& first = routes.hops[0];
  first.turns = {};
  first.tag_bytes = routes.hops[1].tag_bytes;

  // A gateway's exits are in the order of the groups that they lead to.
  const TurnFinder second_turn{grid, 1, routes.hops[1].peers};
  std::vector<std::uint16_t> exits_by_gateway(first.peers.size());
  for (int group = 0; group < groups.count(); ++group) {
    const std::uint16_t gateway = routes.first_turns[groups.rank_of({group, 0})].link;
    first.by_lanes.lanes.push_back({gateway, exits_by_gateway[gateway]++});
    if (first.peers[gateway] == rank) {
      first.by_lanes.exits.push_back(second_turn({seat, {group, 0}}).link);
    }
  }
  for (Rank target = 0; target < groups.job_size(); ++target) {
    const Journey journey{seat, groups.seat_of(target)};
    routes.first_turns[target] = {static_cast<std::uint16_t>(journey.target.group),
                                  static_cast<detail::Tag>(grid.step(1, journey).tag)};
  }
  return routes;
}

std::size_t first_turns_bytes(const Grid& grid) {
  return grid.groups().job_size() * sizeof(Turn);
}

std::size_t table_bytes_per_link(const Grid& grid, int hop, int group) {
  constexpr std::size_t entry_bytes = std::max(sizeof(Turn), sizeof(Rank));
  // The row's vector, the allocator's header, and the peer's rank.
  constexpr std::size_t overhead_bytes = 64;
  const auto tags = static_cast<unsigned>(grid.tag_count(hop, group));
  return std::bit_ceil(tags) * entry_bytes + overhead_bytes;
}

}  // namespace relay
