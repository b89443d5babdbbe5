// What one agent knows of one generation: the reports, and what follows from them. The parts of
// Membership share this, and keep only their own few fields.
#pragma once

#include <span>

#include "membership/blame.hpp"
#include "membership/later_silences.hpp"

namespace relay {

struct Findings {
  /// The references must outlive this.
  Findings(const Roster& members, const Electorate& agents, int own_number);

  /// Takes in a report that all those have made, unless it is an old one.
  void merge(std::span<const int> authors, const Report& report, Duration timeout, Time now);

  /// This agent's own is the one that it has yet to send.
  const Report& report_of(int agent) const { return agent == self ? own : reports[agent]; }
  bool is_quorum(const AgentSet& agents) const { return electorate.is_quorum(agents, left); }
  /// Those that a report has named or accused, or that this agent has complained of.
  AgentSet written_off() const { return gone | accused | timed_out | given_up | own.given_up; }
  /// Another accuses this agent, or answers for one that this agent has complained of.
  bool is_end_of_a_dead_link() const {
    return accused.contains(self) || timed_out - vouched != timed_out;
  }
  /// Once some have left, while all else is well.
  std::optional<Leavers> leavers() const;
  /// Whether any agent has a cause after which programs don't regroup.
  bool is_ending() const;
  /// In any agent's Report.
  bool has_quitter() const;
  /// Whether a process has exited within a later epoch than so many.
  bool has_any_exited_beyond(Epoch epochs) const;
  /// The other agents that have a member left, or may have a spare or a replacement.
  AgentSet possible_heirs() const;
  /// Whether every member is known to have gone. Nobody can then regroup.
  bool have_all_gone() const;
  /// Whether any agent's processes have asked to regroup, and wait for newcomers.
  bool awaits_replacements() const;
  /// The agents whose ranks are all lost, but without whose word the rest can't rule or regroup.
  AgentSet vacant_but_needed() const;
  /// What an agent that stays has told its processes without a decision, if this one can too. There
  /// must be an assessment.
  std::optional<Ruling> precedent() const;

  const Roster& roster;
  const Electorate& electorate;
  const int self;

  /// By agent. This agent's is the one that it last sent.
  ReportTable reports;
  std::vector<Time> heard_at;
  Report own;
  /// The dead paths that this agent bridges itself, in both directions.
  DeadLinks carried;
  /// Those that have timed out here, which are reported together once there are no doubts.
  AgentSet timed_out;
  LaterSilences later_silences;
  /// What this agent's processes are to be told.
  std::optional<Ruling> told;

  std::optional<Cause> alarm;
  AgentSet reported;
  /// Those that no longer count: they have said farewell, or the decided ruling names them.
  AgentSet left;
  /// Those that have told their processes a ruling of their own.
  AgentSet ruled_alone;
  /// Those whose reports have requests, and whom the next decision would remove as things stand.
  AgentSet requesting;
  AgentSet to_remove;

  // As in a Report, for all that there have been.
  AgentSet gone;
  AgentSet dead;
  AgentSet given_up;
  AgentSet silent_later;
  AgentSet accused;
  /// Not by this agent, whose word counts only while it stands by it.
  AgentSet vouched;
  /// The ranks that any report or ruling has given up.
  RankSet lost;

  /// Until the next report.
  std::optional<Assessment> assessment;
  /// The agents that were not named when the reports were last judged.
  AgentSet staying;

  /// When this agent first halted its processes.
  Time alarmed_at = never;
  /// When the last loss or complaint became known, and the last agent reported for the first time.
  Time evidence_at;
  Time reported_at;
  Time accused_at;
};

}  // namespace relay
