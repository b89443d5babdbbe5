#include "team/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <string>

namespace kmer {
namespace {

constexpr std::chrono::milliseconds showing_interval{100};
constexpr int bar_width = 24;
constexpr const char* erase_line = "\r\033[K";

std::string describe(Seconds time) {
  const auto seconds = static_cast<long>(std::ceil(time.count()));
  if (seconds < 60) return fmt::format("{} s", seconds);
  return fmt::format("{} min {:02} s", seconds / 60, seconds % 60);
}

}  // namespace

Progress::Progress(bool may_show) : is_shown_(may_show && ::isatty(STDERR_FILENO) == 1) {}

void Progress::move_to(std::optional<Step> next) {
  const Clock::time_point now = Clock::now();
  if (step_) {
    // With several passes, a step comes more than once.
    auto timing = std::ranges::find(timings_, *step_, &Timing::step);
    if (timing == timings_.end()) timing = timings_.insert(timing, {*step_, {}});
    timing->time += now - step_began_;
  }
  step_ = next;
  step_began_ = now;
  next_showing_ = now;
  fraction_ = 0;
  erase();
}

void Progress::show(Clock::time_point now) {
  if (!is_shown_ || !step_ || now < next_showing_) return;
  next_showing_ = now + showing_interval;
  const Seconds elapsed = now - step_began_;
  const double fraction = std::clamp(fraction_, 0.0, 1.0);
  std::string line = fmt::format("{}{:<11}", erase_line, name_of(*step_));
  if (fraction > 0) {
    const std::string bar(static_cast<std::size_t>(fraction * bar_width), '=');
    line += fmt::format("[{:<{}}] {:3.0f}%  {} left", bar, bar_width, 100 * fraction,
                        describe(elapsed * (1 - fraction) / fraction));
  } else {
    line += describe(elapsed) + " so far";
  }
  std::fputs(line.c_str(), stderr);
}

void Progress::erase() const {
  if (is_shown_) std::fputs(erase_line, stderr);
}

}  // namespace kmer
