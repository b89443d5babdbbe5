// One attempt at the whole command, from the reads to the published output.
#pragma once

#include <tuple>
#include <vector>

#include "count/filing.hpp"
#include "graph_checkpoint.hpp"
#include "output/standard_output.hpp"
#include "settings.hpp"
#include "summary.hpp"
#include "team/team.hpp"

namespace kmer {

/// What one attempt leaves for the next.
struct Carryover {
  relay::Checkpoints checkpoints;
  /// This job has built the graph, or has checked it against the reads.
  bool is_graph_checked = false;
  KnownInputs inputs;
  /// One of them is used, as k decides.
  std::tuple<Filing<Narrow>, Filing<Wide>, Filing<Huge>> filings;
  Printing printing = Printing::not_begun;
};

/// Collective. Of earlier attempts it uses only the checkpoint. The summary is complete only at the
/// lead.
Summary run_pipeline(Team& team, const Settings& settings, Carryover& kept);

}  // namespace kmer
