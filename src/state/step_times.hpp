// Tells the log where the time of a restore, a hand-over or a slow commit has gone.
#pragma once

#include <array>
#include <cstddef>

#include "os/clock.hpp"
#include "relay/job.hpp"

namespace relay::state {

class StepTimes {
 public:
  /// The time since the last step was the program's.
  void resume() { since_ = Clock::now(); }
  /// That step has just ended.
  void note(const char* name);
  /// From rank 0, at the level `info`.
  void report(const Job& job, const char* what) const;

 private:
  struct Step {
    const char* name = nullptr;
    Duration time{};
  };

  Time since_ = Clock::now();
  std::array<Step, 12> steps_{};
  std::size_t count_ = 0;
};

}  // namespace relay::state
