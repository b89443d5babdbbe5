#include "bootstrap/launch.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <fstream>
#include <string_view>
#include <utility>
#include <vector>

#include "bootstrap/pmi_port.hpp"
#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/process_status.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

bool is_set(const char* variable) {
  return os::text_from_environment(variable).has_value();
}

int own_parent() {
  return os::parent_of(os::own_id_in_proc());
}

std::string values_of(std::initializer_list<const char*> variables) {
  std::string values;
  for (const char* const variable : variables) {
    if (const auto value = os::text_from_environment(variable)) values += *value + ' ';
  }
  return values;
}

/// A job that is queued again keeps its id, and ids start again with the controller's state.
Step slurm_step() {
  if (!is_set("SLURM_JOB_ID") || !is_set("SLURM_STEP_ID")) return {};
  return {values_of({"SLURM_CLUSTER_NAME", "SLURM_JOB_ID", "SLURM_STEP_ID"}),
          values_of({"SLURM_RESTART_COUNT", "SLURM_SRUN_COMM_PORT"})};
}

/// The namespace is made of a process id. Before version 5 there is also a random key, and since
/// then only the port of each host's daemon.
Step open_mpi_step() {
  return {values_of({"PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"}),
          values_of({"PMIX_SERVER_URI41"})};
}

/// MPICH puts no name in the environment. Its proxy on each host is an ancestor of the processes,
/// and has the address of mpiexec on its command line. The next mpiexec may have the same.
Step mpich_step() {
  for (int process = own_parent(); process > 0; process = os::parent_of(process)) {
    std::ifstream arguments{concat("/proc/", process, "/cmdline")};
    std::string word;
    if (!std::getline(arguments, word, '\0') || !word.ends_with("hydra_pmi_proxy")) continue;
    while (std::getline(arguments, word, '\0')) {
      if (word == "--control-port" && std::getline(arguments, word, '\0'))
        return {word, os::birth_of(process)};
    }
    break;
  }
  return {.name = values_of({"I_MPI_HYDRA_UUID"})};
}

/// Each instance of Flux counts its ids from its own start.
Step flux_step() {
  if (!is_set("FLUX_JOB_ID")) return {};
  return {values_of({"SLURM_JOB_ID", "FLUX_JOB_ID_PATH", "FLUX_JOB_ID"}), values_of({"FLUX_URI"})};
}

Step jsrun_step() {
  if (!is_set("LSB_JOBID") || !is_set("PMIX_NAMESPACE")) return {};
  return {.name = values_of({"LSB_JOBID", "LSB_JOBINDEX", "PMIX_NAMESPACE"})};
}

Step pals_step() {
  return {.name = values_of({"PALS_APID"})};
}

Step nameless_step() {
  return {};
}

struct Launcher {
  /// As RELAY_LAUNCHER has it.
  const char* name;
  /// A variable that it sets only for the processes of a job.
  const char* sign;
  const char* rank;
  const char* size;
  const char* rank_on_host;
  Step (*step)();
  /// The others set its variables too, so it counts only in their absence.
  bool is_generic = false;
};

/// Of those that agree, the first with a size and a name counts. jsrun and Flux also set the
/// variables of an MPI, and Slurm on a Cray those of PALS.
constexpr std::array<Launcher, 10> launchers{{
    {"jsrun", "JSM_NAMESPACE_RANK", "JSM_NAMESPACE_RANK", "JSM_NAMESPACE_SIZE",
     "JSM_NAMESPACE_LOCAL_RANK", jsrun_step},
    {"flux", "FLUX_TASK_RANK", "FLUX_TASK_RANK", "FLUX_JOB_SIZE", "FLUX_TASK_LOCAL_ID", flux_step},
    {"openmpi", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE",
     "OMPI_COMM_WORLD_LOCAL_RANK", open_mpi_step},
    {"mpich", "MPI_LOCALNRANKS", "PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", mpich_step},
    {"slurm", "SLURM_STEP_NUM_TASKS", "SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID",
     slurm_step},
    {"pals", "PALS_RANKID", "PALS_RANKID", "PMI_SIZE", "PALS_LOCAL_RANKID", pals_step},
    {"mvapich", "MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE",
     "MV2_COMM_WORLD_LOCAL_RANK", nameless_step, true},
    {"pmi", "PMI_RANK", "PMI_RANK", "PMI_SIZE", "PMI_LOCAL_RANK", nameless_step, true},
    {"pmix", "PMIX_RANK", "PMIX_RANK", "PMI_SIZE", "PMI_LOCAL_RANK", nameless_step, true},
    {"alps", "ALPS_APP_PE", "ALPS_APP_PE", "PMI_SIZE", "PMI_LOCAL_RANK", nameless_step, true},
}};

