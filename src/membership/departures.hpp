// What a ruling says of those that have no memory, have notice, or don't fit: a pure function of
// the reports. See journal/192-no-memory-is-a-loss.md.
#pragma once

#include "membership/findings.hpp"

namespace relay {

/// Adds the starved to the lost. It aborts only if nobody would be left.
void judge_shortages(const ReportTable& reports, const Roster& roster, Verdict& verdict);

/// A host that leaves at a commit closes its links, which others may notice before they know why.
/// That is a drain all the same, and so costs none of the job's regroups.
void judge_drains(const ReportTable& reports, const Roster& roster, Verdict& verdict);

/// Misuse beside newcomers may come from another build, or another place in the program, unless it
/// is an old member's own deed. It costs the likeliest of those first, and comes again without them
/// if it is the job's own. If their loss could cost a commit, they get one chance to hand over.
void judge_misuse(const Findings& known, Ruling& ruling);

}  // namespace relay
