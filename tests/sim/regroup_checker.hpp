// Holds what followed one generation against the rule on quorums, and what is said of regrouping.
#pragma once

#include "population.hpp"
#include "troubles.hpp"

namespace relay::sim {

void check_regroups(Population& population, const Cohort& cohort, const Troubles& troubles);

}  // namespace relay::sim
