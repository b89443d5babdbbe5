// Settles who is lost, how each epoch ended, and who forms the next generation. No I/O: evidence
// and gossip go in, gossip and conclusions come out, and time is an argument.
//
// There is no leader to lose or to wait for. The first sign of trouble halts the ledger, and gossip
// spreads it. Each process then concludes for itself, from the same facts:
//
//   the list     once the view has held still for a moment and every rank is present or written
//                off. A paused process is present, on the word of its kernel, so it holds nothing
//                back. A list that rests on accusations must pass a second roll call, and one that
//                blames only a link needs the answer of every process.
//   an outcome   `done` if anyone has it; `failed` if anyone never voted for it, or once everyone
//                who is not lost has answered without it. Only that last case waits for the paused.
//   a successor  once everyone who is not lost is ready under one and the same view.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "membership/gossip.hpp"
#include "membership/hearsay.hpp"
#include "membership/tempo.hpp"
#include "membership/witness.hpp"
#include "os/clock.hpp"

namespace relay {

struct RegroupTerms {
  Duration replacement_wait{};
  bool allow_minority = false;
};

class Membership {
 public:
  /// Losses that strike together are noticed a little apart, and should make one list.
  static constexpr Duration settling_time = 300ms;

  /// All three references must outlive it.
  Membership(const Roster& roster, const Shape& shape, Rank self, Ledger& ledger);

  // Evidence from this process's own connections. None of it is ever taken from mere silence of a
  // process, only from what its kernel does or fails to do.

  /// It must be told of every watch, before any refusal from the same rank.
  Witness& witness() { return witness_; }
  /// That rank is not at its address. Repeat for as long as that holds. A call that is not needed
  /// is one that the job can work without.
  void note_refusal(Rank rank, Refusal refusal, bool is_call_needed, Time now);
  void witness_exit(Rank rank, Time now);
  void give_up_on(Rank rank, const std::string& why, Time now);
  /// Calls to it have been refused for the timeout, while its host takes calls to others.
  void give_up_on_refuser(Rank rank, Time now) {
    give_up_on(rank, "refused every call for the timeout", now);
  }
  /// That node's kernel has not answered for the timeout. Repeat for as long as that holds.
  void complain_of(int node, Time now);
  /// A call was refused for a process that has since proved alive. That alone raises no alarm.
  void sight_firewall(Time now);
  /// The rank's process existed, and its kernel answered, at some time after attestation_since().
  void attest(Rank rank);

  // Messages. One that is not well formed is ignored.

  /// `within_reach` are ranks whose kernels are known to be answering this process.
  void hear(Rank from, const Gossip& gossip, Time now, const RankSet& within_reach = {});
  void hear(Rank from, const Farewell& farewell, Time now);
  /// `from` belongs to another generation, which is this.
  void hear(Rank from, const Roster& roster, Time now);
  void hear(Rank from, const Succession& succession, Time now);

  void sponsor(const Member& applicant, Time now);
  void ask_to_regroup(const RegroupTerms& terms, Time now);
  /// This process can take no further part, and gives its own epochs up as failed.
  void resign(const Cause& cause, Time now);

  /// Draws conclusions. Call after any of the above, after a new cause in the ledger, and at
  /// deadline(). A farewell that has already arrived from a lost rank must be heard first: it may
  /// be the only word that an epoch was done.
  void tick(Time now);
  Time deadline(Time now) const;

  bool is_alarmed() const { return !gossip_.is_calm; }
  /// Newcomers count towards a quorum only once everyone is known to have entered. While this is
  /// true the program must not be given the generation, or it could work without that protection.
  bool is_gathering() const;
  bool is_settling_a_crash() const;
  /// All that this process holds. Send it one last time to each neighbour that is lost.
  const Gossip& gossip() const { return gossip_; }
  /// Send it to every neighbour whenever version() has changed from 0.
  const Gossip& news() const;
  std::uint64_t version() const { return version_; }
  /// Whether a process that is about to leave should first see its outcome arrive. Not while a link
  /// is being blamed: that may be over this very departure, which only the farewell can tell.
  bool must_hand_on_outcome() const;
  /// Whether it has chosen a list for others that have yet to wake. If it left, they might find
  /// only the other end's.
  bool must_stay_for_sleepers() const;
  /// For a process that is about to leave: its gossip, with the epochs that it has done.
  Gossip outcome() const;
  Farewell farewell() const;
  /// By then, every process has had all its watches accepted.
  bool is_an_epoch_done() const;

