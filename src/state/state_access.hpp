// The private members of State that Python's own loop of phases uses.
#pragma once

#include "relay/state/state.hpp"

namespace relay::state {

struct StateAccess {
  static constexpr auto end_committed_body = &State::end_committed_body;
};

}  // namespace relay::state
