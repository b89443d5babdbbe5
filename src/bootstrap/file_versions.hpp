// Whether the files that a job's processes have loaded by now are alike, name by name. No I/O.
// See journal/2530-every-commit-compares-files.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

namespace relay::bootstrap {

struct FileVersion {
  /// Empty unless it was loaded after the join, and a newcomer can look at it there.
  std::string path;
  /// A library's file name, a module's dotted name, or the place of one that was asked for by its
  /// path.
  std::string name;
  std::uint64_t digest = 0;
  /// The process has loaded another version from the same place since.
  bool is_replaced = false;

  auto operator<=>(const FileVersion&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.path, self.name, self.digest, self.is_replaced);
  }
};

/// Ascending.
using FileVersions = std::vector<FileVersion>;

/// What one process has to say.
struct FileReport {
  bool is_newcomer = false;
  FileVersions own;
  /// What the job had loaded by its last comparison. Those processes may be gone.
  FileVersions of_the_job;

  static auto fields(auto& self) { return std::tie(self.is_newcomer, self.own, self.of_the_job); }
};

struct FileClash {
  std::string name;
  /// The places of the reports that have another version than the rest. There is at least one.
  std::vector<std::size_t> misfits;
  /// The misfits are newcomers, and only differ from what the job had without them.
  bool is_of_newcomers = false;
};

/// A process may have several files of one name, from several folders. They clash unless one
/// process has all that are in use, or if none has had a version that the job had before.
std::optional<FileClash> find_clash(std::span<const FileReport> reports);

/// The next `of_the_job`.
FileVersions unite(std::span<const FileReport> reports);

}  // namespace relay::bootstrap
