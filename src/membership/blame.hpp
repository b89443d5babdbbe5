// Who is lost, and how the epochs ended: pure functions of the agents' reports.
#pragma once

#include <map>

#include "membership/electorate.hpp"
#include "membership/report_table.hpp"

namespace relay {

/// For each agent that has a dead link, the other ends.
using DeadLinks = std::map<int, AgentSet>;

void add_links(DeadLinks& links, int agent, const AgentSet& ends);
/// One end of each, such that the job can best spare them.
AgentSet ends_to_drop(const DeadLinks& links, const ReportTable& reports,
                      const Electorate& electorate, const AgentSet& named);

/// `reports` are by agent, and those that `self` has not heard from are empty. It names, besides
/// those that are `named` already:
///
/// 1. agents that have gone, or that passed the pause limit;
/// 2. agents that are unreachable for this side, and that nobody on it vouches for;
/// 3. one end of each dead link that is left, and as few nodes as it can find. Those that have
///    `left` do not count for the quorum that it tries to keep.
AgentSet name_agents(const ReportTable& reports, const Electorate& electorate, int self,
                     AgentSet named, const AgentSet& left = {});

struct Assessment {
  Ruling ruling;
  /// No epoch above these can be done anywhere.
  EpochByConveyor possible;
};

/// At least one report must have a cause.
Assessment assess(const ReportTable& reports, const Electorate& electorate, AgentSet named);

/// Of the `possible` epochs, those for which some report shows that P3 holds.
EpochByConveyor complete_epochs(const ReportTable& reports, const EpochByConveyor& possible);

/// In any conveyor.
bool exceeds(const EpochByConveyor& epochs, EpochByConveyor floor);
/// Whether a program would take the same course after either.
bool are_alike(const Ruling& one, const Ruling& other);

}  // namespace relay
