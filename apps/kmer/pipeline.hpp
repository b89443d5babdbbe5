// One attempt at the whole command, from the reads to the published output.
#pragma once

#include "graph_checkpoint.hpp"
#include "settings.hpp"
#include "summary.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. Of earlier attempts it uses only the checkpoint. The summary is complete only at the
/// lead.
Summary run_pipeline(Team& team, const Settings& settings, GraphCheckpoint& checkpoint);

}  // namespace kmer
