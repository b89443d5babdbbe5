// The part of Membership that catches up with a list that was drawn while this process slept.
#include <utility>

#include "membership/membership.hpp"

namespace relay {

const Gossip& Membership::news() const {
  return hearsay_ && !is_excluded() ? hearsay_->favourite() : gossip_;
}

bool Membership::must_stay_for_sleepers() const {
  return has_chosen_for_others_ && !is_excluded() &&
         !covers_everyone(gossip_.roll_call.answered | written_off_);
}

/// While an accusation is open there is always a deadline, so a pause can't go unnoticed.
void Membership::note_running(Time now) {
  if (attentive_since_ != never && now - settling_time > next_tick_) attentive_since_ = now;
  next_tick_ = never;
}

/// One that has been passing the accusations on would have kept the two ends from differing.
bool Membership::may_have_a_rival(const Gossip& gossip, Time now) const {
  const View& view = gossip.view;
  const bool was_attentive = attentive_since_ <= now - settling_time;
  const bool is_choice_open = hearsay_ || (!was_attentive && !has_taken_a_side_);
  return is_choice_open && is_any_complaint_settled(view, shape_) &&
         !is_party_to_a_complaint(self_, view, shape_);
}

void Membership::weigh(Rank from, const Gossip& gossip, Time now) {
  Offer offer{from, gossip, has_quorum_in(gossip), shape_};
  if (hearsay_) {
    note(hearsay_->weigh(std::move(offer), now));
  } else {
    alarm(gossip.cause, now);
    hearsay_.emplace(std::move(offer), tempo_.stretch(settling_time), now);
    ++version_;
  }
  if (gossip.is_hearsay) hearsay_->note_fellow(from);
}

void Membership::take_favourite(Time now) {
  const Hearsay hearsay = std::move(*hearsay_);
  hearsay_.reset();
  has_taken_a_side_ = true;
  has_chosen_for_others_ = !hearsay.is_favourite_taken();
  ++version_;
  if (!is_excluded()) merge(self_, hearsay.favourite(), now);
  // Whoever drew another list is now lost, and goes unheard.
  for (const auto& [from, message, within_reach] : hearsay.letters()) {
    if (const auto* const gossip = std::get_if<Gossip>(&message)) {
      hear(from, *gossip, now, within_reach);
    } else {
      hear(from, std::get<Farewell>(message), now);
    }
  }
}

}  // namespace relay
