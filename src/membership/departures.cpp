#include "membership/departures.hpp"

#include <algorithm>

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
  int starved_veterans = 0;
  for (const Report& report : reports.all()) {
    if (report.starved.empty()) continue;
    if (first == nullptr) first = &report.shortage;
    lost.merge(report.starved);
    if (!report.shortage.is_new) starved_veterans += report.starved.count();
  }
  if (first == nullptr) return;
  // An abort is sure to lose the commits in memory, and a loss only might.
  if (2 * starved_veterans <= roster.size() && lost.count() < roster.size()) {
    verdict.lost = std::move(lost);
    verdict.cause = std::min(verdict.cause, first->cause);
  } else {
    verdict.cause = std::min(verdict.cause, Cause{Reason::aborted, first->message});
  }
}

}  // namespace relay
