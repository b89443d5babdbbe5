#include "route/three_hop_grid.hpp"

namespace relay {
namespace {

constexpr int to_gateway = 0;
constexpr int across = 1;

}  // namespace

Seat ThreeHopGrid::gateway(int own_group, int other_group) const {
  return {own_group, other_group % groups().width_of(own_group)};
}

int ThreeHopGrid::linked_members(Seat seat) const {
  // A group that is wider than the number of groups has members that are gateways for none.
  const bool is_gateway = seat.member < groups().count();
  return is_gateway ? groups().width_of(seat.group) : groups().count();
}

int ThreeHopGrid::tag_of_far_end(int own_group, Seat far_end) const {
  const int round = far_end.group / groups().width_of(own_group);
  return round * groups().summary().max_width + far_end.member;
}

std::optional<Seat> ThreeHopGrid::far_end_of(Seat gateway, int tag) const {
  const int round = tag / groups().summary().max_width;
  const int member = tag % groups().summary().max_width;
  const int group = round * groups().width_of(gateway.group) + gateway.member;
  if (group >= groups().count() || member >= groups().width_of(group)) return std::nullopt;
  return Seat{group, member};
}

Step ThreeHopGrid::step(int hop, Journey journey) const {
  const auto [sender, target] = journey;
  if (hop == to_gateway) {
    return {gateway(sender.group, target.group), tag_of_far_end(sender.group, target)};
  }
  if (hop == across) {
    return {gateway(target.group, sender.group),
            sender.member * groups().width_of(target.group) + target.member};
  }
  return {target, tag_of_far_end(target.group, sender)};
}

std::optional<Journey> ThreeHopGrid::journey_of(int hop, Seat from, Seat to, int tag) const {
  if (hop == to_gateway) {
    const auto target = far_end_of(to, tag);
    if (!target) return std::nullopt;
    return Journey{from, *target};
  }
  if (hop == across) {
    const int width = groups().width_of(to.group);
    const Seat sender{from.group, tag / width};
    if (from != gateway(from.group, to.group)) return std::nullopt;
    if (sender.member >= groups().width_of(sender.group)) return std::nullopt;
    return Journey{sender, {to.group, tag % width}};
  }
  const auto sender = far_end_of(from, tag);
  if (!sender) return std::nullopt;
  return Journey{*sender, to};
}

int ThreeHopGrid::tag_count(int hop, int group) const {
  const int width = groups().width_of(group);
  const int rounds = (groups().count() + width - 1) / width;
  return (hop == across ? width : rounds) * groups().summary().max_width;
}

std::vector<Seat> ThreeHopGrid::peers(int hop, Seat seat) const {
  if (hop != across) return first_members(seat.group, linked_members(seat));
  std::vector<Seat> peers;
  for (int group = seat.member; group < groups().count(); group += groups().width_of(seat.group)) {
    peers.push_back(gateway(group, seat.group));
  }
  // Even a process that forwards nothing needs a link for its tables' unused entries to name.
  if (peers.empty()) peers.push_back(seat);
  return peers;
}

LinkCount ThreeHopGrid::links(int hop, Seat seat) const {
  return hop == across ? links_across(seat) : links_to_first_members(seat, linked_members(seat));
}

LinkCount ThreeHopGrid::links_across(Seat seat) const {
  if (seat.member >= groups().count()) return {.total = 1, .on_node = 1, .to_itself = true};
  const int width = groups().width_of(seat.group);
  const auto rounds_before = [&](int group) { return (group - seat.member + width - 1) / width; };

  LinkCount links{.total = rounds_before(groups().count())};
  const Stretch node = groups().node_of(seat);
  const auto [first, last] = groups().groups_on(node);
  for (int group = rounds_before(first) * width + seat.member; group <= last; group += width) {
    if (node.contains(groups().place_of(gateway(group, seat.group)))) ++links.on_node;
    if (group == seat.group) links.to_itself = true;
  }
  return links;
}

}  // namespace relay
