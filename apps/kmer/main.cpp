// relay-kmer counts k-mers and builds de Bruijn graphs. docs/kmer.md says how.
//
// recovery.hpp makes attempts until one succeeds, and pipeline.hpp is one attempt. The folders,
// each of which uses only those after it: output/, graph/, count/, input/, team/, dna/, system/.
// Of the files beside this one, they use only settings.hpp, and settings.cpp uses output/.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <optional>

#include "command_line.hpp"
#include "recovery.hpp"
#include "relay/job.hpp"
#include "self_launch.hpp"
#include "settings.hpp"
#include "summary.hpp"

namespace kmer {
namespace {

/// The processes of a host find the same mistake, and one message from them is enough.
int exit_early(const EarlyExit& exit) {
  if (!relay::cli::speaks_for_host()) return exit.status;
  if (exit.status == EXIT_SUCCESS) {
    std::fputs(exit.message.c_str(), stdout);
  } else {
    print_notice(exit.message);
  }
  return exit.status;
}

int run(const Settings& settings, std::span<char* const> arguments) {
  // A limit on the size of files then fails a write, like a full disk, and kills nobody.
  std::signal(SIGXFSZ, SIG_IGN);
  // Nor does a log whose reader has gone.
  std::signal(SIGPIPE, SIG_IGN);
  // Only joining tells whether a launcher has started more processes. Without one it is left out,
  // since even a job that does nothing writes statistics.
  std::optional<relay::Job> job;
  if (relay::Job::rank_from_launcher()) job = relay::Job::join();
  if ((!job || job->size() == 1) && std::getenv("RELAY_RANK") == nullptr) {
    job.reset();
    launch_on_this_host(settings, arguments);
  }
  if (!job) job = relay::Job::join({.may_run_alone = true});
  if (settings.ignores_directory && job->rank() == 0 && job->generation() == 0)
    print_notice("count saves nothing in --checkpoint-dir, so a new job counts from the start");
  // Only --checkpoint, which has read it, checks that a directory is of the same reads.
  ::unsetenv("RELAY_CHECKPOINT_DIR");
  return run_with_recovery(*job, settings);
}

}  // namespace
}  // namespace kmer

int main(int argc, char** argv) {
  try {
    const auto parsed = kmer::parse_settings(argc, argv);
    if (const auto* exit = std::get_if<kmer::EarlyExit>(&parsed)) return kmer::exit_early(*exit);
    return kmer::run(std::get<kmer::Settings>(parsed), {argv, argv + argc});
  } catch (const relay::NotAdmitted&) {
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    kmer::print_notice(error.what());
    return EXIT_FAILURE;
  }
}