using Launchers = std::vector<const Launcher*>;

/// True also of one that is not set here.
bool began_with(int process, const char* variable) {
  const auto value = os::text_from_environment(variable);
  return !value || os::first_value_in(process, variable) == value;
}

/// The step that this slurmstepd serves, by a title such as "slurmstepd: [12.0]". It is a number,
/// or else "batch", "interactive" or "extern". Empty for any other process.
std::string step_served_by(int process) {
  const std::string title = os::title_of(process);
  const std::size_t dot = title.find('.');
  if (!title.starts_with("slurmstepd: [") || dot == std::string::npos) return {};
  return title.substr(dot + 1, title.find_first_of("+ ]", dot) - dot - 1);
}

/// Whether that process is one whose children are a launcher's ranks.
bool starts_ranks(int process) {
  constexpr std::array programs{"mpirun",  "mpiexec", "orterun",         "orted",
                                "prterun", "prted",   "hydra_pmi_proxy", "flux-shell"};
  const std::string program = std::filesystem::path{os::title_of(process)}.stem();
  return std::ranges::count(programs, program) > 0 ||
         step_served_by(process).find_first_of("0123456789") == 0;
}

/// The batch script or task of srun that this process is, or runs under with no launcher in
/// between.
std::optional<int> child_of_slurm() {
  if (!is_set("SLURM_JOB_ID")) return std::nullopt;
  for (int process = os::own_id_in_proc(); process > 0 && !starts_ranks(process);) {
    const int child = std::exchange(process, os::parent_of(process));
    const std::string step = step_served_by(process);
    if (step == "batch" || (!step.empty() && starts_ranks(process))) return child;
  }
  return std::nullopt;
}

/// sbatch passes on the variables of its caller, which may be a rank, and so does the script's
/// srun.
Launchers without_those_of_a_submitter() {
  std::optional<int> child = child_of_slurm();
  const bool is_task = child && starts_ranks(os::parent_of(*child));
  if (is_task && !(is_in_a_batch_job() && is_set("SLURM_STEP_NUM_TASKS"))) child.reset();
  Launchers rest;
  for (const Launcher& launcher : launchers) {
    if (!child || (is_task && launcher.step == slurm_step) || !began_with(*child, launcher.sign) ||
        !began_with(*child, launcher.rank))
      rest.push_back(&launcher);
  }
  return rest;
}

/// The process that Slurm has started for this step. SLURM_TASK_PID may be a batch script's, which
/// mpiexec passes on, so it counts only for a daemon that has left its parents.
std::optional<int> slurms_task() {
  if (!is_set("SLURM_STEP_ID")) return std::nullopt;
  std::optional<int> task;
  for (int process = own_parent(); process > 0; process = os::parent_of(process)) {
    // mpiexec may have put the step of the batch script's submitter over its own.
    if (starts_ranks(process) && !step_served_by(os::parent_of(process)).empty()) return process;
    if (began_with(process, "SLURM_STEP_ID") && began_with(process, "SLURM_JOB_ID")) task = process;
  }
  if (!task) task = os::count_from_environment("SLURM_TASK_PID");
  return task && began_with(*task, "SLURM_STEP_ID") ? task : std::nullopt;
}

/// The others start their own daemons with srun, or are started from its shell. That step is not
/// the job's if its task is seen to have begun without their variables.
Launchers without_an_outer_step(const Launchers& present) {
  const auto task = slurms_task();
  if (!task) return present;
  Launchers inner = present;
  std::erase_if(inner, [&](const Launcher* each) {
    if (each->step == slurm_step && starts_ranks(*task)) return true;
    return began_with(*task, each->sign) && began_with(*task, each->rank) &&
           began_with(*task, each->rank_on_host);
  });
  return inner.empty() ? present : inner;
}

