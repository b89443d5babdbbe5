// Holds the line of generations against what docs/guarantees.md says of regrouping.
#pragma once

#include <list>

#include "cohort.hpp"

namespace relay::sim {

void check_regroups(Stage& stage, const std::list<Cohort>& cohorts);

}  // namespace relay::sim
