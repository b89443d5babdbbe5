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
/// One loss says little about the next, so after that they may add only a quarter.
constexpr int work_per_cost_after_one_loss = 4;
/// A regroup takes about as long, so there is no use in saving less.
constexpr std::chrono::seconds least_work{1};
/// A commit has about so many, however little it saves.
constexpr int epochs_of_a_commit = 3;

}  // namespace

void LossRate::note_loss() {
  before_last_ = std::exchange(since_last_, {});
  ++losses_;
}

void LossRate::learn_from(const LossRate& other) {
  if (other.losses_ > losses_) *this = other;
}

Duration LossRate::work_between_commits(Duration cost) const {
  const Duration calm = std::max<Duration>(cost * work_per_cost, least_work);
  if (losses_ == 0) return calm;
  const Duration between_losses = std::max(before_last_, since_last_);
  // Young's rule. It is for rare losses, and here the commit must also end before the next.
  const Seconds by_young{std::sqrt(2 * Seconds{cost}.count() * Seconds{between_losses}.count())};
  const Duration work =
      std::min({calm, std::chrono::duration_cast<Duration>(by_young), between_losses / 3});
  if (losses_ > 1) return work;
  return std::max<Duration>({work, cost * work_per_cost_after_one_loss, least_work});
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
