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
#include "relay/state/detail/slice_call.hpp"
#include "relay/state/slices.hpp"
#include "relay/updates/container.hpp"
#include "relay/updates/updates.hpp"

namespace relay {

namespace state {
class Keeper;
struct Call;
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
  /// restore would skip the rest of it. An `end` that an earlier call has reached is refused.
  [[nodiscard]] Status run(std::uint64_t end, const std::function<void(std::uint64_t)>& body);

  /// Restores, unless that has been done. Then it runs and commits the chosen phases, but for those
  /// that are committed already. A choice that can never run is refused.
  ///
  /// For each slice, one process calls make(slice, arguments...) if the choice is a Phase, or
  /// make(phase, slice, arguments...) if it is an Until. That may update any containers and send to
  /// any mailboxes. It captures nothing, and its other arguments are const unless they are
  /// unsaved(). The finished slices are committed now and then, and after a loss the same call
  /// makes only the others. No container may change between the last commit and this call.
  template <detail::PhaseChoice Choice>
  [[nodiscard]] Status run_resumable(Choice choice, std::uint64_t slices, auto make,
                                     auto&&... arguments) {
    const auto bound = detail::bind_slice<Choice>(make, arguments...);
    return run_chosen(choice, [&](std::uint64_t current) {
      const auto make_slice = [&](std::uint64_t slice, std::span<const detail::Skips> /*none*/) {
        bound(current, slice);
      };
      return run_feed({.slices = slices, .make_slice = make_slice});
    });
  }

  /// The same with `update` after `slice`. update(key, argument) updates that container, and ends
  /// the slice by an exception some time after a failure. Other containers may have changed since
  /// the last commit, but the phase then commits only at its end.
  template <typename Part, typename Operation, typename Argument, detail::PhaseChoice Choice>
  [[nodiscard]] Status run_resumable(Container<Part, Operation, Argument>& container, Choice choice,
                                     std::uint64_t slices, auto make, auto&&... arguments) {
    const auto bound = detail::bind_slice<Choice>(make, arguments...);
    return run_chosen(choice, [&](std::uint64_t current) {
      const auto make_current = [&](std::uint64_t slice, auto update) {
        bound(current, slice, update);
      };
      const auto make_slice = [&](std::uint64_t slice, std::span<const detail::Skips> attempts) {
        detail::SliceBrake brake{updates_, halt_flag()};
        detail::send_slice<Part, Argument>(container, make_current, slice, attempts,
                                           container.chute_.work_flag(), brake);
      };
      return run_feed({&container.kept_, !detail::is_combining<Operation>,
                       detail::may_be_replayed<typename Part::Value, Operation>, slices,
                       make_slice});
    });
  }

  template <typename... Arguments>
  requires(!(detail::PhaseChoice<std::remove_cvref_t<Arguments>> || ...)) Status
      run_resumable(Arguments&&... /*arguments*/) {
    static_assert(sizeof...(Arguments) == 0,
                  "run_resumable must say which phase it is, or a retry could run it twice. Before "
                  "the number of slices, write relay::Phase{number} for one phase, or "
                  "relay::Until{end} for all that are left below end");
    return Status::failed;
  }

  /// For bindings.
  State(detail::KeptValues values, Checkpoints& checkpoints, Updates& updates);

 private:
  friend struct state::StateAccess;

  /// Each call commits the phase that it is given.
  using PhaseRunner = std::function<Status(std::uint64_t)>;

  void begin_body();
  Status end_body();
  Status run_chosen(Phase chosen, const PhaseRunner& run_phase);
  Status run_chosen(Until chosen, const PhaseRunner& run_phase);
  /// Restores if need be, for a call that runs no phase from `end` on. Refuses one that can never
  /// run any.
  Status begin_call(const char* name, const state::Call& call);
  Status repeat_until(std::uint64_t end, const PhaseRunner& run_phase);
  Status commit_by(const char* call, const std::function<void()>& step);
  Status run_feed(const detail::Feed& feed);
  const std::atomic<bool>& halt_flag() const;
  Status refuse_in_body(const char* call);
  void require_no_slice(const char* call) const;
  void require_restore(const char* call) const;
  Status finish_phase_and(const std::function<void()>& step);
  /// An exception from that step fails the job.
  Status call_keeper(const std::function<void()>& step);

  state::Store& store_;
  Updates& updates_;
  std::unique_ptr<state::Keeper> keeper_;
  std::uint64_t restored_phases_ = 0;
  /// The phases below this belong to earlier calls, whether those ran or skipped them.
  std::uint64_t end_of_calls_ = 0;
  bool is_in_body_ = false;
  bool was_restored_ = false;
  bool has_failed_ = false;
};

}  // namespace relay
