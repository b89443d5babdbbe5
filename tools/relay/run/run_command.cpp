#include "run/run_command.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <memory>

#include "bootstrap/host_selection.hpp"
#include "bootstrap/launch.hpp"
#include "os/encryption_key.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "os/numbers.hpp"
#include "os/url.hpp"
#include "roster/timeouts.hpp"
#include "run/launcher.hpp"
#include "stats/stats_writer.hpp"

namespace relay::tool {
namespace {

using bootstrap::max_processes;

constexpr std::size_t shortest_secret_bytes = 12;
constexpr const char* how_to_make_a_secret =
    "make a good one with `(umask 077; openssl rand -hex 24 > job.secret)`";

constexpr const char* examples = R"(Examples:
  relay run -n 32 PROGRAM ARGS                      a job on this host
  relay run -n 32 --emulate-nodes 8 PROGRAM ARGS    the same, as 8 nodes that talk over TCP
  relay run -n 16 --nodes 256 --node-rank I --rendezvous alpha:7000 --name run7 PROGRAM ARGS
                                                    on each of 256 hosts, in any order

Each process gets RELAY_RANK and RELAY_SIZE, and rank 0 gets standard input. Signals are passed on,
but at the first SIGTERM a program with a Checkpoints hands over to the other hosts, and leaves.
When a process dies the others run on. The exit code is 0 only if every rank joined the job and
finished, or the job regrouped without it, and nothing that the ranks left running had to be killed.
So a PROGRAM that never joins fails. A launcher that has no process left fails, though it may stay a
while for the survivors' quorum.)";

/// The flags that RunOptions does not hold as they are.
struct Flags {
  RunOptions options;
  std::string rendezvous;
  std::string member;
  std::string secret_file;
  /// Off by default: see RunOptions::max_restarts. No journal entry covers it.
  bool restart = false;
  int max_restarts = 10;
};

void add_host_flags(CLI::App& command, Flags& flags) {
  RunOptions& options = flags.options;
  command.add_option("-n,--processes", options.process_count, "Processes on this host")
      ->required()
      ->check(CLI::Range(1, max_processes).description(""));
  command
      .add_option("--emulate-nodes", options.emulated_nodes,
                  "Split them into this many nodes that talk over TCP")
      ->check(CLI::Range(1, max_processes).description(""));
  command.add_flag_function(
      "--pin,!--no-pin", [&options](std::int64_t count) { options.pin = count > 0; },
      "Bind the processes to cores, by NUMA domain (default: if there is one for each core)");
  command.add_flag_callback(
      "--no-progress", [&options] { options.shows_progress = false; },
      "Don't show the phase and the last commit at the foot of a terminal");
  auto* const restart = command.add_flag("--restart", flags.restart,
                                         "Replace a process that dies of a signal or a shortage");
  command
      .add_option("--max-restarts", flags.max_restarts,
                  "For each rank, without progress (default 10)")
      ->needs(restart)
      ->check(CLI::Range(0, max_processes).description(""));
  command.add_option("--spares", options.spare_count, "Extra processes that wait for a regroup")
      ->check(CLI::Range(0, max_processes).description(""));
}

void add_rendezvous_flags(CLI::App& command, Flags& flags) {
  const std::string group = "Across hosts";
  auto* const nodes = command.add_option("--nodes", flags.options.node_count, "Launchers in all")
                          ->check(CLI::Range(1, max_processes).description(""))
                          ->group(group);
  command.add_option("--node-rank", flags.options.node_rank, "This launcher's number, from 0")
      ->needs(nodes)
      ->group(group);
  command.add_option("--rendezvous", flags.rendezvous, "Where node rank 0 listens")
      ->type_name("HOST:PORT")
      ->needs(nodes)
      ->group(group);
  command
      .add_option("--join", flags.member,
                  "Or join the running job, through any of its launchers. A new host takes a new "
                  "--node-rank")
      ->type_name("HOST:PORT")
      ->needs(nodes)
      ->excludes("--rendezvous")
      ->group(group);
  command
      .add_option("--join-port", flags.options.join_port,
                  "This launcher's port for that (any; see `relay status`)")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535).description(""))
      ->needs(nodes)
      ->group(group);
  command.add_option("--secret-file", flags.secret_file, "The job's secret, if not RELAY_SECRET")
      ->type_name("FILE")
      ->group(group);
  command
      .add_option_function<std::string>(
          "--name", [](const std::string& name) { ::setenv("RELAY_JOB_NAME", name.c_str(), 1); },
          "RELAY_JOB_NAME: the same on every host, and new for each job")
      ->type_name("NAME")
      ->group(group);
  command
      .add_option_function<std::string>(
          "--min-nodes",
          [](const std::string& count) { ::setenv("RELAY_MIN_NODES", count.c_str(), 1); },
          "RELAY_MIN_NODES: start without absent or bad hosts, if this many are left")
      ->type_name("N")
      ->group(group);
  const auto add_switch = [&](const char* flag, const char* variable, const char* help) {
    const auto set = [variable] { ::setenv(variable, "1", 1); };
    command.add_flag_callback(flag, set, concat(variable, "=1: ", help))->group(group);
  };
  // Off by default: see Agent::join_the_mesh(), and journal/194-slow-hosts.md.
  add_switch("--drain-slow", "RELAY_DRAIN_SLOW",
             "hand over and leave, if this host sets the job's pace");
  // Off by default: see JobNaming, and fingerprint_of_command().
  add_switch("--rejoin", "RELAY_REJOIN", "return to the job of that name, if it is running");
  add_switch("--commands-differ", "RELAY_COMMANDS_DIFFER",
             "the hosts or ranks run different commands or builds");
}

