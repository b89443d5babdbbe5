// A queue for items that have to wait, and whose number has no bound. All but a few go to a scratch
// file where there is a disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "relay/updates/detail/backlog.hpp"

namespace relay::os {
class ScratchFile;
}

namespace relay::detail {

class Spool {
 public:
  static constexpr std::size_t usual_block_bytes = std::size_t{1} << 20;
  /// For a container with a cap on its memory.
  static constexpr std::size_t small_block_bytes = std::size_t{64} << 10;
  /// The first and the last are in memory, and for a moment the one before the last.
  static constexpr std::size_t least_blocks_in_memory = 3;

  explicit Spool(std::size_t block_bytes = usual_block_bytes);
  ~Spool();

  bool empty() const { return blocks_.empty(); }
  /// Each item counts with its size and 8 bytes, wherever it is.
  std::size_t used_bytes() const { return used_bytes_; }
  std::size_t memory_bytes() const { return used_bytes_ - filed_bytes_; }
  /// Whether the last block that should have gone to the file has had to stay.
  bool lacks_disk() const { return lacks_disk_; }

  /// Past `most_memory_bytes`, each block that fills goes to the file. If that fails, it stays.
  /// False if the system refuses memory.
  [[nodiscard]] bool push(Rank from, std::span<const std::byte> item,
                          std::size_t most_memory_bytes);
  /// The item stays where it is until the next push() or pop(), and the slack of a window follows
  /// it. Throws Error if the file does not give back what was written.
  Backlog::Entry front();
  void pop();
  void clear();

 private:
  /// Whole entries, and the slack of a window.
  struct Block {
    /// Empty while they are in the file.
    std::vector<std::byte> bytes;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  void try_to_file(Block& block);
  void read_back(Block& block);

  std::size_t block_bytes_;
  bool lacks_disk_ = false;
  /// None is empty, and the last is in memory.
  std::list<Block> blocks_;
  /// Where the next entry lies in the first.
  std::size_t front_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t filed_bytes_ = 0;
  std::unique_ptr<os::ScratchFile> file_;
};

}  // namespace relay::detail
