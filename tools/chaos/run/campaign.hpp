// Runs scenarios on this machine, several at once, and has the checker judge each.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "run/scenario.hpp"

namespace chaos {

struct CampaignSettings {
  /// Named scenarios. If there are none, `runs` random ones from `first_seed` on.
  std::vector<std::string> names;
  int runs = 10;
  std::uint64_t first_seed = 1;
  /// --state: also checks commits, restores and resumed phases. --agents: aims most faults at
  /// agents. Neither gain was measured. They are off because each is a campaign of its own. Turn
  /// one on after a change to that part. No journal entry covers the flags; see docs/chaos.md, and
  /// for state journal/76-testing-a-commit.md.
  bool keeps_state = false;
  /// Off by default: see `keeps_state`.
  bool strikes_agents = false;
  /// Of the random jobs: nodes, and processes on each. Zeros leave it to the seed.
  std::pair<int, int> shape;
  /// Zero for one in every two cores.
  int parallel = 0;
  /// In place of the few seconds that scenarios choose.
  std::optional<Seconds> timeout;
  /// --time-limits: also fails a run for late news; the gain was not measured. It is off because it
  /// needs an idle machine. Turn it on there, with --parallel 1. No journal entry; see
  /// docs/chaos.md.
  bool has_time_limits = false;
  /// Empty for a new temporary one. What failed stays in it, and with `keeps_all` the rest too.
  std::filesystem::path directory;
  /// --keep: there is no gain to measure, and no reason for the default is recorded. Turn it on to
  /// read the records of a run that passed. No journal entry; see docs/chaos.md.
  bool keeps_all = false;
};

/// Nothing failed, but not all that was asked for could be run.
inline constexpr int exit_skipped = 77;

std::vector<Scenario> named_scenarios();

/// Returns the exit status.
int run_campaign(const CampaignSettings& settings);

}  // namespace chaos
