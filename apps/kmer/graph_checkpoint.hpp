// Keeps the graph once it is built, so that neither a loss nor a new job counts the reads again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "count/spectrum.hpp"
#include "graph/segments.hpp"
#include "relay/state/checkpoints.hpp"
#include "team/team.hpp"

namespace kmer {

/// All that the rest of a run needs from the reads.
struct BuiltGraph {
  Segments unitigs;
  /// These two only at the lead.
  Spectrum spectrum;
  std::string summary;
};

/// It lasts through all attempts. Its calls are collective, and throw JobFailed.
class GraphCheckpoint {
 public:
  /// `directory` may be empty.
  explicit GraphCheckpoint(const std::string& directory)
      : checkpoints_({.directory = directory, .may_start_afresh = true}) {}

  /// `recipe` stands for the reads and the options. Throws if the saved graph has another.
  std::optional<BuiltGraph> load(Team& team, std::uint64_t recipe, int k);
  void save(Team& team, std::uint64_t recipe, const BuiltGraph& graph);

 private:
  relay::Checkpoints checkpoints_;
};

}  // namespace kmer
