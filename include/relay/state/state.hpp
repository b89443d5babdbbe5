// Containers and values that outlive a loss: commit them after a phase, restore them after a
// regroup.
//
//   relay::Checkpoints checkpoints;
//   const auto failure = job.run_with_recovery([&](relay::Job& survivors) {
//     relay::Updates updates{survivors};
//     relay::Array<std::uint64_t> counts{updates, bins};
//     relay::State state{checkpoints, updates};
//     return state.run(rounds, [&](std::uint64_t round) { count(round, counts); });
//   });
//
// docs/state.md has the rest.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "relay/state/checkpoints.hpp"
#include "relay/state/detail/feed.hpp"
#include "relay/state/detail/kept_values.hpp"
#include "relay/updates/container.hpp"
#include "relay/updates/updates.hpp"

namespace relay {

namespace state {
class Keeper;
struct StateAccess;
}  // namespace state

/// Gives one of a State's own values a name, which its commits record. Two of one type need names.
template <typename Value>
detail::NamedValue<Value> named(std::string name, Value& value) {
  return {std::move(name), value};
}

/// Every process makes the same calls. After `failed`, the job's failure() says why.
class State {
 public:
  /// Keeps every container of `updates` that is not scratch, and those values, which must be the
  /// same in every process and outlive this. It finishes any open phase, and makes a conveyor.
  template <detail::LastingValue... Values>
  State(Checkpoints& checkpoints, Updates& updates, Values&&... values)
      : State(detail::KeptValues::of(values...), checkpoints, updates) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  /// Call it once, when the containers have been made. It brings all back as of the last commit,
  /// and replaces the copies that were lost. Before any commit, that is all as the job's first
  /// restore found it. If the commit is gone, it aborts the job. An older State of the same
  /// Checkpoints can't commit after this.
  [[nodiscard]] Status restore();

  /// Keeps the containers that have been made since the restore too, and fills those that the last
  /// commit has. Call it before they are used. Every attempt must make the same ones in the same
  /// order, also for the phases that it skips. One that is destroyed is left out of the next
  /// commit.
  [[nodiscard]] Status keep_new_containers();

  /// Finishes the phase, and saves all. After `failed`, restore() finds this commit or the last.
  [[nodiscard]] Status commit();

  /// The number of the phase that comes next, which is how many have been committed.
  std::uint64_t phase() const;

  /// Restores, unless that has been done. Then, until phase() is `end`, it calls body(phase()) and
  /// commits. A body must not call commit(), run() or run_resumable() of this State, since a
  /// restore would skip the rest of it.
  [[nodiscard]] Status run(std::uint64_t end, const std::function<void(std::uint64_t)>& body);

  /// Runs a whole phase and commits it. For each slice, one process calls make(slice), which may
  /// update any containers and send to any mailboxes. The finished slices are committed now and
  /// then, and after a loss the same call makes only the others. No container may change between
  /// the last commit and this call.
  [[nodiscard]] Status run_resumable(std::uint64_t slices,
                                     const std::function<void(std::uint64_t)>& make);

  /// Restores, unless that has been done. Then, until phase() is `end`, it runs a resumable phase
  /// whose slices come from make(phase(), slice).
  [[nodiscard]] Status run_resumable(std::uint64_t end, std::uint64_t slices,
                                     const std::function<void(std::uint64_t, std::uint64_t)>& make);

  /// The same with make(slice, update), where update(key, argument) updates that container, and
  /// ends the slice by an exception some time after a failure. Other containers may have changed
  /// since the last commit, but the phase then commits only at its end.
  template <typename Part, typename Operation, typename Argument>
  [[nodiscard]] Status run_resumable(Container<Part, Operation, Argument>& container,
                                     std::uint64_t slices, auto make) {
    const auto make_slice = [&](std::uint64_t slice, std::span<const detail::Skips> attempts) {
      detail::SliceBrake brake{updates_, halt_flag()};
      detail::send_slice<Part, Argument>(container, make, slice, attempts,
                                         container.chute_.work_flag(), brake);
    };
    return run_feed({&container.kept_, !detail::is_combining<Operation>,
                     detail::may_be_replayed<typename Part::Value, Operation>, slices, make_slice});
  }

  /// Restores, unless that has been done. Then, until phase() is `end`, it runs a resumable phase
  /// whose slices come from make(phase(), slice, update).
  template <typename Part, typename Operation, typename Argument>
  [[nodiscard]] Status run_resumable(Container<Part, Operation, Argument>& container,
                                     std::uint64_t end, std::uint64_t slices, auto make) {
    return repeat_until("run_resumable", end, [&](std::uint64_t round) {
      return run_resumable(container, slices,
                           [&](std::uint64_t slice, auto update) { make(round, slice, update); });
    });
  }

  /// For bindings.
  State(detail::KeptValues values, Checkpoints& checkpoints, Updates& updates);

 private:
  friend struct state::StateAccess;

  void begin_body();
  Status end_body();
  /// Each call of `run_phase` commits one.
  Status repeat_until(const char* call, std::uint64_t end,
                      const std::function<Status(std::uint64_t)>& run_phase);
  Status commit_by(const char* call, const std::function<void()>& step);
  Status run_feed(const detail::Feed& feed);
  const std::atomic<bool>& halt_flag() const;
  Status refuse_in_body(const char* call);
  void require_no_slice(const char* call) const;
  void require_restore(const char* call) const;
  Status finish_phase_and(const std::function<void()>& step);

  state::Store& store_;
  Updates& updates_;
  std::unique_ptr<state::Keeper> keeper_;
  bool is_in_body_ = false;
  bool is_in_slice_ = false;
  bool was_restored_ = false;
  bool has_failed_ = false;
};

}  // namespace relay
