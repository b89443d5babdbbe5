// The part of Membership that agrees on the next generation, or refuses to.
#include <utility>

#include "membership/membership.hpp"
#include "os/text.hpp"

namespace relay {

void Membership::sponsor(const Member& applicant, Time now) {
  // Not while a loss is being settled, which a growing view would put off.
  if (gossip_.verdict && is_judged() &&
      roster_.rank_of(applicant.incarnation) == Roster::newcomer) {
    note_view(gossip_.view.add(applicant), now);
  }
}

void Membership::ask_to_regroup(const RegroupTerms& terms, Time now) {
  if (!gossip_.verdict) alarm({Reason::regrouping, "a process called regroup()"}, now);
  regroup_terms_ = terms;
  replacements_due_ = now + terms.replacement_wait;
  refusal_.reset();
}

void Membership::consider_regroup(Time now) {
  if (!regroup_terms_ || refusal_) return;
  if (is_excluded()) {
    refusal_ = "the others have named this process lost. Start it again to have it readmitted";
    return;
  }
  const View& view = gossip_.view;
  RollCall& roll_call = gossip_.roll_call;
  const bool is_side_known =
      gossip_.verdict && is_judged() && covers_everyone(roll_call.present | view.lost);
  const bool is_ready = roll_call.ready.contains(self_);
  // The refused leave, and each starts the roll call afresh. So the rest do not wait for another.
  const bool may_refuse = gossip_.was_anyone_refused || (is_side_known && has_settled(now));
  if (!is_side_known && !may_refuse) return;
  if (!is_ready && !regroup_terms_->allow_minority && !has_quorum_in(gossip_)) {
    // A close that lost packets have held back may yet make a quorum.
    const bool may_gain_quorum = !gossip_.was_anyone_refused && witness_.expects_a_close(view);
    if (may_refuse && !may_gain_quorum) refuse_for_want_of_a_quorum();
    return;
  }
  if (!is_side_known) return;
  // Answering also lowers `possible`, so nobody takes an epoch in doubt into the next generation.
  if (!covers_everyone(roll_call.answered | view.lost)) return;

  if (!is_ready && now < replacements_due_) {
    const int wanted = shape_.size() - view.lost.count() + (view.exited | view.refused).count();
    if (successor_of(roster_, view).size() < wanted) return;
  }
  note(roll_call.ready.insert(self_));
  if (covers_everyone(roll_call.ready | view.lost)) successor_ = successor_of(roster_, view);
}

void Membership::refuse_for_want_of_a_quorum() {
  refusal_ = concat("only ", shape_.size() - gossip_.view.lost.count(), " of ", shape_.size(),
                    " processes are on this side, and the rest may be carrying on without them");
  note(!std::exchange(gossip_.was_anyone_refused, true));
}

}  // namespace relay
