// The exit of the lanes that lead to a gateway's own node. It reads their blocks where they lie.
#pragma once

#include <memory>
#include <utility>

#include "gateway/lane_intake.hpp"

namespace relay {

class LoopbackLink final : public LaneExit {
 public:
  explicit LoopbackLink(std::shared_ptr<LaneIntake> intake) : intake_(std::move(intake)) {}

  void begin(const Cargo& /*cargo*/) override {}
  std::span<std::byte> reserve() override { return {}; }

  Holding adopt(Block& block, bool is_full) override {
    blocks_.push(block);
    return is_full ? send(0, SendReason::full) : Holding::nothing;
  }

  Holding send(std::size_t /*bytes*/, SendReason reason) override {
    has_more_ = reason != SendReason::last;
    has_news_ = true;
    return Holding::nothing;
  }

  bool is_pressing() override { return std::exchange(has_news_, false) || !blocks_.empty(); }

  std::span<const std::byte> peek() override {
    if (blocks_.empty() || fault_ != LinkFault::none) return {};
    peeked_form_ = blocks_.front().form;
    return blocks_.front().payload;
  }

  bool has_more() const override { return has_more_; }

  void release(std::size_t bytes) override {
    std::span<std::byte>& records = blocks_.front().payload;
    records = records.subspan(bytes);
    if (records.empty()) intake_->give_back(blocks_.pop());
  }

 private:
  std::shared_ptr<LaneIntake> intake_;
  BlockChain blocks_;
  bool has_more_ = false;
  bool has_news_ = false;
};

}  // namespace relay
