// Holds what one generation's processes were told against P4, P5, P6 and the rule on accuracy.
#pragma once

#include <list>

#include "troubles.hpp"

namespace relay::sim {

/// `cohorts` are all of the run's.
void check_outcomes(Stage& stage, const Cohort& cohort, const Troubles& troubles,
                    const std::list<Cohort>& cohorts);

}  // namespace relay::sim
