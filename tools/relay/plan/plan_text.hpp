// A plan for people: the sections that `relay plan` prints.
#pragma once

#include <vector>

#include "plan/estimate.hpp"
#include "plan/plan.hpp"

namespace relay::tool {

void print_grid(const Shape& shape, const Plan& plan);
/// `stops` has the sender, and then where the item is after each hop.
void print_route(const Shape& shape, Fabric fabric, const std::vector<Rank>& stops);
void print_memory(const Plan& plan);
void print_process_memory(const Shape& shape, const Plan& plan);
void print_estimate(double items_per_process, const Hardware& hardware, const Estimate& estimate);

}  // namespace relay::tool
