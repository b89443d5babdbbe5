// Containers and values that outlive a loss: commit them after a phase, restore them after a
// regroup.
//
//   relay::Checkpoints checkpoints;
//   const auto failure = job.run_with_recovery([&](relay::Job& survivors) {
//     relay::Updates updates{survivors};
//     relay::Array<std::uint64_t> counts{updates, bins};
//     relay::State state{checkpoints, updates, counts};
//     return state.run(rounds, [&](std::uint64_t round) { count(round, counts); });
//   });
//
// docs/state.md has the rest.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "relay/state/checkpoints.hpp"
#include "relay/state/detail/kept.hpp"
#include "relay/updates/updates.hpp"

namespace relay {

namespace state {
class Keeper;
}

/// Every process makes the same calls. After `failed`, the job's failure() says why.
class State {
 public:
  /// Names what is kept: arrays, hash maps and lists, and values that are the same in every
  /// process. All must outlive this. It finishes any open phase, and makes a conveyor.
  template <typename... Things>
  State(Checkpoints& checkpoints, Updates& updates, Things&... things)
      : State(checkpoints, updates, list(updates.job(), things...)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  /// Call it once, first. It brings all back as of the last commit, and makes new copies of that.
  /// If nothing was ever committed, all stays as it is. If the commit is gone, it aborts the job.
  [[nodiscard]] Status restore();

  /// Finishes the phase, and saves all. After `failed`, restore() finds this commit or the last.
  [[nodiscard]] Status commit();

  /// The number of the phase that comes next, which is how many have been committed.
  std::uint64_t phase() const;

  /// Restores, unless that has been done. Then, until phase() is `end`, it calls body(phase()) and
  /// commits, unless the body has.
  [[nodiscard]] Status run(std::uint64_t end, const std::function<void(std::uint64_t)>& body);

 private:
  State(Checkpoints& checkpoints, Updates& updates, detail::Kept&& kept);

  static detail::Kept list([[maybe_unused]] const Job& job, auto&... things) {
    detail::Kept kept;
    (detail::keep(kept, job, things), ...);
    return kept;
  }

  Status finish_phase_and(const std::function<void()>& step);

  Updates& updates_;
  std::unique_ptr<state::Keeper> keeper_;
  bool was_restored_ = false;
  bool has_failed_ = false;
};

}  // namespace relay
