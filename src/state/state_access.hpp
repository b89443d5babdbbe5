// The private members of State that Python's own loop of phases uses.
#pragma once

#include "relay/state/state.hpp"

namespace relay::state {

struct StateAccess {
  static void begin_body(State& state) { state.begin_body(); }
  static Status end_body(State& state, std::uint64_t phase) { return state.end_body(phase); }
};

}  // namespace relay::state
