#include "membership/hearsay.hpp"

#include <algorithm>
#include <tuple>

namespace relay {

bool is_any_complaint_settled(const View& view, const Shape& shape) {
  return open_complaints(view, shape).size() < view.complaints.size();
}

bool is_party_to_a_complaint(Rank rank, const View& view, const Shape& shape) {
  const int node = shape.node_of(rank);
  return std::ranges::any_of(view.complaints, [&](const Complaint& complaint) {
    return complaint.accuser == node || complaint.accused == node;
  });
}

Offer::Offer(Rank from, Gossip heard, bool has_quorum, const Shape& shape)
    : gossip(std::move(heard)), leaves_a_quorum(has_quorum) {
  RankSet holders = gossip.roll_call.answered;
  if (!gossip.is_hearsay) holders.insert(from);
  is_taken = std::ranges::any_of(holders.ranks(), [&](Rank rank) {
    return !is_party_to_a_complaint(rank, gossip.view, shape);
  });
  gossip.is_hearsay = true;
  // Whether that was confirmed depends on who said it, so it is taken only at first hand.
  gossip.verdict.reset();
}

bool Offer::is_better_than(const Offer& other) const {
  const auto merit = [](const Offer& offer) {
    const RankSet& lost = offer.gossip.view.lost;
    return std::tuple{offer.is_taken, offer.leaves_a_quorum, -lost.count(), lost.ranks()};
  };
  return merit(*this) > merit(other);
}

Hearsay::Hearsay(Offer first, Duration patience, Time now)
    : favourite_(std::move(first)), patience_(patience), began_at_(now), favoured_at_(now) {}

bool Hearsay::weigh(Offer offer, Time now) {
  if (!offer.is_better_than(favourite_)) return false;
  favourite_ = std::move(offer);
  favoured_at_ = now;
  return true;
}

}  // namespace relay
