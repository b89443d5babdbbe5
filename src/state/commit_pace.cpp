#include "state/commit_pace.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace relay::state {
namespace {

using Seconds = std::chrono::duration<double>;

/// Commits then add a sixteenth to a phase in which nothing fails.
constexpr int work_per_cost = 16;
/// A regroup takes about as long, so there is no use in saving less.
constexpr std::chrono::seconds least_work{1};
/// A commit has about so many, however little it saves.
constexpr int epochs_of_a_commit = 3;

}  // namespace

void LossRate::note_loss() {
  const Duration time = std::exchange(since_last_, {});
  if (std::exchange(has_had_loss_, true)) between_last_two_ = time;
}

Duration LossRate::time_between() const {
  return between_last_two_ ? std::max(*between_last_two_, since_last_) : Duration::max();
}

Duration work_between_commits(Duration cost, Duration time_between_losses) {
  const Duration calm = std::max<Duration>(cost * work_per_cost, least_work);
  if (time_between_losses == Duration::max()) return calm;
  // Young's rule. It is for rare losses, and here the commit must also end before the next.
  const Seconds by_young{
      std::sqrt(2 * Seconds{cost}.count() * Seconds{time_between_losses}.count())};
  return std::min({calm, std::chrono::duration_cast<Duration>(by_young), time_between_losses / 3});
}

void CommitCost::note_trial(Duration time, Duration latency) {
  by_trial_ = std::max(time - latency, Duration{}) * parts + latency * epochs_of_a_commit;
}

void CommitCost::note_commit(Duration time) {
  of_commit_ = time;
  by_trial_at_commit_ = by_trial_;
}

Duration CommitCost::expected() const {
  return of_commit_ + std::max(by_trial_ - by_trial_at_commit_, Duration{});
}

}  // namespace relay::state