bool is_a_demand_to_resume(const std::string& text) {
  return text == "any" || os::parse_number<std::uint64_t>(text).value_or(0) > 0;
}

/// As a flag, it takes a value only after an equals sign, and so never takes the program for one.
CLI::Option* add_resume_flag(CLI::App& command) {
  const auto set = [](const std::string& value) {
    if (!is_a_demand_to_resume(value))
      throw MisuseError(concat("--resume takes a number of phases from 1, or any, not ", value));
    ::setenv("RELAY_RESUME", value.c_str(), 1);
  };
  return command.add_flag("--resume{1}")
      ->description(
          "RELAY_RESUME: go on from an earlier job's commits. --resume=N demands N phases, and "
          "--resume=any takes whatever is there, needs named Checkpoints, and lets the same "
          "command "
          "rejoin its job or start it again")
      ->each(set);
}

void add_environment_flags(CLI::App& command) {
  const auto add = [&](const char* flag, const char* type, const char* variable, const char* help) {
    const auto set = [variable](const std::string& value) { ::setenv(variable, value.c_str(), 1); };
    command.add_option_function<std::string>(flag, set, concat(variable, ": ", help))
        ->type_name(type)
        ->group("Environment of the processes");
  };
  add("--timeout", "SECONDS", "RELAY_TIMEOUT_S", "a host that is silent this long is lost (30)");
  add("--short-timeout", "SECONDS", "RELAY_SHORT_TIMEOUT_S",
      "or this long, if the job can recover without it (never)");
  // Off by default: see JobOptions, and journal/bugs/43-pause-limit-expels-healthy.md.
  add("--pause-limit", "SECONDS", "RELAY_PAUSE_LIMIT_S",
      "so is a process paused this long (never)");
  add("--startup-timeout", "SECONDS", "RELAY_STARTUP_TIMEOUT_S",
      "for launchers to meet, and again for processes to join (60, or after --timeout)");
  add("--exit-timeout", "SECONDS", "RELAY_EXIT_TIMEOUT_S",
      "for what they leave running to end, before it is killed and the job fails (60)");
  add("--listen-address", "IP", "RELAY_LISTEN_ADDRESS", "where the processes listen");
  add("--interface", "NAME|SUBNET", "RELAY_INTERFACE", "or on which network, such as ib0");
  add("--port-range", "FIRST-LAST", "RELAY_PORT_RANGE",
      "and on which ports: one each, and one for this launcher");
  // Off by default: see os/encryption_key.hpp, and journal/2120-encryption.md.
  add("--key-file", "FILE", os::key_file_variable,
      "encrypt the network and the commits with this key. A phase that the cores limit may take "
      "twice as long");
  add("--memory", "BYTES", "RELAY_MEMORY_BYTES", "the bound for each conveyor and process (8M)");
  add("--copies", "N", "RELAY_COPIES", "how many nodes a commit outlives (2)");
  // Off by default: see CheckpointOptions::directory, and journal/68-when-a-commit-counts.md.
  add("--checkpoint-dir", "PATH", "RELAY_CHECKPOINT_DIR",
      "a shared folder for commits, which outlives the job");
  add_resume_flag(command)->group("Environment of the processes");
  add("--max-regroups", "N", "RELAY_MAX_REGROUPS", "give up after so many without progress (20)");
  add("--replacement-wait", "SECONDS", "RELAY_REPLACEMENT_WAIT_S",
      "how long a regroup waits for replacements (only for those of --restart)");
  // Off by default: see src/stats/stats_writer.cpp, and journal/56-status-and-statistics.md.
  add("--stats", "PATH", "RELAY_STATS", "a folder for statistics, for `relay report`");
}

