// Chooses which ends of the dead links to name, when both ends of each are present.
//
// That is so for a single dead link, but also for a split that has healed or is open one way. Its
// complaints all run between two sides, and naming the smaller costs the larger nothing. So the
// choice never takes a quorum from those that could reach each other all along.
#pragma once

#include <vector>

#include "membership/view.hpp"

namespace relay {

/// Whole nodes, with an end of every complaint among them, and with few that are not lost already.
RankSet blame_for(const std::vector<Complaint>& complaints, const RankSet& lost,
                  const Shape& shape);

}  // namespace relay
