// A link inside a node. Each end writes into blocks of the other's pool, and reads its own in
// place.
#pragma once

#include <memory>

#include "link/link.hpp"
#include "link/shared_pool.hpp"

namespace relay {

class SharedLink final : public Link {
 public:
  struct End {
    Rank rank = 0;
    std::shared_ptr<SharedPool> pool;
  };

  struct Settings {
    std::size_t block_bytes = 0;
    /// A full block then neither presses nor wakes the peer until its pool is nearly full.
    bool sends_in_batches = false;
    /// There are too many pools on this machine for the caches to hold.
    bool outlasts_the_cache = false;
  };

  /// From a process to itself, both ends are the same and there is no doorbell.
  SharedLink(const End& self, const End& peer, std::shared_ptr<const Doorbell> peers_doorbell,
             const Settings& settings);
  ~SharedLink() override;

  void begin(const Cargo& cargo) override;
  bool outlasts_the_cache() const override { return settings_.outlasts_the_cache; }
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  bool is_pressing() override { return in_.pool->take_pressing(); }
  std::span<const std::byte> peek() override;
  bool has_more() const override { return has_more_; }
  void release(std::size_t bytes) override;
  void press_peer();

 private:
  /// This end's place in one direction's queue.
  struct Cursor {
    static constexpr std::size_t marked_blocks = 64;

    std::uint64_t block_bit() const { return std::uint64_t{1} << blocks % marked_blocks; }
    bool is_block_narrow() const { return (narrow_blocks & block_bit()) != 0; }

    std::shared_ptr<SharedPool> pool;
    std::size_t place = 0;
    SharedPool::Queue* queue = &pool->queue(place);
    /// Those that it has passed, over all epochs.
    std::uint64_t records = 0;
    std::uint64_t blocks = 0;
    /// This end's copy of the queue's.
    std::uint64_t narrow_blocks = 0;
    /// Null between two blocks.
    std::byte* block = nullptr;
    std::size_t records_in_block = 0;
    // Of that block.
    std::byte* first_record = nullptr;
    std::size_t record_bytes = 1;
    std::size_t block_records = 0;
  };

  bool take_block();
  void begin_block();
  void lay_out_block(Cursor& cursor, const Form& form) const;
  /// Returns whether it has come to the end of a block.
  bool move_on(Cursor& cursor, std::size_t bytes) const;
  void look_for_records();

  Settings settings_;
  std::shared_ptr<const Doorbell> peers_doorbell_;
  Cursor out_;
  Cursor in_;
  Cargo cargo_;
  bool can_narrow_ = false;

  bool has_announced_cargo_ = false;
  /// It counts among the streams of the peer's pool.
  bool is_streaming_ = false;
  /// This end's own block is free once the peer has freed so many.
  std::uint64_t own_block_free_at_ = 0;
  /// The peer has been pressed to read so many blocks, or was seen to have read them.
  std::uint64_t pressed_blocks_ = 0;

  /// As last read. Reading it again costs a cache miss, so that waits until it matters.
  std::uint64_t written_records_ = 0;
  bool has_more_ = false;
};

}  // namespace relay
