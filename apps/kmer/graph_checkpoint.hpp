// Keeps the graph once it is built, so that neither a loss nor a new job counts the reads again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "count/spectrum.hpp"
#include "graph/segments.hpp"
#include "relay/state/checkpoints.hpp"
#include "settings.hpp"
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

/// For the graph, or for the counters of --resume. `directory` may be empty.
relay::CheckpointOptions checkpoint_options(const std::string& directory);

/// Its calls are collective, and throw JobFailed.
class GraphCheckpoint {
 public:
  GraphCheckpoint(relay::Checkpoints& checkpoints, const Settings& settings)
      : checkpoints_(checkpoints), settings_(settings) {}

  /// Throws if the saved graph has another recipe, or may have. Nothing if there is none, or if it
  /// may be wrong even for these reads.
  std::optional<BuiltGraph> load(Team& team, const Recipe& recipe, bool is_of_cram);
  void save(Team& team, const Recipe& recipe, const BuiltGraph& graph);

 private:
  enum class Form { packed, text, doubtful };

  /// Of a graph with that hash of its recipe. Throws as load() does.
  Form form_of(std::uint64_t saved, const Recipe& recipe, bool is_of_cram) const;

  relay::Checkpoints& checkpoints_;
  const Settings& settings_;
};

}  // namespace kmer
