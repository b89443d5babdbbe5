// Keys that wait for their turn, sorted into lanes. A lane is a chain of blocks from one pool.
//
// Lanes take turns in a fixed order. They are half full on average when the pool is used up, so a
// lane has twice its share of the pool when its turn comes.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

class KeyLog {
 public:
  static constexpr std::size_t lanes = 1024;
  static constexpr std::size_t block_bytes = 4096;

  using Blocks = std::vector<std::span<const std::byte>>;

  explicit KeyLog(std::size_t key_bytes);

  /// In the order of their turns, among the first `count`, which is a power of two.
  static std::size_t lane_after(std::size_t lane, std::size_t count = lanes);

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
  Blocks blocks_of(std::size_t lane, std::size_t most) const;
  /// Removes that many bytes of front(). They can be read until the next extend().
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

template <typename T>
[[gnu::always_inline]] inline T read_unaligned(const std::byte* start) {
  std::array<std::byte, sizeof(T)> bytes;
  std::memcpy(bytes.data(), start, sizeof(T));
  return std::bit_cast<T>(bytes);
}

/// Blocks lie anywhere, so each is fetched while the one before is read.
template <std::size_t RecordBytes>
[[gnu::always_inline]] inline void for_each_record(const KeyLog::Blocks& blocks, auto visit) {
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const std::span<const std::byte> block = blocks[index];
    const std::byte* const next = (index + 1 < blocks.size() ? blocks[index + 1] : block).data();
    for (std::size_t offset = 0; offset < block.size(); offset += RecordBytes) {
      __builtin_prefetch(next + offset, /*for writing*/ 0, 2);
      visit(&block[offset]);
    }
  }
}

}  // namespace relay::detail
