// Relay parts no hosts by its own choice, and takes along none that it could keep.
#pragma once

#include "population.hpp"

namespace relay::sim {

void check_bridges(Population& population, const Cohort& cohort);

/// Whether in that time two others of the cohort had a dead path that only that agent could bridge,
/// or had lately had one.
bool may_be_needed_as_a_bridge(const Stage& stage, const Cohort& cohort, const AgentBody& agent,
                               const Interval& time);

}  // namespace relay::sim
