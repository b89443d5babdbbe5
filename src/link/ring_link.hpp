// A link inside a node: a ring in shared memory for each direction, which the producer fills in
// place and the consumer reads in place.
#pragma once

#include <memory>

#include "link/doorbell.hpp"
#include "link/link.hpp"
#include "os/mapping.hpp"
#include "relay/base/options.hpp"

namespace relay {

class RingLink final : public Link {
 public:
  enum class End { first, second };

  /// How much zeroed shared memory a link between two processes needs.
  static std::size_t shared_bytes(const BufferSizes& sizes);

  /// The two processes map the same memory, and take one end each.
  RingLink(os::Mapping memory, End end, const BufferSizes& sizes,
           std::shared_ptr<const Doorbell> peer);
  /// From this process to itself.
  explicit RingLink(const BufferSizes& sizes);
  ~RingLink() override;

  /// From now on a full block neither presses nor wakes the peer until a few are waiting, or the
  /// ring is nearly full.
  void send_in_batches() { sends_in_batches_ = true; }
  /// It is one of too many on this machine for the caches to hold.
  void expect_cold_caches() { outlasts_the_cache_ = true; }

  void begin(const Cargo& cargo) override;
  bool outlasts_the_cache() const override { return outlasts_the_cache_; }
  std::span<std::byte> reserve() override;
  void send(std::size_t bytes, SendReason reason) override;
  bool is_pressing() const override;
  std::span<const std::byte> peek() override;
  bool has_more() const override { return has_more_; }
  void release(std::size_t bytes) override;

 private:
  struct Counters;

  /// This end's place in one ring. Counts are of records, and run on from epoch to epoch.
  struct Cursor {
    Counters* counters = nullptr;
    std::byte* records = nullptr;
    std::uint64_t own_count = 0;
    /// As last read. Reading it again costs a cache miss, so that waits until it matters.
    std::uint64_t peers_count = 0;
    std::size_t slot = 0;
  };

  Cursor cursor_in_ring(std::size_t ring) const;
  std::size_t free_records() const;
  void move_on(Cursor& cursor, std::size_t bytes) const;
  void publish(std::size_t bytes, bool has_more);
  bool is_nearly_full();
  void press_peer();
  void look_for_records();
  void wake_peer() const;

  os::Mapping memory_;
  BufferSizes sizes_;
  std::shared_ptr<const Doorbell> peer_;
  Cursor out_;
  Cursor in_;

  Cargo cargo_;
  std::size_t ring_records_ = 0;
  std::size_t block_records_ = 0;
  /// Kept free behind the unread records, for the slack after a window.
  std::size_t guard_records_ = 0;
  bool has_announced_cargo_ = false;
  bool sends_in_batches_ = false;
  bool outlasts_the_cache_ = false;
  int unpressed_blocks_ = 0;
  bool has_more_ = false;
};

}  // namespace relay
