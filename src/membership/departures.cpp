#include "membership/departures.hpp"

#include <algorithm>

#include "membership/removals.hpp"

namespace relay {
namespace {

/// Those on probation, and replacements with which the job has made no progress.
RankSet unproven_ranks(const Findings& known) {
  RankSet untried;
  for (const Report& report : known.reports.all()) {
    if (report.has_progressed) return known.roster.probation.ranks;
    untried.merge(report.untried);
  }
  return known.roster.probation.ranks | untried;
}

/// Who may have caused the misuse by not fitting the job, the likeliest first.
std::vector<RankSet> list_suspects(const Findings& known) {
  const RankSet unproven = unproven_ranks(known);
  RankSet erring;
  for (const Report& report : known.reports.all()) erring.merge(report.erring);
  if (!unproven.includes(erring)) return {};
  if (!erring.empty()) return {erring};
  std::vector<RankSet> tiers;
  for (const Misfit least : {Misfit::strange, Misfit::untried, Misfit::nothing}) {
    AgentSet others;
    for (const int agent : known.electorate.everyone().ranks()) {
      if (known.reports[agent].misfit < least) others.insert(agent);
    }
    tiers.push_back(unproven - known.electorate.ranks_of(others));
  }
  return tiers;
}

/// The hosts of those ranks, if the job can't simply do without them, and they have not had their
/// chance to hand over.
AgentSet choose_to_send_away(const RankSet& ranks, const Findings& known, const AgentSet& named) {
  AgentSet hosts;
  for (const Rank rank : ranks.ranks())
    hosts.insert(known.electorate.number_of(known.roster.members[rank].agent).value());
  const auto has_had_its_chance = [&](int agent) { return known.reports[agent].was_sent_away; };
  if (std::ranges::all_of(hosts.ranks(), has_had_its_chance)) return {};
  const bool are_needed =
      known.roster.has_had_checkpoints && objection_to_removing(hosts, named, known);
  return are_needed ? hosts : AgentSet{};
}

}  // namespace

void judge_shortages(const ReportTable& reports, const Roster& roster, Verdict& verdict) {
  const Shortage* first = nullptr;
  RankSet lost = verdict.lost;
  for (const Report& report : reports.all()) {
    if (report.starved.empty()) continue;
    if (first == nullptr) first = &report.shortage;
    lost.merge(report.starved);
  }
  if (first == nullptr) return;
  // An abort is sure to lose the commits in memory, and a loss only might.
  if (lost.count() < roster.size()) {
    verdict.lost = std::move(lost);
    verdict.cause = std::min(verdict.cause, first->cause);
  } else {
    verdict.cause = std::min(verdict.cause, Cause{Reason::aborted, first->message});
  }
}

void judge_drains(const ReportTable& reports, const Roster& roster, Verdict& verdict) {
  if (verdict.cause != leaving_cause() || verdict.lost.empty() || roster.begins_with_hand_over)
    return;
  RankSet drained;
  for (const Report& report : reports.all()) {
    if (report.has_notice) drained.merge(report.withdrawn);
  }
  if (drained.includes(verdict.lost)) verdict.cause = drain_cause();
}

void judge_misuse(const Findings& known, Ruling& ruling) {
  Verdict& verdict = ruling.verdict;
  if (verdict.cause.reason != Reason::misuse || known.roster.interim) return;
  for (const RankSet& suspects : list_suspects(known)) {
    if (suspects.empty() || (verdict.lost | suspects).count() == known.roster.size()) continue;
    const std::string why = "may not fit the job, since " + verdict.cause.detail;
    // No commit rests on a replacement yet, and its host is not to blame.
    const RankSet replacements = suspects - known.roster.probation.ranks;
    ruling.sent_away =
        choose_to_send_away(suspects - replacements - verdict.lost, known, ruling.named);
    if (ruling.sent_away.empty()) {
      verdict.lost.merge(suspects);
      verdict.cause = {Reason::lost, why};
    } else {
      verdict.cause = {verdict.lost.empty() ? Reason::regrouping : Reason::lost,
                       "a new host is to hand over and leave. It " + why};
    }
    return;
  }
}

}  // namespace relay
