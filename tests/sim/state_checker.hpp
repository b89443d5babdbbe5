// No choice of Relay's loses the state. Each epoch that is done stands for a commit, whose copies
// are spread over all the members, and outlive the loss of any `spare_nodes` of their nodes.
#pragma once

#include "population.hpp"

namespace relay::sim {

void check_state(Population& population);

}  // namespace relay::sim
