// Times the steps of one attempt, and shows the current one on a terminal.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "team/step.hpp"

namespace kmer {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

class Progress {
 public:
  struct Timing {
    Step step;
    Seconds time;
  };

  /// It shows nothing unless it may and standard error is a terminal.
  explicit Progress(bool may_show);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() { erase(); }

  /// Ends the current step, and begins the next if there is one.
  void move_to(std::optional<Step> next);
  void set_fraction(double fraction) { fraction_ = fraction; }
  void show(Clock::time_point now);

  std::optional<Step> step() const { return step_; }
  const std::vector<Timing>& timings() const { return timings_; }

 private:
  void erase() const;

  bool is_shown_;
  std::optional<Step> step_;
  double fraction_ = 0;
  Clock::time_point step_began_;
  Clock::time_point next_showing_;
  std::vector<Timing> timings_;
};

}  // namespace kmer
