// A connection between hosts, under a real link and gateway. It takes and gives any number of bytes
// at a time, delays them and their acknowledgements, and ends as TCP does, with a close or a reset.
// It may also be damaged, fall silent or be left half open, at any byte.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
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
  std::uint64_t sent_bytes = 0;
  std::uint64_t read_bytes = 0;
  Time last_arrival{};
  /// How and when the reader finds it ended.
  LinkFault ending = LinkFault::none;
  Time ends_at = never;
  /// What is written arrives late or never, and is not acknowledged.
  bool is_silent = false;
};

struct FakeConnection {
  /// Whether that end can find out only by an examination that it has failed.
  bool is_in_trouble(int end) const { return is_half_open || from[end].is_silent; }
  bool has_ended() const {
    return from[0].ending != LinkFault::none || from[1].ending != LinkFault::none;
  }

  /// By end.
  std::array<Wire, 2> from;
  /// One end has been reset, and has told the other nothing.
  bool is_half_open = false;
  /// The end that took the call for it, if that had not taken up the connection before.
  std::optional<int> absent_end;
};

class FakeStream final : public Stream {
 public:
  enum class Use { items, to_parent, to_child };

  /// `call_anyway` has this end get a connection that it has not asked for.
  FakeStream(Stage& stage, Body& self, Body& peer, FakeConnection& connection, int end, Use use,
             std::function<void()> call_anyway);
  ~FakeStream() override;
  /// Its connection is to outlast it.
  void leave_open() { is_left_open_ = true; }

  std::size_t write(std::span<const std::span<std::byte>> parts) override;
  bool is_readable() const override { return has_arrivals() || stage_.now() >= in_.ends_at; }
  std::size_t read(std::span<const std::span<std::byte>> parts) override;
  std::size_t unacknowledged_bytes() override;
  std::size_t queued_bytes() override;
  std::uint64_t lost_bytes() override;
  Health examine(Duration patience) override;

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
  /// Has something befall the connection, which these bytes are about to enter.
  void strike(std::vector<std::byte>& bytes, Time departure);
  void transmit(std::vector<std::byte> bytes, Time departure);
  void end(LinkFault ending, Time departure);

  Stage& stage_;
  Body& self_;
  Body& peer_;
  FakeConnection& connection_;
  Wire& out_;
  Wire& in_;
  Use use_;
  std::function<void()> call_anyway_;
  const Time opened_at_ = stage_.now();
  bool is_left_open_ = false;
  Time writable_at_{};
  std::list<Acknowledgement> acknowledgements_;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint64_t lost_bytes_ = 0;
};

}  // namespace relay::sim
