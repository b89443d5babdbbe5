// Scenarios written by hand, each for a race that random ones meet once in 100,000 runs or less.
// The hosts and the faults are fixed, and the seed varies only the delays.
#pragma once

#include <map>
#include <string>

#include "scenario.hpp"

namespace relay::sim {

using Story = Scenario (*)(std::uint64_t seed);

/// By name.
std::map<std::string, Story> stories();
/// Those of them that each pin the cause of one seed.
std::map<std::string, Story> traced_stories();
/// Those about dead paths and their thirds.
std::map<std::string, Story> detour_stories();
/// Those that break a rule, for tests/known_bugs.
std::map<std::string, Story> open_bug_stories();

}  // namespace relay::sim
