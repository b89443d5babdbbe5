// Holds what one generation's processes were told against P4, P5, P6 and their exceptions.
#pragma once

#include "cohort.hpp"

namespace relay::sim {

void check_outcomes(Stage& stage, const Cohort& cohort, bool was_link_reset);

}  // namespace relay::sim
