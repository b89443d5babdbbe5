#include "membership/witness.hpp"

#include <algorithm>

namespace relay {
namespace {

/// A process that wakes to an empty job finds that out at once, so later trouble is new.
constexpr Duration time_to_look_around = 1s;
/// A dying process may give up its port this much before its connections.
constexpr Duration time_to_close = 200ms;
/// Tethers grow with the square of the job.
constexpr int largest_tethered_job = 256;

}  // namespace

bool dials_tether(const Roster& roster, Rank self, Rank other) {
  const Member& own = roster.members[self];
  const Member& others = roster.members[other];
  if (roster.size() > largest_tethered_job || own.node_key == others.node_key) return false;
  // Each dials about half of its tethers, and the same ones in every generation.
  return (own.launch_rank < others.launch_rank) ==
         ((own.launch_rank ^ others.launch_rank) % 2 == 0);
}

void Witness::note_own_watch(Rank rank) {
  own_watches_.insert(rank);
  closed_.erase(rank);
}

void Witness::note_long_absence(Time now) {
  absence_matters_until_ = now + time_to_look_around;
}

bool Witness::has_seen_any_close_of(Rank rank) const {
  return closed_.contains(rank) || tether_with(rank) == Tether::closed;
}

bool Witness::can_confirm_exit_of(Rank rank) const {
  return shape_.share_node(rank, self_) || closed_.contains(rank);
}

bool Witness::may_prove_an_exit(Rank rank, const View& view) const {
  return has_seen_any_close_of(rank) || (!view.exited.empty() && view.are_refusals_believed());
}

bool Witness::waits_for_close_of(Rank rank, Time now) {
  const Time replaced_at = replaced_at_.try_emplace(rank, now).first->second;
  return tether_with(rank) == Tether::open && now < replaced_at + time_to_close;
}

RankSet Witness::watched(bool is_an_epoch_done) const {
  return own_watches_ | (is_an_epoch_done ? RankSet{} : inherited_);
}

bool Witness::expects_a_close(const View& view) const {
  const auto is_open = [&](Rank rank) { return tether_with(rank) == Tether::open; };
  return view.complaints.empty() &&
         std::ranges::any_of((view.refused - view.exited).ranks(), is_open);
}

bool Witness::testify(View& view, bool is_an_epoch_done, Time trouble_began) const {
  bool has_grown = has_inherited_sighting_ && !is_an_epoch_done && view.add_sighting();
  if (view.refused.empty()) return has_grown;
  const RankSet never_reset_by_an_exit = watched(is_an_epoch_done);
  const bool is_unreliable = may_be_lost(trouble_began);
  for (const Rank rank : (view.refused - view.exited).ranks()) {
    // Until an epoch is done, this process may be the only one that could take a dispute back.
    const bool is_tethered = is_an_epoch_done && tether_with(rank) == Tether::open;
    if (has_seen_any_close_of(rank)) {
      if (!is_unreliable) has_grown |= view.exited.insert(rank);
    } else if (rank == self_ || is_tethered || never_reset_by_an_exit.contains(rank)) {
      has_grown |= view.disputed.insert(rank);
    }
  }
  return has_grown;
}

Tether Witness::tether_with(Rank rank) const {
  const auto found = tethers_.find(rank);
  return found == tethers_.end() ? Tether::none : found->second;
}

}  // namespace relay
