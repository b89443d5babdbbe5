#include "membership/drain.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"

namespace relay {
namespace {

/// Notices come in groups, and one to all hosts must not fail an epoch. The job runs on meanwhile.
constexpr Duration time_to_gather_notices = 500ms;

}  // namespace

std::optional<std::string> Drain::order(Time now) {
  const auto regroups = [](const auto& entry) {
    const LocalProcess& process = entry.second;
    return process.is_member() && (process.flags().has_checkpoints || process.flags().will_recover);
  };
  if (std::ranges::none_of(context_.processes, regroups))
    return "the program has no Checkpoints and is not in run_with_recovery(), so the job would end";
  if (!context_.membership->known().has_heir())
    return "no other host stays in the job that could take over";
  give_notice(now);
  return std::nullopt;
}

void Drain::step(Time now) {
  if (!has_notice()) return;
  Report& report = context_.membership->own_report();
  // Each generation must hear afresh who else has notice.
  if (!std::exchange(report.has_notice, true)) notice_due_ = now + time_to_gather_notices;
  if (now >= notice_due_) notice_due_ = never;
  // A failure cuts the gathering short for good. A process that has handed over in the next
  // generation would take a lowered flag to mean that no host stays.
  const auto was_told = [](auto& entry) {
    return entry.second.is_member() && entry.second.flags().has_notice;
  };
  const bool is_due = report.cause || now >= notice_at_ + time_to_gather_notices ||
                      std::ranges::any_of(context_.processes, was_told);
  const bool is_leaving = is_due && context_.membership->known().has_heir();
  if (is_leaving) context_.processes.refuse_applicants("this host is leaving the job");
  for (auto& [incarnation, process] : context_.processes) {
    if (!process.is_member()) continue;
    process.flags().has_notice = is_leaving;
    if (!is_leaving || report.cause || notice_due_ != never) continue;
    // An alarm would fail the very hand-over that it asks for.
    if (process.flags().is_regrouping) continue;
    context_.processes.raise_alarm(
        {Reason::regrouping,
         concat(process.standing.member.host, " has notice, and hands over before it leaves")});
  }
}

}  // namespace relay
