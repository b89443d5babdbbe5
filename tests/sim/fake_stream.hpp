// A connection between hosts, under a real link and gateway. It takes and gives any number of bytes
// at a time, delays them and their acknowledgements, and ends as TCP does, with a close or a reset.
#pragma once

#include <list>
#include <vector>

#include "body.hpp"
#include "link/stream.hpp"

namespace relay::sim {

/// One direction of a connection.
struct Wire {
  struct Packet {
    Time arrival;
    std::vector<std::byte> bytes;
    std::size_t read_bytes = 0;
  };

  std::list<Packet> packets;
  Time last_arrival{};
  bool has_writer = false;
  /// How and when the reader finds it ended.
  LinkFault ending = LinkFault::none;
  Time ends_at = never;
};

class FakeStream final : public Stream {
 public:
  enum class Use { items, to_parent, to_child };

  FakeStream(Stage& stage, Body& self, Body& peer, Wire& out, Wire& in, Use use);
  ~FakeStream() override;

  std::size_t write(std::span<const std::span<std::byte>> parts) override;
  bool is_readable() const override { return has_arrivals() || stage_.now() >= in_.ends_at; }
  std::size_t read(std::span<const std::span<std::byte>> parts) override;
  std::size_t unacknowledged_bytes() override;
  std::uint64_t lost_bytes() override;

 private:
  struct Acknowledgement {
    Time arrival;
    std::size_t bytes = 0;
    bool was_retransmitted = false;
  };

  bool has_arrivals() const {
    return !in_.packets.empty() && in_.packets.front().arrival <= stage_.now();
  }
  void take_acknowledgements();
  /// Mostly all of them.
  std::size_t some_of(std::size_t bytes);
  void transmit(std::vector<std::byte> bytes, Time departure);
  void end(LinkFault ending, Time departure);

  Stage& stage_;
  Body& self_;
  Body& peer_;
  Wire& out_;
  Wire& in_;
  Use use_;
  Time writable_at_{};
  std::list<Acknowledgement> acknowledgements_;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint64_t lost_bytes_ = 0;
};

}  // namespace relay::sim
