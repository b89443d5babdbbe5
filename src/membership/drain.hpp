// A host's notice to leave: how long it waits for a commit, when it fails the generation instead,
// and when it is given up. See journal/2040-leaving-at-a-commit.md and
// journal/830-a-leaver-stays-until-it-has-handed-over.md.
#pragma once

#include "membership/admissions.hpp"
#include "membership/deadline.hpp"

namespace relay {

class Drain {
 public:
  static constexpr int most_tries = 5;

  /// What these refer to must outlive it.
  Drain(const AgentContext& context, const Admissions& admissions)
      : context_(context), admissions_(admissions) {}

  /// The host goes in any case, as for SIGTERM.
  void give_notice(Time now);
  /// A bridge that must go would strand it. It joins the hand-over that is about to begin.
  void take_along(Time now);
  /// The host goes only if it can hand over, to others than its `companions`. Returns why not, if
  /// that is plain already.
  std::optional<std::string> order(Time now, const std::vector<AgentId>& companions = {});
  std::optional<std::string> objection_to_order(const std::set<AgentId>& companions,
                                                Time now) const;
  /// If the host has notice, it waits for no commit, and its heirs spare its link.
  void note_slowness() { is_slow_ = has_notice(); }
  /// If the order is called off, that process is told why.
  void reply_through(std::uint64_t process, const Order& order) { orders_[order.id] = process; }
  void hear(const FailedHandOver& failure, Time now);
  void hear(const Presence& presence, Time now);

  bool has_notice() const { return notice_at_ != never; }
  /// It has notice and no member left, so nothing will keep it in the job.
  bool is_over() const { return has_notice() && !context_.processes.has_member(); }
  bool was_sent_away() const { return is_misfit_; }
  bool is_taken_along() const { return is_taken_along_; }
  /// It has not given up, or only because the end of the others' work has left it no heir.
  bool may_have_outlasted_the_job() const { return !failure_ || have_heirs_ended_; }
  /// Set once a host that must go has given up handing over: why.
  const std::optional<std::string>& failure() const { return failure_; }

  /// Call before anything that asks for seats.
  void keep_applicants_out();
  /// While the agent has members.
  void step(Time now);
  Time deadline() const {
    return std::min({notice_due_, trial_due_, query_due_, commit_due_, next_look_.time()});
  }
  void close_generation() {
    notice_due_ = trial_due_ = query_due_ = commit_due_ = any_notice_at_ = never;
    next_look_ = {};
    has_failed_in_generation_ = was_on_trial_ = false;
  }

 private:
  /// Whether another host could take over that has no notice, or else one that `may_stay`.
  bool has_heir(const std::set<AgentId>& companions, Time now,
                bool counts_those_that_may_stay = false) const;
  /// All `companions` come to the same, whichever of them is the bridge.
  std::optional<std::string> objection_as_a_bridge(const std::set<AgentId>& companions) const;
  /// The order may reach them later. Any that has no notice in time is a host that stays.
  bool awaits_companions(Time now);
  /// Whether the heirs' quorum hangs on a farewell that only this host may be able to pass on.
  bool bridges_for_a_leaver(Time now);
  /// For a bridge, until those that it would strand have notice too. Its own may have come too
  /// late for the regroup to take them along.
  bool sits_out_the_hand_over(Time now);
  bool may_try_heirs() const { return !is_misfit_ && (!must_go_ || !has_overlong_trial_); }
  /// Whether some host has had notice for so long that those of its group have theirs too.
  bool are_notices_gathered(Time now);
  void tell_of_any_notice(bool is_any_leaving);
  void pursue_own_notice(bool is_gathered, Time now);
  void ask_for_a_hand_over(Time now);
  /// Whether the processes will come to a commit in time, at which they can hand over.
  bool awaits_commit(Time now);
  void time_the_trial(Time now);
  void give_up(const std::string& why);
  void tell_processes(bool is_leaving, bool at_commit = false);

  AgentContext context_;
  const Admissions& admissions_;
  Time notice_at_ = never;
  /// When the notice is to fail this generation, until that time has come.
  Time notice_due_ = never;
  Time companions_due_ = never;
  /// By when the heirs should have restored, after a hand-over that was not done.
  Time trial_due_ = never;
  Time trial_began_;
  /// When the new hosts are next asked whether their programs have come to Relay.
  Time query_due_ = never;
  /// When to look again whether the processes have committed.
  Time commit_due_ = never;
  /// Since when this agent has known of some host's notice, in this generation.
  Time any_notice_at_ = never;
  Deadline next_look_;
  bool have_heirs_ended_ = false;
  bool is_slow_ = false;
  bool was_on_trial_ = false;
  bool has_overlong_trial_ = false;
  bool must_go_ = false;
  /// It must go because a ruling has sent it away.
  bool is_misfit_ = false;
  bool is_taken_along_ = false;
  std::set<AgentId> companions_;
  /// The processes that wait for an answer, by their orders' ids.
  std::map<std::uint64_t, std::uint64_t> orders_;
  /// The launch ranks that were on probation in some try. One with any other is no failed try.
  std::set<Rank> tried_;
  int failed_tries_ = 0;
  bool has_failed_in_generation_ = false;
  std::optional<std::string> failure_;
};

}  // namespace relay
