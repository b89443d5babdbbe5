// A queue for arrivals that are set aside. Only the program knows whether its wait will end without
// them, so their number has no bound, and all but a few go to a scratch file where there is a disk.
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
  Spool();
  ~Spool();

  bool empty() const { return blocks_.empty(); }
  /// Each item counts with its size and 8 bytes, wherever it is.
  std::size_t used_bytes() const { return used_bytes_; }
  std::size_t memory_bytes() const { return used_bytes_ - filed_bytes_; }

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

  /// None is empty, and the last is in memory.
  std::list<Block> blocks_;
  /// Where the next entry lies in the first.
  std::size_t front_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t filed_bytes_ = 0;
  std::unique_ptr<os::ScratchFile> file_;
};

}  // namespace relay::detail
