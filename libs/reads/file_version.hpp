// Which file a name leads to, and whether it has been written to, as far as the kernel tells.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>

namespace relay::reads {

class FileVersion {
 public:
  FileVersion() = default;
  explicit FileVersion(const struct stat& status);
  /// Follows links. Nothing if no file can be reached by that name.
  static std::optional<FileVersion> at(const std::string& path);

  /// Also through two mounts of one file system, which may have different device numbers.
  bool is_same_file(const FileVersion& other) const;
  /// The same file, of the same size.
  bool may_be_unchanged_since(const FileVersion& earlier) const;
  bool has_times_of(const FileVersion& other) const {
    return modified_ns_ == other.modified_ns_ && changed_ns_ == other.changed_ns_;
  }
  std::uint64_t bytes() const { return bytes_; }

  /// Equal in two processes, on any hosts, only if they see the same version of the same file.
  /// `descriptor` is of that file.
  std::string name_for_all_hosts(int descriptor) const;

 private:
  std::uint64_t device_ = 0;
  std::uint64_t inode_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t modified_ns_ = 0;
  std::uint64_t changed_ns_ = 0;
};

}  // namespace relay::reads
