// The time that a process has spent in turns of its loop in which nothing moved, naps included.
#pragma once

#include "os/clock.hpp"

namespace relay::insight {

struct Idleness {
  /// A push was refused.
  Duration blocked{};
  Duration waiting{};
};

}  // namespace relay::insight
