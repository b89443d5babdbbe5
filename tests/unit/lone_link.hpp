// A link to another node with a gateway of its own, which it serves whenever it is used. Tests can
// then treat it like any other link.
#pragma once

#include <memory>

#include "gateway/gateway.hpp"

namespace relay::test {

class LoneLink final : public Link {
 public:
  /// Both directions have the same key.
  LoneLink(std::unique_ptr<Stream> stream, std::size_t block_bytes, bool may_pack)
      : gateway_({.sizes = {.links = 1,
                            .block_bytes = block_bytes,
                            .first_credit = 2,
                            .pool = 4,
                            .standing = 2,
                            .floating = 4},
                  .may_pack = may_pack,
                  .timeouts = {.timeout = 1s}}),
        link_(gateway_.add_link(std::move(stream), {})) {
    link_->set_needed(true);
  }

  void begin(const Cargo& cargo) override { link_->begin(cargo); }
  std::span<std::byte> reserve() override {
    serve();
    return link_->reserve();
  }
  Holding send(std::size_t bytes, SendReason reason) override {
    const Holding holding = link_->send(bytes, reason);
    serve();
    return holding;
  }
  bool drain() override {
    serve();
    return link_->drain();
  }
  std::span<const std::byte> peek() override {
    serve();
    const std::span<const std::byte> records = link_->peek();
    fault_ = link_->fault();
    return records;
  }
  bool has_more() const override { return link_->has_more(); }
  void release(std::size_t bytes) override { link_->release(bytes); }
  /// As if a second had passed.
  void examine() {
    gateway_.mend(examined_at_ += 1s);
    fault_ = link_->fault();
  }

 private:
  void serve() {
    gateway_.set_time(Clock::now());
    gateway_.serve();
    fault_ = link_->fault();
    traffic_ = link_->traffic();
  }

  Gateway gateway_;
  std::unique_ptr<Link> link_;
  Time examined_at_{};
};

}  // namespace relay::test