std::string read_private_file(const std::string& path) {
  const std::string action = concat("read the secret in ", path);
  const auto file =
      os::Descriptor::checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), action.c_str());
  struct stat status {};
  if (::fstat(file.number(), &status) != 0) os::throw_system_error(action);
  // A terminal keeps nothing for others to read.
  const bool is_kept = S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode);
  if (is_kept && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw MisuseError(concat("the secret in ", path,
                             " is open to other users. Remove the file, and ",
                             how_to_make_a_secret));
  }
  std::string text;
  std::array<char, 4096> part{};
  while (const ssize_t length = ::read(file.number(), part.data(), part.size())) {
    if (length < 0 && errno != EINTR) os::throw_system_error(action);
    text.append(part.data(), std::max<ssize_t>(length, 0));
  }
  return text;
}

std::string read_secret(const Flags& flags) {
  const std::string secret{os::trimmed(flags.secret_file.empty()
                                           ? os::text_from_environment("RELAY_SECRET").value_or("")
                                           : read_private_file(flags.secret_file))};
  if (secret.empty()) {
    throw MisuseError(concat(
        "a job across hosts needs a secret. Give every launcher the same one, in RELAY_SECRET or "
        "--secret-file, and ",
        how_to_make_a_secret));
  }
  if (secret.size() < shortest_secret_bytes) {
    throw MisuseError(concat("the secret is short enough to guess. It needs at least ",
                             shortest_secret_bytes, " characters, so ", how_to_make_a_secret));
  }
  // Processes get it in their environment, which can't hold every byte that a file can.
  std::string text;
  for (const unsigned char byte : secret) text += concat(std::hex, byte >> 4, byte & 0xf);
  return text;
}

void read_timeouts(RunOptions& options) {
  const auto timeout = os::seconds_from_environment("RELAY_TIMEOUT_S");
  if (const auto chosen = os::seconds_from_environment("RELAY_STARTUP_TIMEOUT_S")) {
    options.startup_timeout = *chosen;
  } else if (timeout) {
    options.startup_timeout = std::max<Duration>(*timeout, 20s);
    options.startup_timeout_per_process = 10ms;
  } else {
    options.startup_timeout = 60s;
  }
  options.exit_timeout = os::seconds_from_environment("RELAY_EXIT_TIMEOUT_S").value_or(60s);
  const std::chrono::seconds usual_wait =
      options.max_restarts > 0 ? time_to_start_a_replacement : 0s;
  options.recovery_time =
      timeout.value_or(30s) +
      os::seconds_from_environment("RELAY_REPLACEMENT_WAIT_S").value_or(usual_wait);
}

/// The program, or its wrapper, may change the working directory before Relay reads these.
void make_paths_absolute() {
  for (const char* const variable :
       {"RELAY_CHECKPOINT_DIR", "RELAY_STATS", os::key_file_variable}) {
    if (const auto path = os::text_from_environment(variable))
      ::setenv(variable, std::filesystem::absolute(*path).c_str(), 1);
  }
}

