#include "membership/findings.hpp"

#include <algorithm>

namespace relay {
namespace {

/// Paths that have just died are found one by one, and a removal must be judged by them all.
bool has_new_trouble(const Report& report, const Report& last, bool is_removal_asked_for) {
  return report.unreachable != last.unreachable ||
         (is_removal_asked_for && !last.detoured.includes(report.detoured));
}

}  // namespace

Findings::Findings(const Roster& members, const Electorate& agents, int own_number)
    : roster(members),
      electorate(agents),
      self(own_number),
      reports(agents.size()),
      heard_at(agents.size()),
      staying(agents.everyone()) {}

void Findings::merge(std::span<const int> authors, const Report& report, Duration timeout,
                     Time now) {
  if (authors.empty() || report.version <= reports[authors.front()].version) return;
  if (report.told) {
    for (const int author : authors) ruled_alone.insert(author);
  }
  const RankSet ranks =
      report.exited | report.expelled | electorate.ranks_of(report.gone | report.given_up);
  // Without a quorum, each that has ruled goes home. That must not put off the news for the next.
  const AgentSet homeward = told || is_quorum(staying) ? AgentSet{} : ruled_alone;
  if (!gone.includes(report.gone - homeward) ||
      !lost.includes(ranks - electorate.ranks_of(homeward)))
    evidence_at = now;
  lost.merge(ranks);
  gone.merge(report.gone);
  silent_later.merge(report.silent_later);
  dead.merge(report.dead);
  given_up.merge(report.given_up);
  if (authors.front() != self) vouched.merge(report.vouched);
  if (!alarm) alarm = report.cause;
  if (!(accused | timed_out).includes(report.unreachable))
    later_silences.note_timeout(now - timeout);
  if (accused.merge(report.unreachable)) accused_at = now;
  const auto shared = std::make_shared<const Report>(report);
  for (const int author : authors) {
    if (has_new_trouble(report, reports[author], !requesting.empty())) evidence_at = now;
    if (report.requests != reports[author].requests) {
      evidence_at = now;
      requesting.erase(author);
      if (!report.requests.empty()) requesting.insert(author);
    }
    if (report.is_final() && reported.insert(author)) reported_at = now;
    reports.set(author, shared);
  }
  assessment.reset();
}

std::optional<Leavers> Findings::leavers() const {
  if (own.cause || lost.empty()) return std::nullopt;
  std::optional<Leavers> leavers;
  for (const Report& report : reports.all()) {
    if (!report.done_by_leavers) continue;
    if (!leavers)
      leavers = {.done_by_all = *report.done_by_leavers, .made_by_all = report.made_by_leavers};
    raise_to(leavers->done, report.done);
    lower_to(leavers->done_by_all, *report.done_by_leavers);
    lower_to(leavers->made_by_all, report.made_by_leavers);
  }
  return leavers;
}

bool Findings::is_ending() const {
  const auto ends = [](const Report& report) {
    return report.cause && report.cause->reason < Reason::lost;
  };
  return ends(own) || std::ranges::any_of(reports.all(), ends);
}

bool Findings::has_any_exited_beyond(Epoch epochs) const {
  return std::ranges::any_of(reports.all(),
                             [&](const Report& report) { return report.epochs_begun > epochs; });
}

bool Findings::has_quitter() const {
  return std::ranges::any_of(reports.all(), &Report::has_quitter);
}

AgentSet Findings::possible_heirs() const {
  AgentSet heirs;
  const AgentSet out = gone | given_up | (told ? told->named : AgentSet{});
  for (const int agent : (electorate.everyone() - out).ranks()) {
    const Report& report = reports[agent];
    if (agent == self || report.has_left) continue;
    // A report tells of applicants only once it has a cause.
    if (!lost.includes(electorate.ranks_of(agent)) || !report.cause || !report.applicants.empty() ||
        report.expects_applicant)
      heirs.insert(agent);
  }
  return heirs;
}

bool Findings::have_all_gone() const {
  RankSet ended = electorate.ranks_of(dead) | own.exited;
  for (const Report& report : reports.all()) ended.merge(report.exited);
  return ended.count() >= roster.size();
}

bool Findings::awaits_replacements() const {
  return std::ranges::any_of(reports.all(), &Report::awaits_replacements);
}

AgentSet Findings::vacant_but_needed() const {
  if (!own.cause) return {};
  AgentSet occupied;
  AgentSet vacant;
  AgentSet unready;
  for (const int agent : (staying - gone - given_up).ranks()) {
    if (reports[agent].has_left) continue;
    const RankSet& ranks = electorate.ranks_of(agent);
    (!ranks.empty() && lost.includes(ranks) ? vacant : occupied).insert(agent);
    if (!reports[agent].is_ready) unready.insert(agent);
  }
  // One that is ready has only its vote left to give.
  return is_quorum(occupied) ? vacant - (vacant - unready) : vacant;
}

std::optional<Ruling> Findings::precedent() const {
  const bool has_quorum = is_quorum(staying);
  const Ruling& assessed = assessment->ruling;
  for (const int agent : staying.ranks()) {
    const std::optional<Ruling>& theirs = agent == self ? own.told : reports[agent].told;
    if (!theirs || theirs->named.contains(agent) || theirs->named.contains(self) ||
        exceeds(assessed.done, theirs->done)) {
      continue;
    }
    // Hosts that have been lost since a list of exits was announced go in the next list.
    if (has_quorum && theirs->named.empty())
      return Ruling{theirs->verdict, assessed.named, theirs->done};
    // It must not cost the job anyone who could stay, nor keep any that can't.
    if (has_quorum ? theirs->named == assessed.named : assessed.named.includes(theirs->named))
      return theirs;
  }
  return std::nullopt;
}

}  // namespace relay
