// When an agent may tell its processes a ruling that no ballot has decided: it has no quorum, or
// most of the others are paused.
#pragma once

#include "membership/complaints.hpp"
#include "membership/report_sender.hpp"

namespace relay {

/// After this, agents that answer but have not reported are taken to be paused.
inline constexpr Duration time_to_report = 600ms;
/// How long to wait for a decision, if those that have reported are a quorum.
inline constexpr Duration time_to_decide = 1500ms;

class LoneRuling {
 public:
  /// All must outlive this.
  LoneRuling(const Findings& known, const Complaints& complaints, Colleagues& colleagues,
             ReportSender& sender, Deadline& deadline)
      : known_(known),
        complaints_(complaints),
        colleagues_(colleagues),
        sender_(sender),
        deadline_(deadline) {}

  void note_message_from(int agent) { awake_.insert(agent); }
  Time pinged_at() const { return pinged_at_; }

  // For these the reports must be assessed. They have given a ruling since `ready_at`.

  /// For an agent without a quorum.
  bool may_rule_alone(Time ready_at, Time now);
  /// What those that it has accused would decide, if they are a quorum that names this one.
  std::optional<Ruling> ruling_of_the_other_side(Time ready_at) const;
  /// What another that stays has voted for, if this agent can tell that too.
  std::optional<Ruling> vote_of_this_side() const;
  bool are_most_paused(Time now);
  /// Whether an agent that stays may put a ruling in its report, for the paused to find as they
  /// wake.
  bool may_announce(Time ready_at, Time now);
  /// Whether all that run have announced the same, and the kernels of the rest have it.
  bool is_announcement_with_all() const;

 private:
  AgentSet accused_but_in_touch() const;
  /// Whether those may be about to decide.
  bool awaits_the_other_side(Time ready_at, Time now);
  /// Their kernels, at least.
  bool have_answered(const AgentSet& agents, Time since) const;

  const Findings& known_;
  const Complaints& complaints_;
  Colleagues& colleagues_;
  ReportSender& sender_;
  Deadline& deadline_;
  /// Those that have spoken since this agent last asked them all to.
  AgentSet awake_;
  Time pinged_at_;
  Time quiet_since_;
};

}  // namespace relay
