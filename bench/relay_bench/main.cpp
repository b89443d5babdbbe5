// relay-bench runs the main job through Relay's public interface, and verifies it.
//
// A phase has two parts, each with a conveyor of its own and never both at once: the timed epochs
// (timed_run.hpp), then verification (figures.hpp). attempts.hpp redoes it after a loss,
// or resumes it (resumable_run.hpp).
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <variant>

#include "relay/job.hpp"
#include "relay_bench/attempts.hpp"
#include "relay_bench/output.hpp"
#include "relay_bench/settings.hpp"

namespace bench {
namespace {

int conclude(const Settings& settings, const Outcome& outcome) {
  if (!settings.report_dir.empty()) write_report(settings.report_dir, outcome);
  if (outcome.speaks_for_job) print_outcome(settings, outcome);
  return outcome.is_verified() ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run(const Settings& settings) {
  if (!settings.report_dir.empty()) std::filesystem::create_directories(settings.report_dir);
  try {
    relay::Job job = relay::Job::join();
    return conclude(settings, attempt_phase(job, settings));
  } catch (const relay::NotAdmitted&) {
    return EXIT_SUCCESS;
  } catch (const relay::StartupError& error) {
    return conclude(settings, outcome_of(error));
  }
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  try {
    const auto parsed = bench::parse_settings(argc, argv);
    if (const auto* exit = std::get_if<bench::EarlyExit>(&parsed)) return exit->status;
    return bench::run(std::get<bench::Settings>(parsed));
  } catch (const std::exception& error) {
    bench::print_notice(error.what());
    return EXIT_FAILURE;
  }
}
