// The cores to which `relay run` binds its processes. See journal/302-domains-and-interfaces.md.
#pragma once

#include <span>
#include <vector>

#include "bootstrap/rank_layout.hpp"
#include "run/run_options.hpp"

namespace relay::tool {

/// For each of this launcher's processes, and then its spares. Empty for one that is not bound.
std::vector<std::vector<int>> choose_bindings(const RunOptions& options,
                                              const bootstrap::Placement& placement,
                                              std::span<const int> allowed_cores);

}  // namespace relay::tool