void refuse_disagreement(const Launcher& one, const Launcher& other) {
  for (const auto part : {&Launcher::rank, &Launcher::size}) {
    const auto ones = os::count_from_environment(one.*part);
    const auto others = os::count_from_environment(other.*part);
    if (!ones || !others || ones == others) continue;
    throw MisuseError(concat("two launchers disagree on this process on ", os::host_name(), ": ",
                             one.*part, " is ", *ones, ", but ", other.*part, " is ", *others,
                             ". Set RELAY_LAUNCHER to the one that starts the job, ", one.name,
                             " or ", other.name, ", or to none for a job of one"));
  }
}

/// `srun -n 3 --pty bash` gives only task 0 a terminal, so what is typed there runs once, and not
/// in each task. A shell with a prompt puts each command in a process group of its own.
bool was_typed_at_slurms_prompt() {
  if (!is_set("SLURM_PTY_PORT") || os::text_from_environment("SLURM_PROCID") != "0") return false;
  const auto task = os::count_from_environment("SLURM_TASK_PID");
  const pid_t tasks_group = task ? ::getpgid(*task) : -1;
  return tasks_group > 0 && tasks_group != ::getpgrp();
}

/// MPI_Init() without a launcher gives its own process the variables of a rank 0, but no size.
bool was_set_by_a_lone_mpi(const Launcher& launcher) {
  return launcher.is_generic && os::text_from_environment(launcher.rank) == "0" &&
         !is_set(launcher.size) && !began_with(os::own_id_in_proc(), launcher.rank);
}

const Launcher* detect_launcher() {
  const Launchers candidates = without_those_of_a_submitter();
  Launchers present;
  for (const Launcher* const launcher : candidates) {
    if (launcher->step == slurm_step && was_typed_at_slurms_prompt()) continue;
    if (was_set_by_a_lone_mpi(*launcher)) continue;
    if (is_set(launcher->sign) && (!launcher->is_generic || present.empty()))
      present.push_back(launcher);
  }
  if (present.empty()) {
    // A container may have been given the rank alone. A batch script has rank 0 and no step.
    const auto ranked = std::ranges::find_if(candidates, [](const Launcher* each) {
      return os::text_from_environment(each->rank).value_or("0") != "0";
    });
    return ranked == candidates.end() ? nullptr : *ranked;
  }
  if (present.size() > 1) present = without_an_outer_step(present);
  for (const Launcher* const one : present) {
    for (const Launcher* const other : present) refuse_disagreement(*one, *other);
  }
  // One that gives no rank can't be said to agree.
  const auto is_mute = [](const Launcher* each) { return !is_set(each->rank); };
  if (const auto mute = std::ranges::find_if(present, is_mute); mute != present.end()) return *mute;
  const auto complete = std::ranges::find_if(present, [](const Launcher* each) {
    return is_set(each->size) && !each->step().name.empty();
  });
  return complete == present.end() ? present.front() : *complete;
}

const Launcher* find_launcher() {
  const auto chosen = os::text_from_environment("RELAY_LAUNCHER");
  if (chosen == "none") return nullptr;
  if (!chosen) return detect_launcher();
  std::string names;
  for (const Launcher& launcher : launchers) {
    if (chosen == launcher.name) return &launcher;
    names += concat(launcher.name, ", ");
  }
  throw MisuseError(concat("RELAY_LAUNCHER is \"", *chosen, "\", but must be ", names, "or none"));
}

/// What shows that a launcher which Relay can't work with has started several processes.
std::optional<std::string> sign_of_an_unknown_launcher() {
  constexpr std::array<std::pair<const char*, const char*>, 3> ranks_and_sizes{
      {{"RANK", "WORLD_SIZE"}, {"HOROVOD_RANK", "HOROVOD_SIZE"}, {"MP_CHILD", "MP_PROCS"}}};
  if (is_set("RELAY_LAUNCHER")) return std::nullopt;
  for (const auto& [rank, size] : ranks_and_sizes) {
    if (is_set(rank) && os::text_from_environment(size).value_or("1") != "1")
      return concat(rank, " and ", size);
  }
  const bool is_mpich = is_set("MPI_LOCALNRANKS") && is_set("PMI_PORT");
  if (is_set("PMI_ID") && !is_set("PMI_SIZE") && !is_mpich) return "PMI_ID";
  return std::nullopt;
}

