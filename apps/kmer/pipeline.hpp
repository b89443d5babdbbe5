// One attempt at the whole command, from the reads to the published output.
#pragma once

#include "settings.hpp"
#include "summary.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. It keeps nothing from earlier attempts. The summary is complete only at the lead.
Summary run_pipeline(Team& team, const Settings& settings);

}  // namespace kmer
