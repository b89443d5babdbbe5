// A link within a host, with a few small buffers and arbitrary delays. Like a real one, it shows
// nothing when its peer dies.
#pragma once

#include <list>
#include <vector>

#include "body.hpp"
#include "link/link.hpp"

namespace relay::sim {

/// One direction of a link.
struct Pipe {
  struct Buffer {
    Cargo cargo;
    Form form;
    Time arrival;
    /// The records, and then the slack.
    std::vector<std::byte> bytes;
    /// It and those before it are to be read without waiting for more.
    bool is_pressing = false;
    std::size_t released = 0;
  };

  std::list<Buffer> buffers;
  Time last_arrival{};
  /// Until then the reader is told that more is coming.
  Time promise_ends_at{};
  bool has_writer = false;
  /// When the reader finds it closed.
  Time ends_at = never;
};

class FakeSharedLink final : public Link {
 public:
  FakeSharedLink(Stage& stage, Body& self, Body& peer, Pipe& out, Pipe& in, bool is_in_tree);
  ~FakeSharedLink() override;

  void begin(const Cargo& cargo) override { cargo_ = cargo; }
  std::span<std::byte> reserve() override;
  Holding send(std::size_t bytes, SendReason reason) override;
  bool is_pressing() override;
  std::span<const std::byte> peek() override;
  bool has_more() const override { return has_more_; }
  void release(std::size_t bytes) override;

 private:
  void wake_peer_at(Time time);
  void apply_plant(std::vector<std::byte>& records);

  Stage& stage_;
  Body& self_;
  Body& peer_;
  Pipe& out_;
  Pipe& in_;
  bool is_in_tree_;
  Cargo cargo_;
  std::vector<std::byte> room_;
  bool has_more_ = false;
};

}  // namespace relay::sim
