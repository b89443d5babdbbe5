// A real folder, and what of it a power cut would spare. That is only what POSIX promises: a file's
// bytes as of its last fsync, and a folder's names as of its own. Any later change may stay or go,
// each by itself, except that a rename within a folder is atomic.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>

#include "../random.hpp"
#include "os/descriptor.hpp"

namespace relay::sim {

class Disk {
 public:
  /// Makes a temporary folder, which is safe from power cuts itself.
  Disk();
  Disk(const Disk&) = delete;
  ~Disk();

  const std::filesystem::path& root() const { return root_; }

  void sync(int descriptor);
  /// Replaces all in the folder by what a power cut leaves that spares so many of the changes.
  void cut_power(int percent_kept, Random& random);

 private:
  using Names = std::map<std::string, ino_t>;

  struct Inode {
    /// Keeps it readable, and its number taken, after it has been removed.
    os::Descriptor handle;
    bool is_folder = false;
    std::string synced_bytes;
    Names synced_names;
  };

  ino_t track(const std::filesystem::path& path);
  Names list(const Inode& folder);
  void rebuild_folder(const Inode& folder, const std::filesystem::path& place, int percent_kept,
                      Random& random);
  void sync_all(const std::filesystem::path& path);
  void sync(Inode& inode);

  std::filesystem::path root_;
  std::map<ino_t, Inode> inodes_;
};

}  // namespace relay::sim
