// The one judge of whether a host that may be alive goes before its timeout. Evictions and early
// drops are only requests in the reports, and whoever draws a ruling or a succession grants them
// by these pure functions. See journal/835-one-judge-of-removals.md.
#pragma once

#include <optional>
#include <string>

#include "membership/findings.hpp"

namespace relay {

/// Why the job can't do without those `agents`, if it can't. It may lose the `doubtful` too.
/// Reports tell of `spare_nodes` only after an alarm, so the caller may know of more.
std::optional<std::string> objection_to_removing(const AgentSet& agents, const AgentSet& doubtful,
                                                 const Findings& known, int spare_nodes = 0);

/// Takes the smallest requests first, as long as a quorum, every commit and an heir
/// remain. Those that are `named` or `unheard` may be lost, and their own requests have lapsed.
AgentSet grant_removals(const Findings& known, const AgentSet& named, const AgentSet& unheard);

/// The ranks that refuse calls while their own agents have not reported, if the job can spare their
/// hosts. They may be alive, and the fault that of the callers.
RankSet grant_refusing_ranks(const Findings& known);

/// Of those that have been granted.
Cause cause_of_removals(const Findings& known);

}  // namespace relay
