// A manifest has the program's values and the map of owners, which grows with every loss. If each
// process sent its own, rank 0 would get gigabytes in a large job. See
// journal/270-a-restore-of-16000-processes.md.
#pragma once

#include <span>

#include "state/census.hpp"
#include "state/exchange.hpp"

namespace relay::state {

/// Cuts down to its serial each manifest that the rank before this one has too. So the lowest rank
/// that has one still tells it in full. It takes an epoch.
void leave_out_known_manifests(Exchange& exchange, std::span<Inventory> own);

}  // namespace relay::state
