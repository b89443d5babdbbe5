#include "route/two_hop_grid.hpp"

namespace relay {
namespace {

constexpr int across = 0;

}  // namespace

TwoHopGrid::TwoHopGrid(Groups partition)
    : Grid(std::move(partition)), later_senders_(groups().summary().max_width + 1) {
  for (int group = 0; group < groups().count(); ++group) {
    const int width = groups().width_of(group);
    auto& senders = later_senders_[width];
    if (!senders.empty()) continue;
    senders.resize(width);
    for (int source = 0; source < groups().count(); ++source) {
      for (int member = width; member < groups().width_of(source); ++member) {
        ++senders[counterpart({source, member}, group).member];
      }
    }
  }
}

Seat TwoHopGrid::counterpart(Seat sender, int group) const {
  const int width = groups().width_of(group);
  return {group, sender.member < width ? sender.member : (sender.group + sender.member) % width};
}

std::optional<Seat> TwoHopGrid::sender_on_lap(int lap, int group, Seat seat) const {
  const int width = groups().width_of(seat.group);
  const int member =
      lap == 0 ? seat.member : lap * width + (seat.member + width - group % width) % width;
  if (member >= groups().width_of(group)) return std::nullopt;
  return Seat{group, member};
}

template <typename Visit>
void TwoHopGrid::for_each_peer_in(int group, Seat seat, Visit visit) const {
  // On the first lap, two processes are each other's counterparts.
  visit(counterpart(seat, group));
  for (int lap = 1; lap * groups().width_of(seat.group) < groups().width_of(group); ++lap) {
    if (const auto sender = sender_on_lap(lap, group, seat)) visit(*sender);
  }
}

Step TwoHopGrid::step(int hop, Journey journey) const {
  const auto [sender, target] = journey;
  if (hop == across) return {counterpart(sender, target.group), target.member};
  const int lap = sender.member / groups().width_of(target.group);
  return {target, lap * groups().count() + sender.group};
}

std::optional<Journey> TwoHopGrid::journey_of(int hop, Seat from, Seat to, int tag) const {
  if (hop == across) {
    if (counterpart(from, to.group) != to) return std::nullopt;
    return Journey{from, {to.group, tag}};
  }
  const auto sender = sender_on_lap(tag / groups().count(), tag % groups().count(), from);
  if (!sender) return std::nullopt;
  return Journey{*sender, to};
}

int TwoHopGrid::tag_count(int hop, int group) const {
  const int width = groups().width_of(group);
  if (hop == across) return width;
  const int laps = (groups().summary().max_width + width - 1) / width;
  return laps * groups().count();
}

std::vector<Seat> TwoHopGrid::peers(int hop, Seat seat) const {
  if (hop != across) return first_members(seat.group, groups().width_of(seat.group));
  std::vector<Seat> peers;
  for (int group = 0; group < groups().count(); ++group) {
    for_each_peer_in(group, seat, [&](Seat peer) { peers.push_back(peer); });
  }
  return peers;
}

LinkCount TwoHopGrid::links(int hop, Seat seat) const {
  const int width = groups().width_of(seat.group);
  if (hop != across) return links_to_first_members(seat, width);

  LinkCount links{.total = groups().count() + later_senders_[width][seat.member],
                  .to_itself = true};
  const Stretch node = groups().node_of(seat);
  const auto [first, last] = groups().groups_on(node);
  for (int group = first; group <= last; ++group) {
    for_each_peer_in(group, seat, [&](Seat peer) {
      if (node.contains(groups().place_of(peer))) ++links.on_node;
    });
  }
  return links;
}

}  // namespace relay
