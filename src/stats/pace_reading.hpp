// A process's pace, from two of its readings.
#pragma once

#include "roster/pace.hpp"
#include "stats/reading.hpp"

namespace relay::insight {

/// Empty unless both are of the roster's generation. They may hold any values.
template <typename AnyRoster>
Pace pace_between(const Reading& before, const Reading& after, const AnyRoster& roster, Rank rank);

}  // namespace relay::insight