int read_min_nodes(int node_count) {
  const int count = bootstrap::min_nodes_from_environment();
  if (count == 0 || (count > node_count / 2 && count <= node_count)) return count;
  throw MisuseError(concat("--min-nodes or RELAY_MIN_NODES is ", count, ", but must be from ",
                           node_count / 2 + 1, " to ", node_count, ": over half of --nodes"));
}

RunOptions settle(const Flags& flags, bool has_node_rank) {
  RunOptions options = flags.options;
  if (options.emulated_nodes > options.process_count) {
    throw MisuseError(concat("--emulate-nodes ", options.emulated_nodes,
                             " needs at least as many processes, but -n is ",
                             options.process_count));
  }
  options.is_joining = !flags.member.empty();
  if (options.node_rank < 0 || (options.node_rank >= options.node_count && !options.is_joining)) {
    throw MisuseError(concat("--node-rank must be from 0 to ", options.node_count - 1,
                             ", or higher with --join"));
  }
  if (options.is_joining) {
    if (options.node_count == 1 || !has_node_rank)
      throw MisuseError("--join needs --node-rank, and a job that was started on several hosts");
    ::setenv("RELAY_REJOIN", "1", 1);
  }
  const std::string& address = options.is_joining ? flags.member : flags.rendezvous;
  if (options.node_count == 1) {
    options.secret = random_secret();
  } else if (has_node_rank && !address.empty()) {
    options.address = bootstrap::RendezvousAddress::parse(address);
    options.secret = read_secret(flags);
    options.min_nodes = read_min_nodes(options.node_count);
  } else {
    throw MisuseError(
        "--nodes needs --node-rank and --rendezvous. For many nodes on one host, use "
        "--emulate-nodes");
  }
  if (flags.restart) options.max_restarts = flags.max_restarts;
  read_timeouts(options);
  os::refuse_url_for_commits(os::text_from_environment("RELAY_CHECKPOINT_DIR").value_or(""));
  make_paths_absolute();
  // Better one error now than one from every process.
  os::own_encryption_key();
  os::seconds_from_environment("RELAY_PAUSE_LIMIT_S");
  os::seconds_from_environment("RELAY_SHORT_TIMEOUT_S");
  os::count_from_environment("RELAY_COPIES");
  os::count_from_environment("RELAY_MAX_REGROUPS");
  os::ports_from_environment("RELAY_PORT_RANGE");
  os::bytes_from_environment("RELAY_MEMORY_BYTES");
  if (options.node_count > 1)
    options.naming = JobNaming::settle(options.command, options.secret, options.node_rank);
  return options;
}

int run(RunOptions options) {
  os::reserve_standard_streams();
  os::raise_descriptor_limit();
  ::setenv("RELAY_NODE_RANK", concat(options.node_rank).c_str(), 1);
  // One that may enter a running job must not retire that job's run.
  if (!options.is_joining && !options.naming.is_spent && !options.naming.is_rerun)
    insight::retire_earlier_stats();
  try {
    return Launcher{std::move(options)}.run();
  } catch (const CannotRun& error) {
    os::write_log_line(error.what());
    return error.exit_code();
  }
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_code, std::span<char* const> arguments) {
  CLI::App* const command = app.add_subcommand("run", "Start a job, or this host's share of one");
  command->footer(examples)->positionals_at_end();
  const auto flags = std::make_shared<Flags>();
  add_host_flags(*command, *flags);
  add_rendezvous_flags(*command, *flags);
  add_environment_flags(*command);
  const CLI::Option* const program =
      command->add_option("PROGRAM", flags->options.command, "The program and its arguments")
          ->required();

  command->callback([=, &exit_code] {
    const auto words = arguments.last(std::ranges::count(command->parse_order(), program));
    flags->options.command.assign(words.begin(), words.end());
    if (command->count("--resume") > 0 && is_a_demand_to_resume(words.front()))
      throw MisuseError(concat("write --resume=", words.front(), ", with an equals sign"));
    if (command->count("--nodes") == 0) {
      bootstrap::refuse_to_be_one_of_many(
          "For one job, leave out `relay run`, or give it --nodes, --node-rank and --rendezvous. "
          "For separate jobs, give it --nodes 1");
    }
    exit_code = run(settle(*flags, command->count("--node-rank") > 0));
  });
}

}  // namespace relay::tool
