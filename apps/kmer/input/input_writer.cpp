#include "input/input_writer.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>
#include <string_view>

namespace kmer {
namespace {

namespace fs = std::filesystem;

/// A process goes by its folder in /proc.
constexpr const char* self = "/proc/self";

bool is_set(const char* variable) {
  return std::getenv(variable) != nullptr;
}

/// False also if the folder can't be read.
bool has_entry(const fs::path& folder, const auto& is_wanted) {
  std::error_code error;
  for (fs::directory_iterator entry{folder, error}; entry != fs::directory_iterator{};
       entry.increment(error)) {
    if (is_wanted(entry->path())) return true;
  }
  return false;
}

/// Unlike stat(), this does not wait for the file system of another process's file.
fs::path target_of(const fs::path& descriptor) {
  std::error_code is_out_of_sight;
  return fs::read_symlink(descriptor, is_out_of_sight);
}

bool writes_to(const fs::path& descriptor, const fs::path& stream) {
  if (target_of(descriptor) != stream) return false;
  struct stat status {};
  return ::lstat(descriptor.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

bool holds_writing_end(const fs::path& process, const fs::path& stream) {
  return has_entry(process / "fd", [&](const fs::path& each) { return writes_to(each, stream); });
}

/// What launchers had told it as its program began. A launcher's daemon lacks the innermost.
std::set<std::string> ranks_of(const fs::path& process) {
  constexpr std::array<std::string_view, 9> variables{"SLURM_PROCID=",
                                                      "PMI_RANK=",
                                                      "PMI_ID=",
                                                      "PMIX_RANK=",
                                                      "FLUX_TASK_RANK=",
                                                      "PALS_RANKID=",
                                                      "JSM_NAMESPACE_RANK=",
                                                      "MV2_COMM_WORLD_RANK=",
                                                      "ALPS_APP_PE="};
  // That of an mpiexec which is itself a rank has the outer one's.
  if (target_of(process / "exe").filename() == "hydra_pmi_proxy") return {};
  std::set<std::string> ranks;
  std::ifstream environment{process / "environ"};
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (std::ranges::any_of(variables, [&](auto name) { return entry.starts_with(name); }))
      ranks.insert(entry);
  }
  return ranks;
}

fs::path parent_of(const fs::path& process) {
  std::ifstream status{process / "status"};
  constexpr std::string_view label = "PPid:\t";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return "/proc/" + line.substr(label.size());
  }
  return "/proc/0";
}

bool is_fed_by_a_wrapper() {
  const fs::path stream = target_of(fs::path{self} / "fd/0");
  if (stream.empty()) return false;
  const std::set<std::string> ranks = ranks_of(self);
  const auto is_of_this_rank = [&](const fs::path& process) {
    return !ranks.empty() && ranks_of(process) == ranks;
  };
  const bool is_socket = stream.native().starts_with("socket:");
  if (!is_socket && holds_writing_end(self, stream)) return false;
  // A named pipe is the user's.
  if (stream.is_absolute()) return true;
  bool is_redirected = false;
  fs::path above = parent_of(self);
  for (; is_of_this_rank(above); above = parent_of(above))
    is_redirected |= target_of(above / "fd/0") != stream;
  // A wrapper may hand on the launcher's own stream by way of another descriptor.
  if (!is_socket && holds_writing_end(above, stream)) return false;
  if (is_redirected) return true;
  // The wrapper may have given its place to this program, as by `exec relay-kmer < <(producer)`.
  return !is_socket && has_entry("/proc", [&](const fs::path& process) {
    return writes_to(process / "fd/1", stream) ||
           (is_of_this_rank(process) && holds_writing_end(process, stream));
  });
}

}  // namespace

bool is_standard_input_sure_to_end(const FileVersion& of_reader) {
  if (is_set("RELAY_NODE_RANK") || is_fed_by_a_wrapper()) return true;
  const bool is_pmi_of_srun = is_set("PMI_JOBID") && !is_set("MPI_LOCALRANKID");
  if ((is_set("PMI_FD") || is_set("PMI_PORT")) && !is_pmi_of_srun) return false;
  // If srun gives its stream to this task and not to the first, the user has chosen so by --input.
  const auto nothing = FileVersion::at("/dev/null");
  return is_set("OMPI_COMM_WORLD_RANK") ||
         (is_set("SLURM_STEP_ID") && nothing && nothing->is_same_file(of_reader));
}

}  // namespace kmer
