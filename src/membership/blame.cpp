#include "membership/blame.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>

namespace relay {
namespace {

/// Which further losses the commits may not outlive.
struct Copies {
  /// Whether one of the `holders` has more partners among the lost than there are copies.
  bool could_run_out(const AgentSet& holders, const Electorate& electorate) const {
    const AgentSet lost = stricken | holders;
    return std::ranges::any_of(holders.ranks(), [&](int holder) {
      const auto known = told.find(holder);
      if (known == told.end()) return electorate.votes_of(lost) > spare_nodes;
      const Report& report = *known->second;
      return electorate.votes_of(lost - (lost - report.partners)) >
             report.spare_partners.value_or(spare_nodes);
    });
  }

  int spare_nodes = RecoveryFlags::any_number;
  /// The holders that have lost a process, or are to be named.
  AgentSet stricken;
  /// Of the agents that have told their partners.
  std::map<int, const Report*> told;
};

/// The less, the better the job can spare them. The last heirs of hosts with notice cost most, and
/// then those that could take a commit along. One that has no process left, or is stranded, costs
/// nothing, and any number that hold nothing cost less than one that holds state. Among as many,
/// one with notice goes first, since it would go anyway. Then a suspect, then one that already
/// counts against the copies, and then one that has not complained, since it is paused or on its
/// way out. Then one with more detours, which the next loss could strand. The lowest agent breaks a
/// tie.
struct Cost {
  std::tuple<bool, bool, int, int, int, int, int, int, int, int> operator()(
      const AgentSet& agents) const {
    return {!heirs.empty() && agents.includes(heirs),
            copies.could_run_out(agents - vacant - holding_nothing, electorate),
            electorate.votes_of(agents - vacant - holding_nothing),
            electorate.votes_of(agents - vacant),
            electorate.votes_of(agents - vacant - with_notice),
            (agents - suspect).count() - agents.count(),
            (agents - charged).count() - agents.count(),
            (agents - uncomplaining).count(),
            -detours_of(agents),
            agents.empty() ? 0 : -agents.ranks().front()};
  }

  int detours_of(const AgentSet& agents) const {
    int sum = 0;
    for (const auto& [agent, count] : detours) sum += agents.contains(agent) ? count : 0;
    return sum;
  }

