// How a run ended for one process.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "relay/base/rank.hpp"
#include "relay_bench/figures.hpp"

namespace bench {

/// All ranks here are launch ranks.
struct Outcome {
  relay::Rank rank = 0;
  /// Whether this is the process that prints for the job: the lowest that survived.
  bool speaks_for_job = false;
  int processes = 0;
  int nodes = 0;
  int generation = 0;
  std::optional<std::uint64_t> seed;

  /// Set if the phase was done.
  std::optional<Figures> figures;
  /// Everyone who was lost on the way, replaced or not.
  std::set<relay::Rank> lost;
  /// Of the last failure, whether or not the job recovered from it.
  std::string reason;
  std::string message;
  /// When the library returned the outcome.
  std::chrono::system_clock::time_point time;

  bool is_verified() const { return figures && figures->verified; }
};

}  // namespace bench
