// The libraries and modules that a job's processes load only after they have joined. A newcomer has
// yet to load them, so it looks at the files. See journal/1950-files-that-are-loaded-late.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace relay::bootstrap {

struct LateFile {
  std::string path;
  std::uint64_t digest = 0;

  auto operator<=>(const LateFile&) const = default;
  static auto fields(auto& self) { return std::tie(self.path, self.digest); }
};

/// Ascending. A path comes twice if processes have loaded two versions from it.
using LateFiles = std::vector<LateFile>;

/// Whatever this process loads from now on is late.
void begin_late_files();
/// An interpreter is about to load this.
void note_late_module(const std::string& path);
/// Other processes have loaded these, and may be gone by the next newcomer.
void note_late_files(const LateFiles& files);
LateFiles known_late_files();

/// A path at which this host has a file that is none of those versions.
std::optional<std::string> find_other_version(const LateFiles& files);

}  // namespace relay::bootstrap
