// Blocks in shared memory, which a process's neighbours on one hop fill and it reads in place.
//
// On a shared core the reader should sleep until it has a long turn. So its writers share the
// blocks, and the pool is full only when nearly all are in use, however unevenly they write. Each
// also has one block of its own, so none can be starved. A reader that is always awake gains
// nothing from that, and saves some cache misses by dealing all the blocks out for good.
//
// Taking a block and giving one back are each one atomic step, and nothing is ever locked. A
// process that stops at any point keeps only the block that it was filling.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "link/doorbell.hpp"
#include "os/mapping.hpp"
#include "relay/base/options.hpp"
#include "relay/base/rank.hpp"

namespace relay {

class SharedPool {
 public:
  using BlockNumber = std::uint32_t;
  enum class Blocks : std::uint8_t { shared, dealt_out };

  /// One writer's queue of blocks. Processors fetch cache lines in pairs, so what different
  /// processes write is kept 128 bytes apart.
  struct Queue {
    // The writer's. Counts run on from epoch to epoch.
    alignas(128) std::atomic<std::uint64_t> written_records;
    std::atomic<std::uint64_t> epoch;
    std::atomic<std::uint64_t> item_bytes;
    /// Bit n % 64 is set if its nth block is narrow. In the block, that would cost a cache miss.
    std::atomic<std::uint64_t> narrow_blocks;
    std::atomic<bool> has_more;
    std::atomic<bool> is_closed;
    // The reader's.
    alignas(128) std::atomic<std::uint64_t> freed_blocks;
    std::uint64_t read_records;
    Rank writer;
    /// The writer sets this to how many blocks it has ever taken, plus one, when it can't have
    /// another. The reader clears it as it wakes the writer.
    std::atomic<std::uint64_t> waiting;
  };

  /// A mapping may hold several pools.
  struct Memory {
    std::shared_ptr<const os::Mapping> mapping;
    std::span<std::byte> bytes = mapping->bytes();
  };

  /// Zeroed memory of this size becomes a pool for so many writers.
  static std::size_t bytes_for(std::size_t writers, const BufferSizes& sizes);

  /// This process's own, before any writer has the memory.
  SharedPool(Memory memory, std::span<const Rank> writers, const BufferSizes& sizes,
             Blocks blocks = Blocks::shared);
  /// A neighbour's. Throws Error if it was not made with these sizes.
  SharedPool(Memory memory, const BufferSizes& sizes);

  /// Throws Error if there is none.
  std::size_t place_of(Rank writer) const;
  Queue& queue(std::size_t place) const { return queues_[place]; }
  /// A writer can have only so many blocks at a time.
  std::size_t longest_queue() const { return longest_queue_; }
  /// The nth block that the writer has taken.
  std::byte* memory_of(std::size_t place, std::uint64_t nth) const {
    return blocks_ + stride_ * (are_blocks_shared() ? entry(place, nth) : slot_of(place, nth));
  }
  bool are_blocks_shared() const { return !free_.empty(); }

  // For writers.

  /// Starts on the lines that taking its nth block will need, so that their misses overlap.
  void prefetch_for_writer(std::size_t place, std::uint64_t nth) const {
    __builtin_prefetch(&queues_[place].freed_blocks);
    if (!are_blocks_shared()) return;
    __builtin_prefetch(free_.data(), /*for writing*/ 1);
    __builtin_prefetch(&entry(place, nth), /*for writing*/ 1);
  }
  /// Only if blocks are shared. Each makes a block the writer's nth.
  void take_own_block(std::size_t place, std::uint64_t nth) {
    entry(place, nth) = static_cast<BlockNumber>(place);
  }
  bool take_shared_block(std::size_t place, std::uint64_t nth);
  bool is_nearly_full() const { return free_blocks() <= shared_blocks_ / 8; }
  /// Call after any change to a queue, and before ringing.
  void stir();
  /// Has the reader look at all its queues, once it has been woken.
  void press();
  /// Changes the number of writers that have more to send in batches, and returns it.
  int count_stream(int change);
  void wait_for_room(std::size_t place, std::uint64_t blocks_taken);

  // For the reader.

  void set_doorbell(std::size_t place, std::shared_ptr<const Doorbell> doorbell);
  /// While this is false, no queue has records, a promise of more or a writer that has let go.
  bool is_stirred() const;
  /// Makes it false, if it may be. Nothing else does, so in a stream its line stays in every cache.
  void settle();
  /// Whether any writer has pressed since the last call.
  bool take_pressing();
  /// Frees the first block of that queue.
  void free_block(std::size_t place);
  /// Call at the end of each turn. Waking every writer for the same few blocks would waste all but
  /// one wake-up, so this wakes only one, unless the pool is as good as empty.
  void wake_writers();
  /// Whether that left any asleep who could have written. The one that it woke may be paused, or
  /// have given up, and then no more blocks are freed to wake the next.
  bool has_passed_over() const { return has_passed_over_; }
  void wake_passed_over();

 private:
  struct Header;
  struct Layout;

  void lay_out(const BufferSizes& sizes);
  std::size_t slot_of(std::size_t place, std::uint64_t nth) const {
    return place * longest_queue_ + nth % longest_queue_;
  }
  BlockNumber& entry(std::size_t place, std::uint64_t nth) const {
    return entries_[slot_of(place, nth)];
  }
  /// How many blocks a writer has, if it is waiting for another.
  std::optional<std::uint64_t> length_if_waiting(std::size_t place) const;
  std::size_t free_blocks() const;
  /// Of those whose queues are short: all, or the one with the shortest.
  void wake_waiters(bool wakes_all);
  void wake(std::size_t place);

  Memory memory_;
  Header* header_;
  /// A bit for each shared block, set while it is free.
  std::span<std::atomic<std::uint64_t>> free_;
  std::span<Queue> queues_;
  BlockNumber* entries_ = nullptr;
  std::byte* blocks_ = nullptr;
  std::size_t stride_ = 0;
  std::size_t shared_blocks_ = 0;
  std::size_t longest_queue_ = 0;

  std::vector<std::shared_ptr<const Doorbell>> doorbells_;
  std::size_t freed_since_waking_ = 0;
  std::size_t last_woken_ = 0;
  bool has_passed_over_ = false;
};

}  // namespace relay
