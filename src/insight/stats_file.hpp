// The file of RELAY_STATS. docs/observing.md describes its fields.
#pragma once

#include <filesystem>
#include <optional>
#include <ostream>
#include <string>

#include "insight/summary.hpp"

namespace relay::insight {

/// Whose file it is. After a partition or a long pause, a job may have more than one writer.
struct Edition {
  std::string job;
  std::string program;
  int generation = 0;
  bool has_failed = false;

  /// How far the job had got. A failure is later than the generation that it ends.
  std::uint64_t stage() const {
    return 2 * static_cast<std::uint64_t>(generation) + (has_failed ? 1 : 0);
  }
};

std::optional<std::filesystem::path> stats_path_from_environment();

void write_stats(std::ostream& out, const Edition& edition, const Summary& summary);

/// Replaces the file in one step, unless it already tells more of the same job. Throws if it can't,
/// or if the file holds anything but statistics.
void save_stats(const std::filesystem::path& path, const Edition& edition, const Summary& summary);

/// For a launcher: whether `path` has that job's statistics of an earlier generation.
bool has_earlier_generation(const std::filesystem::path& path, const Edition& edition);

/// For a launcher: whether `path` is no stream, and is without that job's statistics.
bool lacks_stats(const std::filesystem::path& path, const std::string& job);

/// For a launcher: whether `path` is no stream, and holds the statistics of some other job.
bool has_other_stats(const std::filesystem::path& path, const std::string& job);

/// The message of a writer that has heard of a crash, and not whose.
constexpr const char* unnamed_crash = "a process that has not reported crashed as the others left";

/// How the message of a crash that a launcher adds ends.
constexpr const char* late_crash = "crashed as the job ended";
constexpr const char* unknown_failure =
    "the job failed, and the processes left before they knew why";

/// For a launcher, which outlives the writer. Makes a file of that job tell of the crash, if it
/// says `done`, names nobody, or has only other launchers' crashes. Any other file, one of a later
/// generation and a stream are left alone. Throws if it can't.
void add_crash_to_stats(const std::filesystem::path& path, const std::string& job,
                        const Incident& crash);

}  // namespace relay::insight
