#include "membership/removals.hpp"

#include <algorithm>

#include "membership/bridges.hpp"
#include "os/text.hpp"
#include "roster/loss_budget.hpp"

namespace relay {

std::optional<std::string> objection_to_removing(const AgentSet& agents, const AgentSet& doubtful,
                                                 const Findings& known, int spare_nodes) {
  const Electorate& electorate = known.electorate;
  const AgentSet rest = electorate.everyone() - agents - doubtful;
  RankSet lost = known.lost | electorate.ranks_of(agents | doubtful);
  RankSet holders;
  AgentSet staying;
  AgentSet with_notice;
  bool has_heir = false;
  for (const int agent : rest.ranks()) {
    const Report& report = known.report_of(agent);
    lost.merge(report.exited | report.starved);
    const RankSet running = electorate.ranks_of(agent) - lost;
    if (!report.holds_nothing) holders.merge(running);
    // Each is a floor.
    spare_nodes = std::max(spare_nodes, report.spare_nodes);
    if (running.empty() && report.applicants.empty()) continue;
    has_heir |= !report.has_notice || report.may_stay;
    staying.insert(agent);
    if (report.has_notice) with_notice.insert(agent);
  }
  // The processes have yet to count those that only keep their seats.
  if (known.roster.interim && spare_nodes != RecoveryFlags::any_number) spare_nodes = 0;

  const auto without_them = [&](const char* consequence) {
    const Roster& roster = known.roster;
    return concat("without ", name_ranks(roster.shown(), roster.shown_ranks(lost).ranks()),
                  lost == electorate.ranks_of(agents) ? "" : ", of which some are lost or late",
                  ", ", consequence);
  };
  if (!known.is_quorum(rest)) return without_them("the rest would have no quorum");
  if (!is_within_budget(known.roster, lost, holders, spare_nodes))
    return without_them("the last commit could be lost");
  if (!has_heir) return without_them("no host would stay to take over from those with notice");
  // Those with notice need their paths until they have handed over.
  return objection_to_parting(agents, staying, known, with_notice);
}

AgentSet grant_removals(const Findings& known, const AgentSet& named, const AgentSet& unheard) {
  struct Request {
    int author;
    AgentSet agents;
    bool is_for_silence;
  };
  std::vector<Request> requests;
  DeadLinks failing;
  for (const int author : (known.requesting - named - unheard).ranks()) {
    for (const RemovalRequest& request : known.report_of(author).requests) {
      if (request.is_for_either_end) {
        add_links(failing, author, request.agents - named);
      } else {
        requests.push_back({author, request.agents - named, request.is_for_silence});
      }
    }
  }
  // A host with several dead links asks for all their other ends, and each of those only for it.
  std::ranges::stable_sort(requests, {}, [](const Request& one) { return one.agents.count(); });

  AgentSet granted;
  std::vector<AgentSet> refused;
  for (const auto& [author, agents, is_for_silence] : requests) {
    // Every agent may be asking for the same.
    if (granted.contains(author) || granted.includes(agents) ||
        std::ranges::count(refused, agents) > 0)
      continue;
    // Those requests may come later, and that host never hears them. So its own needs a second.
    if (is_for_silence && (agents - granted).count() > 1 &&
        std::ranges::count(requests, agents, &Request::agents) == 1)
      continue;
    if (objection_to_removing(granted | agents, named | unheard, known)) {
      refused.push_back(agents);
    } else {
      granted.merge(agents);
    }
  }
  if (failing.empty() || !granted.empty()) return granted;
  AgentSet ends = ends_to_drop(failing, known.reports, known.electorate, named);
  if (!objection_to_removing(ends, named | unheard, known)) return ends;
  AgentSet other_ends;
  for (const int end : ends.ranks()) other_ends.merge(failing[end]);
  const bool would_do = other_ends.count() <= ends.count() &&
                        !objection_to_removing(other_ends, named | unheard, known);
  return would_do ? other_ends : AgentSet{};
}

RankSet grant_refusing_ranks(const Findings& known) {
  RankSet refusing = known.own.refusing;
  for (const Report& report : known.reports.all()) refusing.merge(report.refusing);
  refusing = refusing - known.electorate.ranks_of(known.reported);
  AgentSet hosts;
  for (const Rank rank : refusing.ranks())
    hosts.insert(known.electorate.number_of(known.roster.members[rank].agent).value());
  return hosts.empty() || objection_to_removing(hosts, {}, known) ? RankSet{} : refusing;
}

Cause cause_of_removals(const Findings& known) {
  for (const int author : known.requesting.ranks()) {
    for (const RemovalRequest& request : known.report_of(author).requests) {
      if (request.agents - known.to_remove != request.agents ||
          (request.is_for_either_end && known.to_remove.contains(author)))
        return {Reason::lost, request.why};
    }
  }
  return {Reason::lost, "was removed on request"};
}

}  // namespace relay
