// Unitigs and their edges as text: FASTA with bcalm's headers, or GFA 1.
#pragma once

#include <string>

#include "graph/numbering.hpp"
#include "settings.hpp"

namespace kmer {

std::string format_graph(Team& team, const Batch& graph, GraphFormat format);

}  // namespace kmer
