// Keys that wait for their turn, sorted into lanes. A lane is a chain of blocks from one pool.
//
// Lanes take turns in a fixed order. They are half full on average when the pool is used up, so a
// lane has twice its share of the pool when its turn comes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

class KeyLog {
 public:
  static constexpr std::size_t lanes = 1024;
  static constexpr std::size_t block_bytes = 4096;

  explicit KeyLog(std::size_t key_bytes);

  bool empty() const { return used_blocks_ == 0; }
  std::size_t pool_bytes() const { return pages_.size() * huge_page_bytes; }

  /// By lane, where its next key goes. At a multiple of block_bytes, it needs extend() first.
  std::byte** ends() { return ends_.data(); }
  [[gnu::always_inline]] static bool has_room(const std::byte* end) {
    return reinterpret_cast<std::uintptr_t>(end) % block_bytes != 0;
  }
  /// False if the pool is used up, and can't grow within `most_bytes` or gets no memory.
  /// After true, the lane must get a key.
  bool extend(std::size_t lane, std::size_t most_bytes);

  /// The lane whose turn it is. Not if empty().
  std::size_t next_turn();
  bool has_keys_in(std::size_t lane) const { return chains_[lane].blocks > 0; }

  /// The keys of a lane's oldest block, and the block after it or null.
  std::span<const std::byte> front(std::size_t lane) const;
  const std::byte* second_block(std::size_t lane) const;
  /// The keys of each of a lane's blocks, oldest first, but of no more than that many.
  std::vector<std::span<const std::byte>> blocks_of(std::size_t lane, std::size_t most) const;
  /// Removes that many bytes of front().
  void pop(std::size_t lane, std::size_t bytes);
  std::size_t popped_bytes() const { return popped_bytes_; }

 private:
  /// A block starts with the address of the next, and ends with its last key.
  struct Chain {
    std::byte* first_key = nullptr;
    std::size_t blocks = 0;
  };

  struct Unmap {
    void operator()(std::byte* page) const { unmap_huge_pages(page, huge_page_bytes); }
  };

  bool add_page();

  std::size_t header_bytes_;
  std::vector<std::byte*> ends_ = std::vector<std::byte*>(lanes);
  std::vector<Chain> chains_ = std::vector<Chain>(lanes);
  std::vector<std::unique_ptr<std::byte, Unmap>> pages_;
  std::byte* free_block_ = nullptr;
  std::size_t used_blocks_ = 0;
  std::size_t popped_bytes_ = 0;
  std::size_t upcoming_lane_ = 0;
};

}  // namespace relay::detail
