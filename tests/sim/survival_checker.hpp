// Relay's own choices never end a job: whatever is drained, joined or evicted, it finishes if the
// machines that have not failed are a quorum, and one of them stays.
#pragma once

#include "population.hpp"

namespace relay::sim {

void check_survival(Population& population);

}  // namespace relay::sim
