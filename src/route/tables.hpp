// Writes a grid out as the tables of one process, and says beforehand how large they will be.
#pragma once

#include <cstddef>

#include "route/grid.hpp"
#include "route/routes.hpp"

namespace relay {

/// The fewest bytes that hold every tag of this hop, anywhere in the job.
std::size_t tag_bytes(const Grid& grid, int hop);

/// The grid's tags must fit a detail::Tag.
Routes make_routes(const Grid& grid, Rank rank);

/// Whether it has three hops, each node is one group, and each process is a gateway.
bool suits_lanes(const Grid& grid);
/// For such a grid: the same routes, with lanes on the first hop.
Routes make_routes_by_lanes(const Grid& grid, Rank rank);

/// The size of Routes::first_turns.
std::size_t first_turns_bytes(const Grid& grid);
/// The most that one link adds to the tables of a member of this group.
std::size_t table_bytes_per_link(const Grid& grid, int hop, int group);

}  // namespace relay
