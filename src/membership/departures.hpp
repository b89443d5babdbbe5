// What a ruling says of those that have notice or no memory: pure functions of the reports.
// See journal/190-notice.md and journal/192-no-memory-is-a-loss.md.
#pragma once

#include "membership/electorate.hpp"
#include "membership/report_table.hpp"

namespace relay {

/// Those that the roster does not count toward a quorum. Never all.
AgentSet departing_in(const Roster& roster, const Electorate& electorate);

/// Those with notice, if the agents that are not `named` are a quorum without them. If not, they go
/// on counting until they have `left`.
AgentSet choose_departing(const ReportTable& reports, const Electorate& electorate,
                          const AgentSet& named, const AgentSet& left);

/// Adds the starved to the lost. It aborts if they are most of the job, not counting newcomers, or
/// if nobody would be left.
void judge_shortages(const ReportTable& reports, const Roster& roster, Verdict& verdict);

}  // namespace relay
