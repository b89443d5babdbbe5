// The folder of RELAY_STATS:
//
//   PATH/relay-latest-run          the name of the run that began last, if that came to form a job
//   PATH/run-NAME/node-KEY.jsonl   the lines of one node's processes
//
// Only one kernel appends to a file, which needs no lock, even on NFS. Figures are never replaced.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "os/descriptor.hpp"

namespace relay::insight {

class StatsFolder {
 public:
  static constexpr std::string_view run_prefix = "run-";
  static constexpr std::string_view node_suffix = ".jsonl";

  /// To write there, give it the result of os::follow_output_links().
  explicit StatsFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path folder_of(const std::string& run) const;
  std::optional<std::string> latest_run() const;

  /// From now on no earlier run is the latest. It makes nothing where there is nothing.
  void retire_latest_run() const;
  /// Opens that node's file for appending. Whoever makes the file also makes its run the latest.
  /// Throws if it can't, or if the path is a file that holds anything but statistics.
  os::Descriptor open_node_file(const std::string& run, std::uint64_t node_key) const;

 private:
  void make() const;
  void replace_file_by_folder() const;
  void set_latest_run(const std::string& run) const;

  std::filesystem::path path_;
};

}  // namespace relay::insight
