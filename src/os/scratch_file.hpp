// A file without a name, which goes with the process. It takes what would otherwise be memory.
// In a process that has an encryption key, each part is encrypted as a file would be.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "os/descriptor.hpp"

namespace relay::os {

/// As `df` shows it.
struct DiskUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;

  /// Half of the disk stays free for the program. A rule about the disk, unlike one about a file,
  /// holds for the files of all processes together.
  bool can_spare(std::uint64_t bytes) const { return used_bytes + 2 * bytes <= free_bytes; }
};

class ScratchFile {
 public:
  /// In TMPDIR, or without that in /tmp or /var/tmp. Null unless one can be made on a disk that
  /// has room to spare.
  static std::unique_ptr<ScratchFile> try_make();

  explicit ScratchFile(Descriptor file) : file_(std::move(file)) {}

  /// Returns the offset, or nothing if the system refuses or the disk can't spare the room.
  std::optional<std::uint64_t> try_append(std::span<const std::byte> bytes);
  /// Reads all of one part and frees its room. Throws Error if it can't read them.
  void take(std::uint64_t offset, std::span<std::byte> room);

 private:
  bool has_room_for(std::size_t bytes) const;
  bool try_write(std::uint64_t offset, std::span<const std::byte> bytes);
  void read(std::uint64_t offset, std::span<std::byte> room);

  Descriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace relay::os
