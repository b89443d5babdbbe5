// What tells one job of `relay run` from another that has the same secret and rendezvous.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace relay::bootstrap {

/// The same in all launchers of a job, and in one that is started again. The parts are
/// fingerprints: of a name, or else of the rest.
struct JobIdentity {
  std::string name;
  /// Empty outside a scheduler's job.
  std::string schedulers_id;
  std::string command;
  /// The working folder. Hosts may reach it by different links, so either of these may agree.
  std::string folder_as_entered;
  std::string folder_without_links;

  static auto fields(auto& self) {
    return std::tie(self.name, self.schedulers_id, self.command, self.folder_as_entered,
                    self.folder_without_links);
  }

  /// From RELAY_JOB_NAME if that is set, and otherwise from the scheduler's variables, the working
  /// folder and these.
  static JobIdentity of(const std::vector<std::string>& program_and_arguments);

  bool is_named() const { return !name.empty(); }
  /// Such as "another RELAY_JOB_NAME". Nothing if they are of one job.
  std::optional<std::string> difference_from(const JobIdentity& other) const;
};

}  // namespace relay::bootstrap
