// All the files of one attempt. They are opened before the work, so that a bad path fails early,
// and none is published until all are safely on the disk.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "count/spectrum.hpp"
#include "output/joint_output.hpp"
#include "output/staged_file.hpp"
#include "settings.hpp"

namespace kmer {

class Outputs {
 public:
  Outputs(Team& team, const Settings& settings);

  /// The dump or the unitigs. Null if there is none.
  JointOutput* result() const { return result_.get(); }

  /// Collective, once the result is finished. Only the lead's spectrum counts, and only the lead
  /// gets the names of the files.
  std::vector<std::string> publish(const Spectrum& spectrum);

 private:
  Team& team_;
  const Settings& settings_;
  std::unique_ptr<JointOutput> result_;
  std::optional<StagedFile> histogram_;
  std::optional<StagedFile> plot_;
};

}  // namespace kmer
