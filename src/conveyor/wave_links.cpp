#include "conveyor/wave_links.hpp"

#include <cstring>

namespace relay {

std::vector<Rank> WaveLinks::peers_of(const TreePosition& tree) {
  std::vector<Rank> peers = tree.children;
  if (tree.parent) peers.push_back(*tree.parent);
  return peers;
}

WaveLinks::WaveLinks(const TreePosition& tree, LinkSet set)
    : gateway_(std::move(set.gateway)), witness_children_(tree.witness_children) {
  auto next = set.links.begin();
  for (const Rank child : tree.children) children_.push_back({child, std::move(*next++)});
  if (tree.parent) parent_ = {*tree.parent, std::move(*next)};
  // These links stay in one epoch for life: `done` is still on its way when its sender moves on.
  for (Link* const link : links()) link->begin({1, sizeof(WaveMessage), sizeof(WaveMessage)});
}

void WaveLinks::feed(Endgame& endgame, Epoch epoch) {
  if (parent_) {
    parent_->link->drain();
    while (!endgame.is_done()) {
      const auto message = receive_from(*parent_->link, epoch);
      if (!message) break;
      send(endgame.hear_parent(*message));
    }
  }
  // Once children have been told `done`, what they say belongs to the next epoch.
  if (endgame.is_done()) return;
  for (const TreeLink& child : children_) {
    child.link->drain();
    while (const auto message = receive_from(*child.link, epoch)) endgame.hear_child(*message);
  }
}

void WaveLinks::send(const Endgame::Output& output) {
  const std::uint64_t messages_before = messages_;
  if (output.to_parent) send_on(*parent_->link, *output.to_parent);
  if (output.to_children) {
    for (const TreeLink& child : children_) send_on(*child.link, *output.to_children);
  }
  if (output.to_witnesses) {
    for (const TreeLink& child : std::span{children_}.first(witness_children_)) {
      send_on(*child.link, *output.to_witnesses);
    }
  }
  if (gateway_ && messages_ != messages_before) serve();
}

void WaveLinks::serve() {
  gateway_->serve();
  served_at_ = moves();
}

void WaveLinks::set_needed(bool is_parent_needed, bool are_children_needed) {
  if (parent_) parent_->link->set_needed(is_parent_needed);
  for (const TreeLink& child : children_) child.link->set_needed(are_children_needed);
}

void WaveLinks::mend(Time now) {
  if (!gateway_) return;
  const std::uint64_t activity_before = gateway_->activity();
  // Answers carry the credit back, unless an end has learnt `done` from a ledger. So whatever was
  // read may have brought credit for a message that waits, or have left some owed.
  if (gateway_->mend(now) || served_at_ != moves()) serve();
  mending_activity_ += gateway_->activity() - activity_before;
}

void WaveLinks::report_dead_links(Time now) {
  if (parent_) parent_->link->report_if_dead(now);
  for (const TreeLink& child : children_) child.link->report_if_dead(now);
}

std::vector<WaveMessage> WaveLinks::peek(Epoch ended) {
  std::vector<WaveMessage> messages;
  for (Link* const link : links()) {
    for (auto records = link->peek(); !records.empty(); records = link->peek()) {
      WaveMessage message;
      std::memcpy(&message, records.data(), sizeof message);
      if (message.epoch > ended) {
        messages.push_back(message);
        break;
      }
      // The ledger learnt of this `done` before the link brought it.
      link->release(sizeof message);
      ++messages_;
    }
  }
  return messages;
}

std::optional<FaultyLink> WaveLinks::find_fault(bool may_children_close) const {
  if (parent_ && parent_->link->fault() != LinkFault::none) {
    return FaultyLink{parent_->peer, parent_->link->fault()};
  }
  for (const TreeLink& child : children_) {
    const LinkFault fault = child.link->fault();
    const bool has_let_go = fault == LinkFault::closed || fault == LinkFault::reset;
    if (fault == LinkFault::none || (has_let_go && may_children_close)) continue;
    return FaultyLink{child.peer, fault};
  }
  return std::nullopt;
}

std::vector<Link*> WaveLinks::links() const {
  std::vector<Link*> links;
  if (parent_) links.push_back(parent_->link.get());
  for (const TreeLink& child : children_) links.push_back(child.link.get());
  return links;
}

std::optional<WaveMessage> WaveLinks::receive_from(Link& link, Epoch epoch) {
  const std::span<const std::byte> records = link.peek();
  if (records.empty()) return std::nullopt;
  WaveMessage message;
  std::memcpy(&message, records.data(), sizeof message);
  if (message.epoch > epoch) return std::nullopt;
  link.release(sizeof message);
  ++messages_;
  return message;
}

void WaveLinks::send_on(Link& link, const WaveMessage& message) {
  // There is always room for the endgame's three messages, unless the link has a fault.
  const std::span<std::byte> room = link.reserve();
  if (room.empty()) return;
  std::memcpy(room.data(), &message, sizeof message);
  link.send(sizeof message, SendReason::last);
  ++messages_;
}

}  // namespace relay
