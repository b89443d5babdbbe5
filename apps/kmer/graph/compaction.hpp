// Joins segments into unitigs, across processes.
#pragma once

#include "graph/segments.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. Joins two ends wherever they are alone on opposite sides of a junction.
///
/// A unitig is spelled the same however it was pieced together: a path on whichever strand sorts
/// first, and a cycle from its lowest canonical k-mer on.
Segments compact(Team& team, Segments segments);

}  // namespace kmer
