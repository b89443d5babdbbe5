// The part of Membership that decides whether to believe another process, and takes in its news.
#include <algorithm>
#include <utility>

#include "membership/membership.hpp"

namespace relay {
namespace {

bool is_within_one_node(const RankSet& set, const Shape& shape) {
  const std::vector<Rank> ranks = set.ranks();
  return std::ranges::all_of(ranks, [&](Rank rank) { return shape.share_node(rank, ranks[0]); });
}

/// No cut runs through a node, so it takes sides as a whole: a list that was drawn for a silence
/// binds all of the teller's node, but for those on the other side of it.
RankSet bound_by_list_of(Rank teller, const View& view, const Shape& shape) {
  RankSet bound;
  bound.insert(teller);
  if (view.named_for_silence().empty()) return bound;
  for (const Rank mate : shape.ranks_on(shape.node_of(teller))) {
    if (view.lost.contains(mate) == view.lost.contains(teller)) bound.insert(mate);
  }
  return bound;
}

}  // namespace

void Membership::hear(Rank from, const Gossip& gossip, Time now, const RankSet& within_reach) {
  if (is_lost(from) || is_excluded() || successor_ || !gossip.is_well_formed(shape_)) return;
  note(gossip_.entered.merge(gossip.entered));
  if (gossip.view.is_firewall_sighted) sight_firewall(now);
  if (gossip.is_calm) return ledger_.learn_done(gossip.done);
  const RankSet& lost = gossip.view.lost;
  const bool is_from_a_minority = is_a_minoritys_list(from, gossip, within_reach);
  const bool is_credible =
      !is_from_a_minority && !lost.contains(self_) && !gossip_.view.gone.contains(from);
  note_running(now);
  if (is_credible && may_have_a_rival(gossip, now)) weigh(from, gossip, now);
  if (gossip.is_hearsay) return;
  if (hearsay_) {
    hearsay_->put_aside({from, gossip, within_reach});
  } else if (is_from_a_minority) {
    // One that has cut itself off must not take anyone with it.
    for (const Rank rank : bound_by_list_of(from, gossip.view, shape_).ranks()) {
      give_up_on(rank, "was cut off, and has given up on the rest", now);
    }
  } else if (lost.contains(self_)) {
    ledger_.learn_done(gossip.done);
    gossip_.upheld = gossip.upheld;
    be_excluded(lost, now);
  } else if (is_credible) {
    merge(from, gossip, now);
  }
}

void Membership::hear(Rank from, const Farewell& farewell, Time now) {
  if (ignored_.contains(from)) return;
  if (farewell.gossip) hear(from, *farewell.gossip, now);
  if (hearsay_) return hearsay_->put_aside({from, Farewell{farewell.done}});
  if (is_excluded()) return;
  ledger_.note_leaver(farewell.done);
  // One that was already written off is of another side, whose exits do not lower the quorum.
  if (!is_lost(from) && !gossip_.view.gone.contains(from)) leavers_.insert(from);
}

void Membership::hear(Rank from, const Roster& roster, Time now) {
  if (is_lost(from) || is_excluded() || successor_ || !roster.is_well_formed()) return;
  const bool is_member = roster.rank_of(roster_.members[self_].incarnation) != Roster::newcomer;
  const bool is_next =
      roster.previous_id == roster_.id && roster.generation - 1 == roster_.generation;
  if (is_member && is_next && regroup_terms_) {
    successor_ = roster;
  } else if (!is_member && roster.generation > roster_.generation) {
    be_excluded(left_behind(roster_, roster), now);
  } else {
    give_up_on(from, "has gone on with another side", now);
  }
}

void Membership::hear(Rank from, const Succession& succession, Time now) {
  // Several neighbours say the same, and a large roster is dear to make.
  if (is_lost(from) || is_excluded() || successor_) return;
  hear(from, roster_after(roster_, succession), now);
}

bool Membership::is_a_minoritys_list(Rank from, const Gossip& gossip,
                                     const RankSet& within_reach) const {
  if (bound_by_list_of(from, gossip.view, shape_).contains(self_)) return false;
  const RankSet& lost = gossip.view.lost;
  // A dead link costs one node, which the rest can all reach. A list that names more is a side's,
  // and the roll call that came before it may be that side's too.
  const bool is_for_a_dead_link = is_within_one_node(gossip.view.named_for_silence(), shape_);
  if (!lost.contains(self_)) {
    const bool is_from_another_side =
        lost.contains(from) || (!is_for_a_dead_link && names_the_reachable(gossip, within_reach));
    return is_from_another_side && !has_quorum_in(gossip);
  }
  // One that its own evidence or a quorum has condemned takes no side. Otherwise it would name
  // those that named it, and be believed by their own side.
  const bool is_loss_expected = gossip_.view.gone.contains(self_) ||
                                gossip.upheld.contains(self_) ||
                                (is_for_a_dead_link && does_own_roll_call_condemn_self());
  return !is_loss_expected && !has_quorum_in(gossip);
}

/// A list that was drawn when only some hosts were back names others that this process can reach.
bool Membership::names_the_reachable(const Gossip& gossip, const RankSet& within_reach) const {
  const RankSet named = gossip.view.named_for_silence() - gossip.upheld;
  return std::ranges::any_of(within_reach.ranks(),
                             [&](Rank rank) { return named.contains(rank) && !is_absent(rank); });
}

bool Membership::does_own_roll_call_condemn_self() const {
  const View& view = gossip_.view;
  // It may not have answered since the roll call started afresh.
  RankSet present = gossip_.roll_call.present;
  present.insert(self_);
  // A refusal does not count, since this process is about to dispute it.
  return (name_the_lost(view, shape_, present) - view.condemned()).contains(self_);
}

void Membership::merge(Rank from, const Gossip& gossip, Time now) {
  alarm(gossip.cause, now);
  note(raise_to(gossip_.done, gossip.done));
  note(lower_to(gossip_.possible, gossip.possible));
  // One that is on its own list stopped short of the roll call that would have confirmed it.
  const bool is_unconfirmed = gossip.verdict && gossip.verdict->lost.contains(from) &&
                              gossip.verdict->cause.reason == Reason::lost;
  if (!gossip_.verdict && gossip.verdict && !is_unconfirmed) {
    gossip_.verdict = gossip.verdict;
    ++version_;
  }
  note(gossip_.upheld.merge(gossip.upheld));
  if (gossip.was_anyone_refused) note(!std::exchange(gossip_.was_anyone_refused, true));
  note_view(gossip_.view.merge(gossip.view, shape_), now);
  if (gossip_.view == gossip.view) {
    bool has_progressed = gossip_.roll_call.answered.merge(gossip.roll_call.answered);
    has_progressed |= gossip_.roll_call.present.merge(gossip.roll_call.present);
    if (has_progressed) progressed_at_ = now;
    note(has_progressed);
    note(gossip_.roll_call.ready.merge(gossip.roll_call.ready));
  }
}

void Membership::be_excluded(const RankSet& lost, Time now) {
  if (!is_alarmed() || gossip_.cause.reason > Reason::lost) {
    alarm({Reason::lost, "was cut off from the rest"}, now);
  }
  // Only what the others concluded is kept: this process's own evidence counts for nothing now.
  gossip_.view = {.lost = lost};
  note_view(true, now);
  gossip_.verdict = {gossip_.cause, lost};
}

}  // namespace relay
