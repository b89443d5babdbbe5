// This machine's NUMA domains, from hwloc if the build found it.
#pragma once

#include <span>
#include <vector>

#include "os/core_placement.hpp"

namespace relay::tool {

/// In the same order. Without hwloc, all are in one domain.
std::vector<os::Core> locate_cores(std::span<const int> numbers);

}  // namespace relay::tool