  const Electorate& electorate;
  AgentSet uncomplaining;
  AgentSet vacant;
  AgentSet suspect;
  AgentSet holding_nothing;
  AgentSet charged;
  AgentSet with_notice;
  /// Empty unless a host has notice.
  AgentSet heirs;
  Copies copies;
  /// How many each end has needed.
  std::map<int, int> detours;
};

/// The smaller side of each group of linked agents. Nothing, if a group does not fall into two.
std::optional<AgentSet> smaller_sides(const DeadLinks& links, Cost cost_of) {
  AgentSet blamed;
  AgentSet seen;
  for (const auto& [first, its_ends] : links) {
    if (!seen.insert(first)) continue;
    std::array<AgentSet, 2> sides;
    sides[0].insert(first);
    for (std::vector<int> to_visit{first}; !to_visit.empty();) {
      const int agent = to_visit.back();
      to_visit.pop_back();
      const bool side = sides[1].contains(agent);
      for (const int end : links.at(agent).ranks()) {
        if (sides[side].contains(end)) return std::nullopt;
        sides[!side].insert(end);
        if (seen.insert(end)) to_visit.push_back(end);
      }
    }
    blamed.merge(sides[cost_of(sides[1]) < cost_of(sides[0])]);
    cost_of.copies.stricken.merge(blamed - cost_of.holding_nothing);
  }
  return blamed;
}

/// The agent with the most dead links, the highest among equals, until no link is left. Those that
/// hold nothing come before all others.
AgentSet worst_agents(const DeadLinks& links, const AgentSet& holding_nothing) {
  AgentSet blamed;
  while (true) {
    std::optional<std::tuple<bool, int, int>> worst;
    for (const auto& [agent, ends] : links) {
      const std::tuple candidate{holding_nothing.contains(agent), (ends - blamed).count(), agent};
      if (!blamed.contains(agent) && !blamed.includes(ends) && candidate > worst) worst = candidate;
    }
    if (!worst) return blamed;
    blamed.insert(std::get<2>(*worst));
  }
}

/// The ends that reach every host that stays only through thirds, which so have all been named,
/// and those that most thirds can't reach. The next generation would lose them anyway.
AgentSet stranded_ends(const DeadLinks& links, const ReportTable& reports,
                       const AgentSet& staying) {
  AgentSet stranded;
  for (const auto& [end, other_ends] : links) {
    AgentSet rest = staying - other_ends;
    rest.erase(end);
    if (!rest.empty() && reports[end].detoured.includes(rest)) stranded.insert(end);
    stranded.merge(reports[end].cut_off);
  }
  return stranded;
}

AgentSet cover(const DeadLinks& links, const Cost& cost_of) {
  const AgentSet worst = worst_agents(links, cost_of.holding_nothing);
  const std::optional<AgentSet> smaller = smaller_sides(links, cost_of);
  return smaller && cost_of(*smaller) <= cost_of(worst) ? *smaller : worst;
}

}  // namespace

void add_links(DeadLinks& links, int agent, const AgentSet& ends) {
  for (const int end : ends.ranks()) {
    links[agent].insert(end);
    links[end].insert(agent);
  }
}

AgentSet ends_to_drop(const DeadLinks& links, const ReportTable& reports,
                      const Electorate& electorate, const AgentSet& named) {
  if (links.empty()) return {};
  const AgentSet stranded = stranded_ends(links, reports, electorate.everyone() - named);
  Cost cost{.electorate = electorate,
            .vacant = stranded,
            .copies = {.spare_nodes = 0, .stricken = named | stranded}};
  for (const int agent : (electorate.everyone() - named).ranks()) {
    // Each is a floor.
    cost.copies.spare_nodes = std::max(cost.copies.spare_nodes, reports[agent].spare_nodes);
    if (!reports[agent].partners.empty()) cost.copies.told[agent] = &reports[agent];
    if (!reports[agent].holds_nothing && !reports[agent].left.includes(reports[agent].exited))
      cost.copies.stricken.insert(agent);
    if (reports[agent].unreachable.empty()) cost.uncomplaining.insert(agent);
    if (reports[agent].holds_nothing) cost.holding_nothing.insert(agent);
    if (reports[agent].is_suspect) cost.suspect.insert(agent);
    if (reports[agent].exited.includes(electorate.ranks_of(agent))) cost.vacant.insert(agent);
    if (reports[agent].spare_nodes > 0 && !reports[agent].left.includes(reports[agent].exited))
      cost.charged.insert(agent);
    if (reports[agent].has_notice) cost.with_notice.insert(agent);
    if (!reports[agent].has_notice && !cost.vacant.contains(agent)) cost.heirs.insert(agent);
  }
  // An end that depends on hosts without processes is the likelier to be lost later.
  cost.suspect.merge(stranded_ends(links, reports, electorate.everyone() - named - cost.vacant));
  for (const auto& [end, other_ends] : links) cost.detours[end] = reports[end].detoured.count();
  if (cost.with_notice.empty()) cost.heirs = {};
  return cover(links, cost);
}

AgentSet name_agents(const ReportTable& reports, const Electorate& electorate, int self,
                     AgentSet named, const AgentSet& left) {
  // An agent believes what it has seen itself, even once it is named.
  AgentSet accused = reports[self].unreachable;
  AgentSet vouched = reports[self].vouched;
  vouched.insert(self);
  for (int agent = 0; agent < electorate.size(); ++agent) {
    const Report& report = reports[agent];
    named.merge(report.gone | report.given_up);
    if (report.has_left) named.insert(agent);
  }
  for (const int agent : (electorate.everyone() - named - reports[self].unreachable).ranks()) {
    accused.merge(reports[agent].unreachable);
    vouched.merge(reports[agent].vouched);
  }
  named.merge(accused - vouched);

  DeadLinks links;
  for (const int agent : (electorate.everyone() - named).ranks())
    add_links(links, agent, reports[agent].unreachable - named);
  const AgentSet preferred = named | ends_to_drop(links, reports, electorate, named);
  if (electorate.is_quorum(electorate.everyone() - preferred, left)) return preferred;
  // Then only the votes count, and the lowest agent, as they do for a quorum.
  return named | cover(links, {electorate, electorate.everyone(), /*vacant=*/left});
}

Assessment assess(const ReportTable& reports, const Electorate& electorate, AgentSet named) {
  std::optional<Cause> cause;
  std::optional<EpochByConveyor> possible;
  EpochByConveyor done;
  RankSet lost = electorate.ranks_of(named);
  RankSet dismissed;
  RankSet left;
  AgentSet accused;
  for (int agent = 0; agent < reports.size(); ++agent) {
    const Report& report = reports[agent];
    lost.merge(report.exited | report.expelled);
    if (named.includes(report.unreachable)) dismissed.merge(report.dismissed - report.expelled);
    left.merge(report.left);
    accused.merge(report.unreachable | report.given_up);
    raise_to(done, report.done);
    if (report.cause && (!cause || *report.cause < *cause)) cause = report.cause;
    // One that is in an interim only for its applicants has no ledger, and no epoch waits for it.
    if (!report.is_final() || electorate.ranks_of(agent).empty()) continue;
    if (!possible) possible = report.possible;
    lower_to(*possible, report.possible);
  }
  // If only such agents have reported, nothing rules out a further epoch.
  if (!possible) possible = EpochByConveyor{done.empty() ? 1 : done.front() + 1};
  // Those that have had their outcome and gone home are no loss, unless they were cut off.
  lost = lost - (dismissed - electorate.ranks_of(accused));
  // One that leaves lets go of its links too, and only that is cause for alarm.
  if (!lost.empty() && cause.value().reason > Reason::lost) cause = leaving_cause();
  return {{{cause.value(), lost, left - (left - lost)}, std::move(named), std::move(done)},
          possible.value()};
}

EpochByConveyor complete_epochs(const ReportTable& reports, const EpochByConveyor& possible) {
  EpochByConveyor complete;
  for (const Report& report : reports.all()) raise_to(complete, report.complete);
  lower_to(complete, possible);
  return complete;
}

bool exceeds(const EpochByConveyor& epochs, EpochByConveyor floor) {
  return raise_to(floor, epochs);
}

bool are_alike(const Ruling& one, const Ruling& other) {
  return one.verdict.lost == other.verdict.lost &&
         one.verdict.cause.reason == other.verdict.cause.reason && !exceeds(one.done, other.done) &&
         !exceeds(other.done, one.done);
}

Verdict verdict_for(Rank rank, const Ruling& ruling) {
  const Verdict& verdict = ruling.verdict;
  if (!verdict.lost.contains(rank)) return verdict;
  // Then the others have not gone on, and the message says why.
  if (verdict.cause.reason != Reason::lost) {
    return {{Reason::excluded, verdict.cause.detail}, verdict.lost};
  }
  return {{Reason::excluded, "the others have gone on without this process"}, verdict.lost};
}

}  // namespace relay
