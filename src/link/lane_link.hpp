// A writer's end of a lane: a link that only sends, into blocks of a gateway's LanePool.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "link/lane_pool.hpp"
#include "link/link.hpp"

namespace relay {

/// What one writer's lanes through one gateway have in common.
struct LaneOutlet {
  std::shared_ptr<LanePool> pool;
  /// Its place among the pool's.
  int writer = 0;
  std::function<void()> wake_gateway;
  /// At the end of this turn. Overdue blocks come by the hundred, and on a shared core the gateway
  /// might otherwise be woken for each.
  std::function<void()> wake_gateway_later = wake_gateway;
  /// A full block then does not wake the gateway until that has cause to send.
  bool sends_in_batches = false;
  /// There are too many pools on this machine for the caches to hold.
  bool outlasts_the_cache = false;
  /// The lanes that have promised more.
  int streams = 0;
  /// The last few blocks sealed, as a ring.
  std::array<std::uint16_t, 8> sealed{};
  std::size_t seals = 0;
};

class LaneLink final : public Link {
 public:
  LaneLink(std::shared_ptr<LaneOutlet> outlet, int exit);

  void begin(const Cargo& cargo) override { cargo_ = cargo; }
  bool outlasts_the_cache() const override { return outlet_->outlasts_the_cache; }
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  std::span<const std::byte> peek() override { return {}; }
  void release(std::size_t /*bytes*/) override {}

 private:
  LanePool::Writers own_bit() const { return LanePool::Writers{1} << outlet_->writer; }
  bool take_block();
  /// Returns whether the gateway now has cause to send.
  bool seal(std::size_t bytes, bool is_full);
  Holding end_stream();
  Holding wake_gateway() const;

  std::shared_ptr<LaneOutlet> outlet_;
  LanePool& pool_;
  int exit_;
  Cargo cargo_;
  /// The one that it fills, or will fill next.
  LanePool::BlockNumber block_ = LanePool::no_block;
  bool is_block_its_own_ = false;
  bool is_waiting_ = false;
  bool is_streaming_ = false;
  /// The pool's, when this lane last held a block back.
  std::uint64_t collections_ = 0;
};

}  // namespace relay
