// Holds what one generation's processes were told against P4, P5, P6 and the contract's edges.
#pragma once

#include "cohort.hpp"

namespace relay::sim {

void check_outcomes(Stage& stage, const Cohort& cohort, bool was_link_reset);

}  // namespace relay::sim
