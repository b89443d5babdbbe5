// The private members of State that Python's own loop of phases uses.
#pragma once

#include "relay/state/state.hpp"
#include "state/store.hpp"

namespace relay::state {

struct StateAccess {
  static Status begin_loop(State& state, std::uint64_t end, bool is_resumable);
  /// What is asked in there belongs to a phase, even if another State begins its own.
  static bool is_any_in_body(const Job& job);
  static void begin_body(State& state) { state.begin_body(); }
  /// It commits.
  static Status end_body(State& state) { return state.end_body(); }
  /// For a body that has not come to its end, of the last State to restore from those Checkpoints.
  /// The program may commit by itself after this.
  static void leave_body(State& state) {
    if (State* const last = state.store_.state) last->is_in_body_ = false;
  }
};

}  // namespace relay::state
