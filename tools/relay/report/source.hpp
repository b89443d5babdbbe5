// A path that `relay report` is given: a folder of statistics, a saved stream, or a pipe.
#pragma once

#include <filesystem>
#include <functional>
#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "stats/record.hpp"

namespace relay::tool {

class Source {
 public:
  explicit Source(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  bool holds_records() const { return is_folder_ || !runs_.empty(); }
  /// One record of each, the newest first. If all of a run's are damaged, it has only the name.
  const std::vector<insight::Record>& runs() const { return runs_; }
  /// The run that began last. Throws Error if that is in doubt.
  std::string latest_run() const;

  /// From the start. Not for a folder.
  std::unique_ptr<std::istream> open() const;
  /// Gives `take` each record of that run, and warns of damaged ones.
  void read(const std::string& run, const std::function<void(insight::Record)>& take) const;

 private:
  std::filesystem::path path_;
  bool is_folder_;
  /// A pipe can be read only once.
  std::optional<std::string> piped_text_;
  std::vector<insight::Record> runs_;
};

/// The run that began last. Throws Error unless all agree on that. It says on standard error which
/// run that is, since a later job may have ended before anything of Relay's ran.
std::string choose_latest_run(std::span<const Source> sources);

}  // namespace relay::tool
