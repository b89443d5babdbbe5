#include "membership/membership.hpp"

#include <algorithm>

namespace relay {
namespace {

/// Nobody waits for an accused node, but whether it is present decides who is named. If it is
/// paused, the word of its kernel needs this long to reach everyone.
constexpr Duration time_to_vouch = 150ms;
/// Nor does anybody wait for a refuser. If it is alive, it may hear that from the last to answer.
constexpr Duration time_to_object = 200ms;
/// The links of one cut time out up to a round of keepalive apart.
constexpr Duration time_for_all_complaints = 1s;

const Cause exit_cause{Reason::lost, "exited without leaving the job"};
const Cause refusal_cause{Reason::broken_link, "a connection between two processes was refused"};
const Cause silence_cause{Reason::lost, "did not answer the network for the timeout"};
const Cause exclusion_cause{Reason::excluded, "the others have gone on without this process"};

}  // namespace

Membership::Membership(const Roster& roster, const Shape& shape, Rank self, Ledger& ledger)
    : roster_(roster),
      shape_(shape),
      self_(self),
      ledger_(ledger),
      tempo_(shape),
      witness_(shape, self) {
  if (roster.mixes_veterans_and_newcomers()) note(gossip_.entered.insert(self));
}

void Membership::note_refusal(Rank rank, Refusal refusal, bool is_call_needed, Time now) {
  // No firewall can forge a newcomer's word, so it is always a loss. It is no exit by itself, since
  // the address may have gone to another host. But a replacement can take the port just after a
  // crash, and to give up on the rank then would keep its exit from lowering the quorum.
  const bool is_replaced = refusal == Refusal::by_newcomer;
  if (is_replaced && !witness_.may_prove_an_exit(rank, gossip_.view)) {
    if (witness_.waits_for_close_of(rank, now)) return;
    return give_up_on(rank, "has given way to a new process at its address", now);
  }
  // An exit must not count before the list that may name it.
  if (is_surely_absent(rank) || hearsay_) return;
  if (witness_.can_confirm_exit_of(rank)) {
    const bool may_be_lost = witness_.may_be_lost(std::min(alarmed_at_, now));
    return may_be_lost ? give_up_on(rank, exit_cause.detail, now) : witness_exit(rank, now);
  }
  // A lone refusal counts as silence, so that a firewall's cut gets the same timeout as any other.
  View& view = gossip_.view;
  const bool are_processes_dying = !view.condemned().empty();
  // Nobody has an old watch on a newcomer, so nothing else would show that it died at its start.
  const bool never_started = !is_alarmed() && is_call_needed && !witness_.has_watched(rank) &&
                             roster_.previous_ranks[rank] == Roster::newcomer;
  if (!is_replaced && !are_processes_dying && !never_started) return;
  alarm(refusal_cause, now);
  note_view(view.refused.insert(rank), now);
}

void Membership::witness_exit(Rank rank, Time now) {
  if (leavers_.contains(rank) || gossip_.view.exited.contains(rank)) return;
  // It may have helped the other side to regroup first, so its exit must not shrink the quorum.
  if (is_lost(rank)) return;
  alarm(exit_cause, now);
  note_view(gossip_.view.exited.insert(rank), now);
}

void Membership::give_up_on(Rank rank, const std::string& why, Time now) {
  if (is_surely_absent(rank)) return;
  alarm({Reason::lost, why}, now);
  note_view(gossip_.view.gone.insert(rank), now);
}

void Membership::complain_of(int node, Time now) {
  if (has_enough_accusers(gossip_.view, shape_, node) || remaining_on(node).empty()) return;
  alarm(silence_cause, now);
  note_view(gossip_.view.add(Complaint{shape_.node_of(self_), node}), now);
}

void Membership::sight_firewall(Time now) {
  if (!is_excluded()) note_view(gossip_.view.add_sighting(), now);
}

void Membership::attest(Rank rank) {
  note(gossip_.roll_call.present.insert(rank));
}

void Membership::resign(const Cause& cause, Time now) {
  alarm(cause, now);
  note_view(gossip_.view.lost.insert(self_), now);
  if (!gossip_.verdict) gossip_.verdict = {cause, gossip_.view.lost};
}

void Membership::tick(Time now) {
  if (const auto cause = ledger_.take_cause()) alarm(*cause, now);
  if (!is_alarmed() || successor_) return;
  note_running(now);
  if (hearsay_) {
    // The next tick answers the roll call, once the last words of the lost have been heard.
    if (is_excluded() || now >= hearsay_->due_at()) take_favourite(now);
    return;
  }

  note(raise_to(gossip_.done, ledger_.done()));
  if (!is_excluded()) {
    const bool has_new_leavers = gossip_.view.exited.merge(leavers_);
    // One that leaves lets go of its links too, and that may be noticed first.
    if (has_new_leavers && gossip_.cause.reason > Reason::lost) alarm(leaving_cause(), now);
    note_view(has_new_leavers, now);
    note_view(witness_.testify(gossip_.view, is_an_epoch_done(), alarmed_at_), now);
    answer_roll_call();
    judge(now);
  }
  update_ledger();
  consider_regroup(now);
  next_tick_ = deadline(now);
}

Time Membership::deadline(Time now) const {
  if (hearsay_) return std::min(hearsay_->due_at(), now + search_step);
  if (!is_alarmed() || is_excluded() || successor_) return never;
  if (!gossip_.roll_call.answered.contains(self_)) return now;
  Time deadline = regroup_terms_ && now < replacements_due_ ? replacements_due_ : never;
  if (!has_settled(now)) return std::min(deadline, view_changed_at_ + settling_time);
  if (!covers_everyone(gossip_.roll_call.present | written_off_) ||
      gossip_.view.rests_on_refusals() || now < search_start() + 20 * tempo_.stretch(search_step)) {
    deadline = std::min(deadline, now + search_step);
  }
  return deadline;
}

bool Membership::is_gathering() const {
  return !is_alarmed() && !gossip_.entered.empty() && !covers_everyone(gossip_.entered);
}

bool Membership::is_settling_a_crash() const {
  return is_alarmed() && !gossip_.verdict && gossip_.cause == exit_cause;
}

bool Membership::must_hand_on_outcome() const {
  if (!is_alarmed()) return is_an_epoch_done();
  return gossip_.verdict || gossip_.cause.reason != Reason::broken_link;
}

Gossip Membership::outcome() const {
  Gossip outcome = gossip_;
  raise_to(outcome.done, ledger_.done());
  return outcome;
}

Farewell Membership::farewell() const {
  if (version_ == 0) return {ledger_.done(), std::nullopt};
  return {ledger_.done(), gossip_};
}

bool Membership::is_an_epoch_done() const {
  return std::ranges::any_of(ledger_.done(), [](Epoch epoch) { return epoch > 0; });
}

bool Membership::is_absent(Rank rank) const {
  const View& view = gossip_.view;
  return is_surely_absent(rank) || (view.refused.contains(rank) && view.are_refusals_believed());
}

bool Membership::is_surely_absent(Rank rank) const {
  const View& view = gossip_.view;
  return is_lost(rank) || view.exited.contains(rank) || view.gone.contains(rank) ||
         leavers_.contains(rank);
}

std::vector<Rank> Membership::remaining_on(int node) const {
  std::vector<Rank> ranks;
  for (const Rank rank : shape_.ranks_on(node)) {
    if (!is_absent(rank)) ranks.push_back(rank);
  }
  return ranks;
}

bool Membership::have_the_accused_had_their_chance(Time now) const {
  // If one of them is present, a split may look like a dead link until all its complaints are in.
  const RankSet accused = written_off_ - gossip_.view.condemned();
  const bool is_any_present = accused - gossip_.roll_call.present != accused;
  if (is_any_present && now < first_accused_at_ + time_for_all_complaints) return false;
  return has_settled(now - tempo_.stretch(time_to_vouch)) && now >= search_start();
}

std::optional<Time> Membership::attestation_since(Time now) const {
  if (!is_alarmed() || !has_settled(now)) return std::nullopt;
  return view_changed_at_;
}

bool Membership::has_quorum_in(const Gossip& gossip) const {
  return has_quorum(gossip.view, roster_, covers_everyone(gossip.entered));
}

void Membership::alarm(const Cause& cause, Time now) {
  if (!is_alarmed()) {
    gossip_.is_calm = false;
    ledger_.halt();
    gossip_.done = ledger_.done();
    gossip_.possible = ledger_.possible();
    alarmed_at_ = view_changed_at_ = progressed_at_ = now;
  } else if (cause >= gossip_.cause) {
    return;
  }
  gossip_.cause = cause;
  ++version_;
}

void Membership::note_view(bool has_grown, Time now) {
  if (!has_grown) return;
  gossip_.roll_call = {};
  if (!gossip_.upheld.includes(gossip_.view.lost) && has_quorum_in(gossip_)) {
    gossip_.upheld.merge(gossip_.view.lost);
  }
  written_off_ = written_off(gossip_.view, shape_);
  is_any_accused_ = !open_complaints(gossip_.view, shape_).empty();
  has_taken_a_side_ |= is_any_complaint_settled(gossip_.view, shape_);
  if (is_any_accused_) {
    first_accused_at_ = std::min(first_accused_at_, now);
    attentive_since_ = std::min(attentive_since_, now);
  }
  view_changed_at_ = progressed_at_ = now;
  roll_complete_at_ = never;
  is_confirming_ = false;
  ++version_;
}

void Membership::answer_roll_call() {
  ignored_ = gossip_.view.lost;
  note(gossip_.roll_call.answered.insert(self_));
  note(gossip_.roll_call.present.insert(self_));
}

void Membership::draw_list(Time now) {
  View& view = gossip_.view;
  const RankSet& present = gossip_.roll_call.present;
  if (gossip_.verdict && is_judged() && !is_any_accused_) return;
  const bool is_any_accused = is_any_accused_;
  const bool is_due = is_any_accused ? have_the_accused_had_their_chance(now) : has_settled(now);
  if (!covers_everyone(present | written_off_)) return;
  roll_complete_at_ = std::min(roll_complete_at_, now);
  if (!is_confirming_ && !is_due) return;
  if (view.rests_on_refusals() && now < roll_complete_at_ + time_to_object) return;

  note_view(view.lost.merge(name_the_lost(view, shape_, present)), now);
  // Whom an accusation condemns depends on who was present, which others may have seen otherwise.
  // Their conclusions merge with this one, and a roll call completes only under the whole.
  is_confirming_ = is_any_accused && !is_excluded();
  if (is_confirming_ || gossip_.verdict) return;
  // A kernel vouches for a process that is slow to die, and whose links have broken already.
  const bool blames_only_a_link = view.lost.empty() && gossip_.cause.reason == Reason::broken_link;
  if (blames_only_a_link && !covers_everyone(gossip_.roll_call.answered)) return;

  // A process that dies breaks its links too, and some may notice that first.
  if (!view.lost.empty() && gossip_.cause.reason > Reason::lost) alarm(exit_cause, now);
  gossip_.verdict = {gossip_.cause, view.lost};
  ++version_;
}

void Membership::judge(Time now) {
  draw_list(now);
  // Everyone who answered has stopped listening to the lost, so `done` can never rise again.
  if (gossip_.verdict && covers_everyone(gossip_.roll_call.answered | gossip_.view.lost)) {
    note(lower_to(gossip_.possible, gossip_.done));
  }
}

void Membership::update_ledger() {
  ledger_.learn_done(gossip_.done);
  if (!gossip_.verdict) return;
  if (!is_excluded()) {
    ledger_.rule(*gossip_.verdict, gossip_.possible);
    return;
  }
  const bool was_told = gossip_.verdict->cause.reason == Reason::lost;
  ledger_.rule({was_told ? exclusion_cause : gossip_.verdict->cause, gossip_.view.lost}, {});
}

}  // namespace relay
