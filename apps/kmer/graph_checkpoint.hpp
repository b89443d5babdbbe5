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

/// What a graph is built from. Checkpoints on disk have a hash of it, which must not change.
struct Recipe {
  /// Fingerprints of all the reads, and of only their files' ends.
  std::uint64_t content = 0;
  std::uint64_t ends = 0;
  int k = 0;
  std::uint64_t min_count = 0;
};

/// It lasts through all attempts. Its calls are collective, and throw JobFailed.
class GraphCheckpoint {
 public:
  /// `directory` may be empty.
  explicit GraphCheckpoint(const std::string& directory)
      : checkpoints_({.directory = directory, .may_start_afresh = true}) {}

  /// Throws if the saved graph has another recipe. Nothing also if it can't be trusted.
  std::optional<BuiltGraph> load(Team& team, const Recipe& recipe, bool is_of_cram);
  void save(Team& team, const Recipe& recipe, const BuiltGraph& graph);

 private:
  relay::Checkpoints checkpoints_;
};

}  // namespace kmer
