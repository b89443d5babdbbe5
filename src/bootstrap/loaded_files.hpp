// The shared libraries and modules of a job's processes. Processes may load different ones, but two
// files of one name must be alike. See journal/1900-files-of-one-name-are-alike.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

namespace relay::bootstrap {

struct LoadedFile {
  /// A library's file name, or a module's dotted name.
  std::string name;
  std::uint64_t digest = 0;

  static auto fields(auto& self) { return std::tie(self.name, self.digest); }
};

using LoadedFiles = std::vector<LoadedFile>;

/// All that some processes have loaded.
class KnownFiles {
 public:
  /// "another build of libx.so", if one of those differs from a known file of its name.
  std::optional<std::string> what_differs(const LoadedFiles& files) const;
  /// Returns those that were not known.
  LoadedFiles add(const LoadedFiles& files);

 private:
  std::map<std::string, std::uint64_t> digests_;
};

}  // namespace relay::bootstrap
