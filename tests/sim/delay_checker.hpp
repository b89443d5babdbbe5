// Holds how long one generation's processes waited against P4, P5 and the rule on paused nodes.
#pragma once

#include "troubles.hpp"

namespace relay::sim {

void check_delays(Stage& stage, const Cohort& cohort, const Troubles& troubles);

}  // namespace relay::sim
