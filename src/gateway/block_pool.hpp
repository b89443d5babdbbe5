// Equal blocks of private memory, and the chains in which they wait. Nothing here allocates once
// the pool is made.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "channel/frame.hpp"
#include "link/link.hpp"
#include "link/packing.hpp"

namespace relay {

/// Its memory has room for a frame's header, the headroom of packing, the records, and slack.
struct Block {
  static constexpr std::size_t records_offset = 128;
  static_assert(records_offset >= frame_header_bytes + packing_headroom_bytes);

  std::span<std::byte> memory;
  Block* next = nullptr;
  /// What it holds, as records, or sorted, packed or both.
  std::span<std::byte> payload;
  Form form;
  bool is_packed = false;
  bool is_sorted = false;
  // Of a block that is to be sent.
  std::uint64_t checksum = 0;
  // Of a block that has been received.
  std::uint32_t epoch = 0;
  std::uint32_t item_bytes = 0;
};

/// For bytes that have left the cache. Asking for all their lines at once lets the misses overlap.
[[gnu::always_inline]] inline void fetch(std::span<const std::byte> bytes) {
  constexpr std::size_t line_bytes = 64;
  for (std::size_t at = 0; at < bytes.size(); at += line_bytes) {
    __builtin_prefetch(&bytes[at], /*for reading*/ 0, /*into the second level*/ 2);
  }
}

/// First in, first out.
class BlockChain {
 public:
  int size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Block& front() const { return *front_; }

  void push(Block& block) {
    block.next = nullptr;
    (size_++ == 0 ? front_ : back_->next) = &block;
    back_ = &block;
  }

  /// Moves all of the other's to the back of this one.
  void append(BlockChain& other) {
    while (!other.empty()) push(other.pop());
  }

  Block& pop() {
    Block& block = *front_;
    front_ = block.next;
    --size_;
    return block;
  }

 private:
  Block* front_ = nullptr;
  Block* back_ = nullptr;
  int size_ = 0;
};

class BlockPool {
 public:
  /// The memory that one block costs.
  static std::size_t footprint(std::size_t block_bytes);
  static std::size_t bytes_for(int blocks, std::size_t block_bytes);

  /// Has as many blocks as fit the memory, which must begin on a line.
  BlockPool(std::span<std::byte> memory, std::size_t block_bytes);

  int free_count() const { return static_cast<int>(free_.size()); }
  /// One must be free. It comes empty, and is the one used last, which may still be in the cache.
  Block& take();
  void give_back(Block& block) { free_.push_back(&block); }
  /// Trades a block that is ready to leave for a copy that is in no cache, if one is free. The
  /// original is then the next to be taken.
  Block& move_out_of_cache(Block& block);

 private:
  std::vector<Block> blocks_;
  std::vector<Block*> free_;
};

}  // namespace relay
