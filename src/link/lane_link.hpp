// A writer's end of a lane: a link that only sends, into blocks of a gateway's LanePool.
#pragma once

#include <memory>

#include "link/lane_writer.hpp"

namespace relay {

class LaneLink final : public Link {
 public:
  /// Only on a shared core is there a use for a `writer`.
  LaneLink(std::shared_ptr<LaneOutlet> outlet, int exit,
           std::shared_ptr<LaneWriter> writer = nullptr);

  void begin(const Cargo& cargo) override { cargo_ = cargo; }
  bool outlasts_the_cache() const override { return outlet_->outlasts_the_cache; }
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  std::span<const std::byte> peek() override { return {}; }
  void release(std::size_t /*bytes*/) override {}

 private:
  LanePool::Writers own_bit() const { return outlet_->own_bit(); }
  bool take_block();
  /// Returns whether the gateway now has cause to send.
  bool seal(std::size_t bytes, bool is_full);
  Holding send_last(bool has_sealed);
  Holding wake_gateway() const;

  std::shared_ptr<LaneOutlet> outlet_;
  std::shared_ptr<LaneWriter> writer_;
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
