// All the files of one attempt. They are opened before the work, so that a bad path fails early,
// and none is published until all are safely on the disk.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "count/spectrum.hpp"
#include "output/joint_output.hpp"
#include "output/standard_output.hpp"
#include "settings.hpp"

namespace kmer {

class Outputs {
 public:
  /// Collective. `printing` lasts through all attempts.
  Outputs(Team& team, const Settings& settings, Printing& printing);

  /// The dump or the unitigs. Null if there is none.
  JointOutput* result() const { return result_.get(); }
  /// For a result that is laid out by its writer. Only the lead has it, and not with --parts.
  OutputFile* result_file() const { return result_file_.get(); }

  /// Collective, once the result is finished. Only the lead's spectrum counts, and only the lead
  /// gets the names of the files.
  std::vector<std::string> publish(const Spectrum& spectrum);

 private:
  std::shared_ptr<OutputFile> open_at_lead(const std::string& path) const;
  void write_whole(OutputFile& file, const std::string& path, std::string_view text);

  Team& team_;
  const Settings& settings_;
  std::optional<StandardOutput> standard_output_;
  std::shared_ptr<OutputFile> result_file_;
  std::unique_ptr<JointOutput> result_;
  std::shared_ptr<OutputFile> histogram_;
  std::shared_ptr<OutputFile> plot_;
};

}  // namespace kmer
