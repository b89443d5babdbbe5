#include "membership/departures.hpp"

#include <algorithm>

#include "roster/loss_budget.hpp"

namespace relay {

AgentSet departing_in(const Roster& roster, const Electorate& electorate) {
  AgentSet departing;
  for (const AgentId id : roster.departing) {
    if (const std::optional<int> agent = electorate.number_of(id)) departing.insert(*agent);
  }
  return departing == electorate.everyone() ? AgentSet{} : departing;
}

AgentSet choose_departing(const ReportTable& reports, const Electorate& electorate,
                          const AgentSet& named, const AgentSet& left) {
  AgentSet departing;
  for (int agent = 0; agent < electorate.size(); ++agent) {
    if (reports[agent].has_notice) departing.insert(agent);
  }
  const bool are_spare = electorate.is_quorum(electorate.everyone() - named, left | departing);
  return are_spare ? departing : AgentSet{};
}

void judge_shortages(const ReportTable& reports, const Roster& roster, Verdict& verdict) {
  const Shortage* first = nullptr;
  RankSet lost = verdict.lost;
  int spare_nodes = 0;
  bool lacks_memory = false;
  for (const Report& report : reports.all()) {
    if (report.starved.empty()) continue;
    if (first == nullptr) first = &report.shortage;
    lost.merge(report.starved);
    lacks_memory |= report.shortage.cause == shortage_cause();
    // Each is a floor.
    spare_nodes = std::max(spare_nodes, report.shortage.spare_nodes);
  }
  if (first == nullptr) return;
  // Newcomers that can't join take nothing along, however many they are.
  const bool are_enough_left = (lacks_memory ? 2 : 1) * lost.count() < roster.size();
  if (are_enough_left && is_within_budget(roster, lost, spare_nodes)) {
    verdict.lost = std::move(lost);
    verdict.cause = std::min(verdict.cause, first->cause);
  } else {
    verdict.cause = std::min(verdict.cause, Cause{Reason::aborted, first->message});
  }
}

}  // namespace relay
