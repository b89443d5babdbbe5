#include "membership/next_generation.hpp"

#include <algorithm>

namespace relay {

Succession draw_succession(const Findings& known, const Wishes& wishes, const Ruling& ruling,
                           bool is_minority) {
  Succession succession = wishes.outsiders;
  succession.is_orderly =
      !known.roster.interim && is_orderly(ruling.verdict.cause, known.roster.begins_with_hand_over);
  succession.news = known.own.news;
  for (const Report& report : known.reports.all()) succession.news.merge(report.news);
  if (is_minority)
    succession.minority = known.electorate.everyone() - (known.accused - known.staying);
  succession.lost = known.lost | known.own.exited | known.electorate.ranks_of(known.own.given_up) |
                    known.assessment->ruling.verdict.lost;
  // Without a quorum, those go on that were told the same as the lowest with a process.
  const Ruling* model = nullptr;
  for (const int agent : known.staying.ranks()) {
    const std::optional<Ruling>& told =
        agent == known.self ? known.own.told : known.reports[agent].told;
    if (is_minority && told && !succession.lost.includes(known.electorate.ranks_of(agent))) {
      if (model == nullptr) model = &*told;
      if (!are_alike(*told, *model)) succession.lost.merge(known.electorate.ranks_of(agent));
    }
    const std::vector<Member>& applicants = known.reports[agent].applicants;
    succession.applicants.insert(succession.applicants.end(), applicants.begin(), applicants.end());
  }
  // A newcomer would be left to begin the job again.
  if (succession.news.ends_the_job()) succession.applicants.clear();
  if (model == nullptr) model = &ruling;
  // To call leave() instead of regrouping is how a job shrinks. Any other end is in a list.
  succession.unlisted = succession.lost - known.own.withdrawn;
  if (!succession.news.is_unaware) succession.unlisted = succession.unlisted - model->verdict.lost;
  for (const Report& report : known.reports.all())
    succession.unlisted = succession.unlisted - report.withdrawn;
  return succession;
}

bool has_waited_enough(const Findings& known, const Wishes& wishes, const Succession& succession,
                       Deadline& deadline, Time now) {
  // Replacements can be expected for those that exited, but not for those that were cut off.
  const auto is_complete = [&] {
    RankSet expelled = known.electorate.ranks_of(known.accused - known.staying);
    for (const Report& report : known.reports.all())
      expelled.merge(report.expelled | known.electorate.ranks_of(report.given_up));
    return known.roster.after(succession).full_size() >=
           known.roster.full_size() - expelled.count();
  };
  const auto is_any_expected = [&] {
    return std::ranges::any_of(known.staying.ranks(), [&](int agent) {
      const Report& report = agent == known.self ? known.own : known.reports[agent];
      return report.expects_applicant && !report.has_left;
    });
  };
  return !wishes.replacements_due || deadline.has_come(*wishes.replacements_due, now) ||
         is_complete() || (deadline.has_come(wishes.unexpected_due, now) && !is_any_expected());
}

}  // namespace relay