void refuse_an_unknown_launcher(const char* advice) {
  const auto sign = sign_of_an_unknown_launcher();
  if (!sign) return;
  throw MisuseError(concat("a launcher that Relay does not know has set ", *sign, " on ",
                           os::host_name(), ", and each of its processes would run a job of its ",
                           "own. ", advice));
}

/// It is cut short at a word that would need quotes, or make it too long for a message.
std::string own_command_for_a_shell() {
  constexpr std::size_t most_bytes = 120;
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 ||
           std::string_view{"%+,-./:=@_"}.find(letter) != std::string_view::npos;
  };
  std::ifstream words{"/proc/self/cmdline"};
  std::string command;
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.empty() || !std::ranges::all_of(word, is_plain) ||
        command.size() + word.size() > most_bytes)
      return command.empty() ? "PROGRAM" : command + " ...";
    command += command.empty() ? word : ' ' + word;
  }
  return command.empty() ? "PROGRAM" : command;
}

struct Place {
  std::optional<int> rank;
  std::optional<int> size;
};

Place place_given_by(const Launcher& launcher) {
  Place place{os::count_from_environment(launcher.rank), os::count_from_environment(launcher.size)};
  if (const auto port = os::text_from_environment("PMI_PORT"); port && !place.size) {
    if (const auto id = os::count_from_environment("PMI_ID"))
      place = {id, ask_pmi_for_size(*port, *id)};
  }
  return place;
}

Step step_of(const Launcher& launcher) {
  Step step = launcher.step();
  if (!step.name.empty()) step.name = concat(launcher.name, ' ', step.name);
  return step;
}

}  // namespace

bool is_in_a_batch_job() {
  return is_set("SLURM_JOB_ID") && os::text_from_environment("ENVIRONMENT") == "BATCH";
}

Step Step::from_environment() {
  const Launcher* const launcher = find_launcher();
  return launcher == nullptr ? Step{} : step_of(*launcher);
}

void require_a_wish_to_run_alone() {
  if (os::text_from_environment("RELAY_LAUNCHER") == "none") return;
  const std::string command = own_command_for_a_shell();
  throw MisuseError(concat(
      "this process on ", os::host_name(), " sees no launcher. Start it with `relay run -n 4 ",
      command, "`, srun or mpirun. If it has one, have the container or wrapper pass on the ",
      "launcher's variables. For a job of one, type `RELAY_LAUNCHER=none ", command, '`'));
}

void refuse_to_be_one_of_many(const char* advice) {
  refuse_an_unknown_launcher(advice);
  const Launcher* const launcher = find_launcher();
  if (launcher == nullptr) return;
  const auto [rank, size] = place_given_by(*launcher);
  if (size.value_or(1) <= 1 && rank.value_or(0) == 0) return;
  throw MisuseError(concat("this is rank ", rank.value_or(0), " of several that ", launcher->name,
                           " has started, here on ", os::host_name(),
                           ", and each would run a job of its own. ", advice));
}

std::optional<Launch> Launch::from_environment() {
  const Launcher* const launcher = find_launcher();
  if (launcher == nullptr || os::count_from_environment(launcher->size) == 1) {
    refuse_an_unknown_launcher(
        "For one job, set PMI_RANK, PMI_SIZE and RELAY_JOB_NAME. For a job of one, set "
        "RELAY_LAUNCHER=none");
  }
  if (launcher == nullptr) return std::nullopt;
  const auto [rank, size] = place_given_by(*launcher);
  if (!rank || !size || *rank >= *size) {
    throw MisuseError(concat("the launcher seems to be ", launcher->name, ", but ", launcher->rank,
                             " and ", launcher->size, " are not a rank and a size. Set them, or ",
                             "set RELAY_LAUNCHER=none for a job of one"));
  }
  Step step = step_of(*launcher);
  if (const auto name = os::text_from_environment("RELAY_JOB_NAME")) step.name += '\n' + *name;
  if (step.name.empty() && *size > 1) {
    throw MisuseError(concat("the launcher seems to be ", launcher->name, ", but nothing tells ",
                             "this job from another. Give each run its own RELAY_JOB_NAME"));
  }
  const bool is_first = *rank == 0 || os::text_from_environment(launcher->rank_on_host) == "0";
  return Launch{*rank, *size, std::move(step), is_first};
}

}  // namespace relay::bootstrap
