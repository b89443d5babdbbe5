// The main job as a phase that is resumed after a loss. The processes' tables are one Array, and
// the updates are those of the job as it was launched, whoever makes them now.
#pragma once

#include <cstdint>
#include <optional>

#include "common/clock.hpp"
#include "relay/state/checkpoints.hpp"
#include "relay_bench/settings.hpp"
#include "relay_bench/timed_run.hpp"

namespace bench {

/// It lasts through all attempts.
class ResumableRun {
 public:
  explicit ResumableRun(const Settings& settings)
      : settings_(settings), checkpoints_({.conveyor = settings.conveyor}) {}

  /// Sets `seed` to that of the first attempt. Throws JobFailed.
  TimedRun attempt(const relay::Job& job, std::optional<std::uint64_t>& seed);

 private:
  struct Launch {
    std::uint64_t seed;
    int processes;
  };

  Launch agree_on_launch(const relay::Job& job) const;
  TimedRun run(const relay::Job& job, const auto& slices);

  const Settings& settings_;
  relay::Checkpoints checkpoints_;
  std::optional<Launch> launch_;
  /// Everyone has it, so an attempt need not make a conveyor to say so.
  bool is_agreed_ = false;
  std::optional<Clock::time_point> first_push_;
  Clock::time_point last_done_;
};

}  // namespace bench
