#include "check/check.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace chaos {
namespace {

void check_start_and_end(const History& history, const Process& process, Report& report) {
  if (const auto& failure = process.failure_to_start) {
    const auto was_struck = [&](Rank rank) { return history.was_struck(rank); };
    if (failure->lost.empty() || !std::ranges::all_of(failure->lost, was_struck)) {
      report.add("start-up",
                 fmt::format("launch rank {} was told \"{}\", which the faults do not explain",
                             process.launch_rank, failure->message));
    }
  }
  // One that never joined may be a spare that was not needed.
  if (process.stints.empty() || process.left_at != never || process.killed.latest != never) return;
  const Stint& stint = process.stints.back();
  report.add("hang", fmt::format("{} was not killed, but its record ends {}",
                                 name_member(history.generation_of(stint), stint.rank),
                                 stint.failure ? "in a regroup"
                                               : fmt::format("in epoch {}", stint.epochs.size())));
}

void check_records_are_complete(const Generation& generation, Report& report) {
  Ranks missing;
  for (const Member& member : generation.members) {
    if (member.process != nullptr || member.destroyed.earliest != never) continue;
    missing.insert(member.launch_rank);
  }
  if (missing.empty()) return;
  report.add("record", fmt::format("launch ranks {} left no record. Gather every host's, or log "
                                   "that theirs was destroyed",
                                   to_text(missing)));
}

}  // namespace

Report check(const History& history) {
  Report report{.processes = history.processes().size()};
  for (const Generation& generation : history.generations()) {
    check_records_are_complete(generation, report);
    check_delivery(history, generation, report);
    check_failures(history, generation, report);
    check_regroups(history, generation, report);
    report.regroups += generation.lineup.generation > 0 ? 1 : 0;
  }
  check_state(history, report);
  for (const Process& process : history.processes()) check_start_and_end(history, process, report);
  return report;
}

std::string name_member(const Generation& generation, Rank rank) {
  return fmt::format("rank {} of generation {}", rank, generation.lineup.generation);
}

}  // namespace chaos
