// Hands what a job's records say of its state to the check of P11.
#include <fmt/format.h>

#include <algorithm>

#include "check/check.hpp"
#include "check/commits.hpp"

namespace chaos {
namespace {

StateRecord::Member describe(const Generation& generation, Rank rank) {
  const Member& member = generation.members[rank];
  // Where a destroyed host has left no record, its name and the launch rank have to do.
  StateRecord::Member described{.process = member.process != nullptr
                                               ? reinterpret_cast<std::uintptr_t>(member.process)
                                               : static_cast<std::uint64_t>(member.launch_rank),
                                .node = generation.lineup.hosts[rank]};
  described.is_heir = true;
  const Stint* const stint = member.stint;
  if (stint == nullptr || !stint->node) return described;
  described.node = fmt::to_string(*stint->node);
  described.has_seen_hand_over =
      stint->has_begun_soundly &&
      std::ranges::count(generation.lineup.previous_ranks, Lineup::newcomer) > 0;
  described.seen = stint->commits;
  if (stint->failure && stint->failure->reason == "aborted") {
    described.abort = stint->failure->message;
  }
  return described;
}

}  // namespace

void check_state(const History& history, Report& report) {
  const auto keeps_state = [](const Process& process) { return process.state.has_value(); };
  const auto keeper = std::ranges::find_if(history.processes(), keeps_state);
  if (keeper == history.processes().end()) return;

  std::vector<StateRecord> records;
  for (const Generation& generation : history.generations()) {
    StateRecord& record = records.emplace_back();
    record.name = fmt::format("generation {}", generation.lineup.generation);
    std::string failed_step;
    for (Rank rank = 0; rank < generation.size(); ++rank) {
      record.members.push_back(describe(generation, rank));
      const Stint* const stint = generation.members[rank].stint;
      if (stint != nullptr && failed_step.empty()) failed_step = stint->failed_step;
    }
    if (!failed_step.empty()) ++report.state_counts["failures when " + failed_step];
  }
  check_commits(records, *keeper->state, report);
}

}  // namespace chaos
