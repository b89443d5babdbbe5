// Puts one process's lines where RELAY_STATS says: into a folder, or onto a stream such as
// /dev/stdout. It needs no other process.
#pragma once

#include <filesystem>
#include <optional>

#include "os/descriptor.hpp"
#include "stats/record.hpp"

namespace relay::insight {

std::optional<std::filesystem::path> stats_path_from_environment();

/// Call before a job forms. If it never does, an earlier run's figures must not pass for its own.
/// Trouble is logged, and never thrown.
void retire_earlier_stats();

/// Its functions throw if they can't write.
class StatsWriter {
 public:
  explicit StatsWriter(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  /// Makes that run the latest of the folder, without a line.
  void announce(const std::string& run, std::uint64_t node_key) const;
  void write(const Record& record);

 private:
  std::filesystem::path path_;
  /// Kept open between the lines, or a FIFO's reader would see the end after the first.
  os::Descriptor stream_;
};

}  // namespace relay::insight
