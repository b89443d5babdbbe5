#include "membership/departures.hpp"

#include <algorithm>

namespace relay {
namespace {

constexpr const char* misfits_must_go = "a new host may not fit the job, and is to leave, since ";

bool may_misfits_hand_over(const ReportTable& reports, const Roster& roster) {
  const auto has_had_its_chance = [](const Report& report) {
    return report.misfit == Misfit::strange && report.has_notice;
  };
  return roster.has_had_checkpoints && roster.probation.ranks.count() == roster.size() &&
         std::ranges::none_of(reports.all(), has_had_its_chance);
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

void judge_misuse(const ReportTable& reports, const Electorate& electorate, const Roster& roster,
                  Verdict& verdict) {
  if (verdict.cause.reason != Reason::misuse || roster.interim) return;
  for (const Misfit least : {Misfit::strange, Misfit::untried, Misfit::nothing}) {
    RankSet suspects = roster.probation.ranks;
    for (const int agent : electorate.everyone().ranks()) {
      if (reports[agent].misfit < least) suspects = suspects - electorate.ranks_of(agent);
    }
    RankSet lost = verdict.lost | suspects;
    if (suspects.empty() || lost.count() == roster.size()) continue;
    if (least == Misfit::strange && may_misfits_hand_over(reports, roster)) {
      verdict.cause = {verdict.lost.empty() ? Reason::regrouping : Reason::lost,
                       misfits_must_go + verdict.cause.detail};
      return;
    }
    verdict.lost = std::move(lost);
    verdict.cause = {Reason::lost, "may not fit the job, since " + verdict.cause.detail};
    return;
  }
}

bool sends_misfits_away(const Cause& cause) {
  return cause.reason >= Reason::lost && cause.detail.starts_with(misfits_must_go);
}

}  // namespace relay
