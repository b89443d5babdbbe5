// What a ruling says of those that have no memory, or don't fit: a pure function of the reports.
// See journal/192-no-memory-is-a-loss.md.
#pragma once

#include "membership/electorate.hpp"
#include "membership/report_table.hpp"

namespace relay {

/// Adds the starved to the lost. It aborts only if nobody would be left.
void judge_shortages(const ReportTable& reports, const Roster& roster, Verdict& verdict);

/// Misuse beside hosts on probation may come from another build of the program. It costs those
/// first, and comes again without them if it is the job's own. Only the likeliest of them go, since
/// the rest may be all that hold the state.
void judge_misuse(const ReportTable& reports, const Electorate& electorate, const Roster& roster,
                  Verdict& verdict);

/// Where all are on probation, the strange ones may have the only copies of some of the state. So
/// they first get one chance to hand over, by a ruling that loses nobody.
bool sends_misfits_away(const Cause& cause);

}  // namespace relay
