#include "bootstrap/job_identity.hpp"

#include <algorithm>
#include <filesystem>

#include "link/secret.hpp"
#include "os/environment.hpp"

namespace relay::bootstrap {
namespace {

std::string fingerprint_of(const std::vector<std::string>& words) {
  std::string text;
  for (const std::string& word : words) text += word + '\0';
  return Secret{text}.fingerprint();
}

}  // namespace

JobIdentity JobIdentity::of(const std::vector<std::string>& program_and_arguments) {
  if (const auto name = os::text_from_environment("RELAY_JOB_NAME")) {
    return {.name = fingerprint_of({*name})};
  }
  // Not Slurm's step, since a launcher that is started again is in a new one.
  std::vector<std::string> id;
  for (const char* const variable : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "LSB_JOBINDEX"}) {
    id.push_back(os::text_from_environment(variable).value_or(""));
  }
  const bool has_no_id = std::ranges::all_of(id, &std::string::empty);
  std::error_code ignored;
  const std::string folder = std::filesystem::current_path(ignored);
  // Only a shell keeps PWD up to date.
  const std::string entered = os::text_from_environment("PWD").value_or(folder);
  const bool is_stale = !std::filesystem::equivalent(entered, folder, ignored);
  return {.schedulers_id = has_no_id ? "" : fingerprint_of(id),
          .command = fingerprint_of(program_and_arguments),
          .folder_as_entered = fingerprint_of({is_stale ? folder : entered}),
          .folder_without_links = fingerprint_of({folder})};
}

std::optional<std::string> JobIdentity::difference_from(const JobIdentity& other) const {
  if (name != other.name) return "another RELAY_JOB_NAME";
  if (schedulers_id != other.schedulers_id) return "another SLURM_JOB_ID, PBS_JOBID or LSB_JOBID";
  if (command != other.command) return "another program or other arguments";
  const auto is_own_folder = [&](const std::string& folder) {
    return folder == folder_as_entered || folder == folder_without_links;
  };
  if (!is_own_folder(other.folder_as_entered) && !is_own_folder(other.folder_without_links)) {
    return "another working folder";
  }
  return std::nullopt;
}

}  // namespace relay::bootstrap
