#include "bootstrap/launch.hpp"

#include <unistd.h>

#include <array>
#include <fstream>
#include <vector>

#include "os/environment.hpp"
#include "os/process_status.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

std::string values_of(std::initializer_list<const char*> variables) {
  std::string values;
  for (const char* const variable : variables) {
    if (const auto value = os::text_from_environment(variable)) values += *value + ' ';
  }
  return values;
}

std::string slurm_step_name() {
  return values_of({"SLURM_CLUSTER_NAME", "SLURM_JOB_ID", "SLURM_STEP_ID"});
}

/// Before version 5 the namespace has only 16 bits that differ between runs, but the key is random.
std::string open_mpi_job_name() {
  return values_of({"PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"});
}

/// MPICH puts no name in the environment. Its proxy on each host is an ancestor of the processes,
/// and has the address of mpiexec on its command line.
std::string mpich_job_name() {
  for (int process = ::getppid(); process > 0; process = os::parent_of(process)) {
    std::ifstream arguments{concat("/proc/", process, "/cmdline")};
    std::string word;
    if (!std::getline(arguments, word, '\0') || !word.ends_with("hydra_pmi_proxy")) continue;
    while (std::getline(arguments, word, '\0')) {
      if (word == "--control-port" && std::getline(arguments, word, '\0')) return word;
    }
  }
  return "";
}

struct Launcher {
  /// As RELAY_LAUNCHER has it.
  const char* name;
  /// A variable that it alone sets, and only for the processes of a job.
  const char* sign;
  const char* rank;
  const char* size;
  const char* rank_on_host;
  std::string (*job_name)();
  /// The program that starts its processes. Open MPI's has too many names.
  const char* daemon;
  /// A variable that it sets anew for them, if its daemon may have another name.
  const char* mark;
};

/// In doubt the first counts. Slurm is last, because the others start their own daemons with srun.
constexpr std::array<Launcher, 3> launchers{{
    {"openmpi", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE",
     "OMPI_COMM_WORLD_LOCAL_RANK", open_mpi_job_name, nullptr, "PMIX_NAMESPACE"},
    {"mpich", "MPI_LOCALNRANKS", "PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", mpich_job_name,
     "hydra_pmi_proxy", "MPI_LOCALNRANKS"},
    {"slurm", "SLURM_STEP_NUM_TASKS", "SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID",
     slurm_step_name, "slurmstepd", nullptr},
}};

bool has_passed_on(int ancestor, const char* variable) {
  const auto value = os::text_from_environment(variable);
  return !value || os::was_started_with(ancestor, concat(variable, '=', *value));
}

/// Such a script has whatever variables its submitter had.
bool runs_a_batch_script(int daemon) {
  std::string title;
  std::getline(std::ifstream{concat("/proc/", daemon, "/cmdline")}, title, '\0');
  return title.starts_with("slurmstepd: [") && title.find(".batch]") != std::string::npos;
}

/// The variables of an outer launcher are inherited through an inner one. The inner one is the
/// nearest ancestor that is a launcher's daemon, or that is not seen to have had a launcher's mark.
const Launcher* nearest_of(const std::vector<const Launcher*>& present) {
  for (int process = ::getppid(); process > 0; process = os::parent_of(process)) {
    if (runs_a_batch_script(process)) return nullptr;
    const std::string program = os::program_of(process);
    for (const Launcher* const launcher : present) {
      if (launcher->daemon != nullptr && program == launcher->daemon) return launcher;
    }
    for (const Launcher* const launcher : present) {
      if (launcher->mark == nullptr) continue;
      if (!has_passed_on(process, launcher->sign) || !has_passed_on(process, launcher->mark))
        return launcher;
    }
  }
  return present.front();
}

const Launcher* detect_launcher() {
  std::vector<const Launcher*> present;
  for (const Launcher& launcher : launchers) {
    if (os::text_from_environment(launcher.sign)) present.push_back(&launcher);
  }
  if (present.empty()) return nullptr;
  return present.size() == 1 ? present.front() : nearest_of(present);
}

const Launcher* find_launcher() {
  const auto chosen = os::text_from_environment("RELAY_LAUNCHER");
  if (chosen == "none") return nullptr;
  if (!chosen) return detect_launcher();
  for (const Launcher& launcher : launchers) {
    if (chosen == launcher.name) return &launcher;
  }
  throw MisuseError(
      concat("RELAY_LAUNCHER is \"", *chosen, "\", but must be slurm, openmpi, mpich or none"));
}

}  // namespace

std::optional<Launch> Launch::from_environment() {
  const Launcher* const launcher = find_launcher();
  if (launcher == nullptr) return std::nullopt;
  const auto rank = os::count_from_environment(launcher->rank);
  const auto size = os::count_from_environment(launcher->size);
  if (!rank || !size || *rank >= *size) {
    throw MisuseError(concat("the launcher seems to be ", launcher->name, ", but ", launcher->rank,
                             " and ", launcher->size, " are not a rank and a size. Pass them on ",
                             "unchanged, or set RELAY_LAUNCHER=none for a job of one"));
  }
  const auto chosen_name = os::text_from_environment("RELAY_JOB_NAME");
  const std::string name = chosen_name ? *chosen_name : launcher->job_name();
  if (name.empty() && *size > 1) {
    throw MisuseError(concat("the launcher seems to be ", launcher->name, ", but nothing tells ",
                             "this job from another. Give each run its own RELAY_JOB_NAME"));
  }
  const bool is_first = *rank == 0 || os::text_from_environment(launcher->rank_on_host) == "0";
  return Launch{*rank, *size, concat(launcher->name, ' ', name), is_first};
}

}  // namespace relay::bootstrap
