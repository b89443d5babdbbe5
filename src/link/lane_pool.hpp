// A gateway's blocks in shared memory. The processes of its node fill them with the very records
// that cross the network, so the gateway sends them without sorting an item.
//
// An *exit* is one of the gateway's links, and a *lane* is one writer's way to one exit. A writer
// takes a free block, fills it and seals it. The gateway gives it back once it has left.
//
// Each lane owns one block, so it can move whatever the others hold. Which one that is changes: a
// lane that finds a free block as it seals its own trades the two, so that none lies idle.
//
// Every step is one atomic operation, and nothing is ever locked. A writer that stops at any point
// keeps only the blocks that it was filling.
#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <span>

#include "link/packing.hpp"
#include "link/shared_pool.hpp"

namespace relay {

class LanePool {
 public:
  using BlockNumber = std::uint32_t;
  /// A bit for each writer.
  using Writers = std::uint64_t;

  static constexpr BlockNumber no_block = std::numeric_limits<BlockNumber>::max();
  static constexpr int most_writers = std::numeric_limits<Writers>::digits;
  /// What a block has before and after its records, for the gateway's use.
  static constexpr std::size_t head_bytes = 128;
  static constexpr std::size_t margin_bytes = head_bytes + packing_slack_bytes;

  struct Sizes {
    int writers = 0;
    int exits = 0;
    /// At least one a lane.
    int blocks = 0;
    /// The most records that a block holds.
    std::size_t block_bytes = 0;

    int lanes() const { return writers * exits; }
    int shared_blocks() const { return blocks - lanes(); }
    std::size_t stride() const;
  };

  /// What a writer says of a block as it seals it.
  struct Label {
    std::uint64_t epoch;
    std::uint64_t constant;
    std::uint32_t item_bytes;
    std::uint32_t bytes;
    std::uint32_t items;
    BlockNumber next;
    /// One that was sealed a little before. It is only a hint, for prefetching.
    std::uint16_t earlier;
    std::uint16_t exit;
    std::uint8_t writer;
    bool is_narrow;
    bool is_full;
    /// It goes back to its lane, and not among the free.
    bool is_lanes_own;
  };

  /// Zeroed memory of this size becomes a pool.
  static std::size_t bytes_for(const Sizes& sizes);

  /// This process's own, before any writer has the memory. Both take the front of the memory.
  LanePool(SharedPool::Memory memory, const Sizes& sizes);
  /// A neighbour's. Throws Error if the memory is too small for what it says of itself.
  explicit LanePool(SharedPool::Memory memory);

  const Sizes& sizes() const { return sizes_; }
  /// With its margins.
  std::span<std::byte> memory_of(BlockNumber block) const {
    return {blocks_ + block * stride_, stride_};
  }
  Label& label_of(BlockNumber block) const { return labels_[block]; }
  int free_blocks() const;
  /// With no more than so many free, the gateway should send what it has.
  int low_water() const { return sizes_.shared_blocks() / 6; }
  /// An exit to a hot or paused node leaves the others enough for bursts that are worth sending.
  bool may_share(int exit) const;
  /// Those that have promised more, and those that wait for a block for that exit.
  std::atomic<Writers>& streaming() const;
  std::atomic<Writers>& waiting(int exit) const;

  // For writers. The first two return no_block if there is none.

  BlockNumber take_own_block(int writer, int exit);
  BlockNumber take_shared_block(int exit);
  /// Publishes the block and its label. Returns whether the gateway now has cause to send.
  bool seal(BlockNumber block);
  /// Whether the gateway has released all that it would for a writer that waits.
  bool is_refill_coming() const;
  /// Changes whenever the gateway takes what has been sealed.
  std::uint64_t collections() const;

  // For the gateway.

  /// How many blocks for one exit are cause to send.
  void set_burst(int blocks);
  /// How many it expects to give back soon. It must look again once that no longer holds.
  void set_leaving(int blocks);
  /// All that has been sealed since the last call, oldest first, chained by Label::next.
  BlockNumber collect();
  void give_back(BlockNumber block);
  bool has_own_block(int writer, int exit) const;

 private:
  struct Header;
  struct Exit;
  struct Layout;

  void lay_out();
  std::atomic<BlockNumber>& own_block(int writer, int exit) const {
    return own_blocks_[writer * sizes_.exits + exit];
  }

  SharedPool::Memory memory_;
  Header* header_;
  Sizes sizes_;
  std::size_t stride_ = 0;
  Exit* exits_ = nullptr;
  /// By lane: its own block, while that is neither being filled nor on its way.
  std::atomic<BlockNumber>* own_blocks_ = nullptr;
  /// A ring with a place for every block.
  std::atomic<BlockNumber>* free_ = nullptr;
  Label* labels_ = nullptr;
  std::byte* blocks_ = nullptr;
};

}  // namespace relay
