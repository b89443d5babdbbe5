// An agent's work as a leader: it passes on the reports that others submit to it, many in one
// message. Any agent does so when asked, so they need not agree on who leads.
//
// It works in rounds. A digest goes to all, and once their kernels have it, or are overdue, each
// author gets a receipt. So nothing depends on a leader after its receipt, and before that the
// author's clock is running.
#pragma once

#include "membership/colleagues.hpp"
#include "membership/report_table.hpp"

namespace relay {

class ReportForwarder {
 public:
  /// `reports` are the latest of each agent. Both must outlive this.
  ReportForwarder(Colleagues& colleagues, const ReportTable& reports)
      : colleagues_(colleagues), reports_(reports) {}

  /// A round takes no longer among so many, on a fast network.
  static Duration longest_round(int agents) { return 200ms + agents * 300us; }

  /// That author's latest report goes into the next digest.
  void take(int author) { waiting_.insert(author); }
  /// Returns this agent's own receipt, when that is due.
  std::optional<Receipt> step(Time now);
  Time deadline() const { return deadline_; }
  /// Sends that agent all that it may have missed.
  void repeat_to(int agent, Time now);

 private:
  struct Round {
    Digest digest;
    /// Those whose kernels are not known to have it.
    AgentSet missed;
    Time ends_by;
  };

  Digest digest_of(const AgentSet& authors) const;
  void start_round(Time now);
  bool is_over(Round& round, Time now) const;
  std::optional<Receipt> give_receipts(const Round& round, Time now);

  Colleagues& colleagues_;
  const ReportTable& reports_;
  AgentSet waiting_;
  AgentSet forwarded_;
  std::optional<Round> round_;
  Duration gathering_time_{};
  Time next_round_{};
  Time deadline_ = never;
};

}  // namespace relay
