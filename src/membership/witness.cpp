#include "membership/witness.hpp"

#include "membership/overlay.hpp"

namespace relay {
namespace {

/// A process that wakes to an empty job finds that out at once, so later trouble is new.
constexpr Duration time_to_look_around = 1s;

}  // namespace

Witness::Witness(const Roster& roster, const Shape& shape, Rank self) : shape_(shape), self_(self) {
  if (roster.previous_ranks[self] != Roster::newcomer) return;
  for (const Rank rank : Overlay{shape, self}.successors()) indispensable_.insert(rank);
}

void Witness::note_own_watch(Rank rank) {
  own_watches_.insert(rank);
  closed_.erase(rank);
}

void Witness::note_guests_watch(Rank rank) {
  guests_watches_.insert(rank);
}

void Witness::inherit(const RankSet& ranks, const RankSet& own) {
  inherited_ = ranks;
  inherited_own_ = own;
}

void Witness::note_long_absence(Time now) {
  absence_matters_until_ = now + time_to_look_around;
}

bool Witness::can_confirm_exit_of(Rank rank) const {
  return shape_.share_node(rank, self_) || closed_.contains(rank);
}

RankSet Witness::acquaintances(bool is_an_epoch_done) const {
  return own_watches_ | guests_watches_ | (is_an_epoch_done ? RankSet{} : inherited_);
}

RankSet Witness::watched(bool is_an_epoch_done) const {
  return own_watches_ | (is_an_epoch_done ? RankSet{} : inherited_own_);
}

bool Witness::testify(View& view, bool is_an_epoch_done, Time trouble_began) const {
  bool has_grown = has_inherited_sighting_ && !is_an_epoch_done && view.add_sighting();
  if (view.refused.empty()) return has_grown;
  const RankSet expected_to_close = acquaintances(is_an_epoch_done) | indispensable_;
  const RankSet never_reset_by_an_exit = watched(is_an_epoch_done);
  const bool is_unreliable = may_be_lost(trouble_began);
  for (const Rank rank : (view.refused - view.exited).ranks()) {
    if (is_unreliable) has_grown |= view.unproven.insert(rank);
    if (rank == self_) {
      has_grown |= view.disputed.insert(rank);
    } else if (closed_.contains(rank)) {
      if (!is_unreliable) has_grown |= view.exited.insert(rank);
    } else if (never_reset_by_an_exit.contains(rank)) {
      has_grown |= view.disputed.insert(rank);
    } else if (expected_to_close.contains(rank)) {
      // An exit may reset these, so they are no reason to make the list wait for the timeout.
      has_grown |= view.unproven.insert(rank);
    }
  }
  return has_grown;
}

}  // namespace relay
