#include "membership/lineage.hpp"

#include <algorithm>
#include <utility>

namespace relay {

void Lineage::advance(Roster roster, std::optional<Succession> succession) {
  if (succession && has_only_newcomers(mesh_.self().id))
    first_successions_[roster_->id] = encode(*succession);
  seating_ =
      seater_ ? seater_(std::move(roster)) : std::make_shared<const Seating>(std::move(roster));
  roster_ = &seating_->roster;
  electorate_ = &seating_->electorate;
  succession_ = std::move(succession);
  informed_.clear();
}

bool Lineage::has_only_newcomers(AgentId id) const {
  const std::optional<int> agent = electorate_->number_of(id);
  const auto is_new = [&](Rank rank) { return roster_->previous_ranks[rank] == Roster::newcomer; };
  return agent && roster_->generation > 0 &&
         std::ranges::all_of(electorate_->ranks_of(*agent).ranks(), is_new);
}

void Lineage::repeat_to(AgentId peer, Time now) {
  // If it is behind, it must hear so afresh. And now, since the link may be full whenever it asks.
  std::erase_if(informed_, [&](const auto& entry) {
    if (entry.first == peer) send_what_followed(peer, entry.second, now);
    return entry.first == peer;
  });
}

void Lineage::bring_up_to_date(AgentId peer, std::uint64_t its_roster, Time now) {
  if (its_roster != 0 && informed_.insert({peer, its_roster}).second)
    send_what_followed(peer, its_roster, now);
}

void Lineage::send_what_followed(AgentId peer, std::uint64_t its_roster, Time now) {
  if (succession_ && its_roster == roster_->previous_id) {
    mesh_.send(peer, wire::encode(PeerMessage{its_roster, roster_->generation - 1, *succession_}),
               now);
  } else {
    if (const auto found = first_successions_.find(its_roster); found != first_successions_.end())
      mesh_.send(peer, found->second, now);
    for (const wire::Bytes& secession : secessions_) mesh_.send(peer, secession, now);
    send(peer, PackedRoster{*roster_}, now);
  }
}

void Lineage::send(AgentId peer, PeerMessage::Body message, Time now) {
  mesh_.send(peer, encode(std::move(message)), now);
}

wire::Bytes Lineage::encode(PeerMessage::Body message) const {
  if (!roster_) return wire::encode(PeerMessage{0, -1, std::move(message)});
  return wire::encode(PeerMessage{roster_->id, roster_->generation, std::move(message)});
}

}  // namespace relay