  bool is_lost(Rank rank) const { return gossip_.view.lost.contains(rank); }
  /// It has left, exited or been given up on: there is no use in calling it.
  bool is_absent(Rank rank) const;
  /// The same, on more than a refusal that may yet be disputed.
  bool is_surely_absent(Rank rank) const;
  /// That node's ranks that are not absent.
  std::vector<Rank> remaining_on(int node) const;
  /// Ranks to make neighbours of, because they may be out of everyone else's reach.
  std::vector<Rank> ranks_to_seek(Time now) const;
  /// One on another node, for a process whose watches were all with the absent. Without a watch it
  /// would not notice a cut, and might wait for ever in a regroup.
  std::optional<Rank> rank_to_watch_instead() const;
  /// Once it is time to vouch for neighbours that have not answered: how fresh the proof must be.
  std::optional<Time> attestation_since(Time now) const;

  const std::optional<Roster>& successor() const { return successor_; }
  /// Why the last ask_to_regroup() can't succeed.
  const std::optional<std::string>& refusal() const { return refusal_; }

 private:
  static constexpr Duration search_step = 50ms;

  bool is_excluded() const { return is_lost(self_); }
  bool has_settled(Time now) const { return now >= view_changed_at_ + settling_time; }
  bool covers_everyone(const RankSet& ranks) const { return ranks.count() == shape_.size(); }
  /// Whether the teller has cut itself off, so that its list must not be followed.
  bool is_a_minoritys_list(Rank from, const Gossip& gossip, const RankSet& within_reach) const;
  bool names_the_reachable(const Gossip& gossip, const RankSet& within_reach) const;
  bool does_own_roll_call_condemn_self() const;
  bool has_quorum_in(const Gossip& gossip) const;
  /// Whether `lost` says all that the evidence does.
  bool is_judged() const { return written_off_ == gossip_.view.lost; }
  Time search_start() const;
  bool have_the_accused_had_their_chance(Time now) const;

  void alarm(const Cause& cause, Time now);
  void note(bool has_changed) { version_ += has_changed ? 1 : 0; }
  void note_view(bool has_grown, Time now);
  void merge(Rank from, const Gossip& gossip, Time now);
  void note_running(Time now);
  bool may_have_a_rival(const Gossip& gossip, Time now) const;
  void weigh(Rank from, const Gossip& gossip, Time now);
  void take_favourite(Time now);
  void be_excluded(const RankSet& lost, Time now);
  void answer_roll_call();
  void judge(Time now);
  void draw_list(Time now);
  void consider_regroup(Time now);
  void refuse_for_want_of_a_quorum();
  void update_ledger();

  const Roster& roster_;
  const Shape& shape_;
  Rank self_;
  Ledger& ledger_;

  Tempo tempo_;
  Witness witness_;
  Gossip gossip_{.is_calm = true};
  std::uint64_t version_ = 0;
  Time alarmed_at_ = never;
  Time first_accused_at_ = never;
  Time view_changed_at_{};
  /// When the roll call last started afresh, or gained from another's.
  Time progressed_at_{};
  /// When every rank was first either present or written off.
  Time roll_complete_at_ = never;
  // These two follow from the view, and are needed at every step.
  RankSet written_off_;
  bool is_any_accused_ = false;
  /// The view has not grown since this process settled its accusations.
  bool is_confirming_ = false;
  /// The lost, as of this process's last answer. It has promised to learn nothing more from them.
  RankSet ignored_;
  /// Leaving is no cause for alarm, so these count as exited only once there is one.
  RankSet leavers_;

  /// Since when this process has known of an accusation, and has not been paused.
  Time attentive_since_ = never;
  Time next_tick_ = never;
  std::optional<Hearsay> hearsay_;
  /// It has named somebody for silence, or has had its one choice of lists.
  bool has_taken_a_side_ = false;
  bool has_chosen_for_others_ = false;

  std::optional<RegroupTerms> regroup_terms_;
  Time replacements_due_ = never;
  std::optional<Roster> successor_;
  std::optional<std::string> refusal_;
};

}  // namespace relay
