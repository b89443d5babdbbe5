// Whom a process calls when a roll call has gaps. Pure functions.
#pragma once

#include <cstdint>
#include <vector>

#include "membership/gossip.hpp"

namespace relay {

/// Each process looks after the ranks that follow it, up to the next that has answered. Between
/// them they cover everyone, and they join into a ring however many in between are lost or paused.
/// The search widens with each of its `steps`, and passes over the `skipped`.
std::vector<Rank> search_for_the_missing(const RollCall& roll_call, const RankSet& skipped,
                                         int job_size, Rank self, std::int64_t steps);

}  // namespace relay
