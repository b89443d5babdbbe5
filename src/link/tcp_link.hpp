// A link between nodes: frames on a connection of its own, sent only against credit. Credit rides
// on the frames that go the other way, and travels bare only if its sender would otherwise wait.
#pragma once

#include <array>
#include <optional>

#include "link/channel.hpp"
#include "link/credit.hpp"
#include "link/credit_sieve.hpp"
#include "link/framed_link.hpp"
#include "link/spill.hpp"

namespace relay {

class TcpLink final : public FramedLink {
 public:
  TcpLink(Channel::Remains connection, os::Poller& poller, const BufferSizes& sizes, bool may_pack);

  bool owes_credit() const override;
  void examine(Duration patience) override;

 private:
  std::size_t write_stream(std::span<std::byte> bytes) override;
  bool is_stream_readable() const override;
  std::size_t read_stream(std::span<std::byte> room) override;
  void tend_stream() override;

  /// Returns whether there was credit for all of the frames. None starts without, because a bare
  /// credit can't pass half a frame.
  bool pay_for(std::span<std::byte> frames);
  void look_for_credit(std::size_t bytes);
  /// Returns whether all of it has left.
  bool finish_bare_credit();
  std::size_t send_some(std::span<const std::byte> bytes);
  bool can_receive_into(std::span<const std::byte> room) const;
  /// Returns how many bytes of frames it left in the room, or nothing if the socket gave nothing.
  std::optional<std::size_t> receive_some(std::span<std::byte> room);

  os::Socket socket_;
  os::Readiness readiness_;
  Credit credit_;

  /// At the first frame that has not been paid for.
  FrameSequence stamping_;
  /// Of frames that have been paid for, but that the socket has yet to take.
  std::size_t paid_bytes_ = 0;
  std::array<std::byte, frame_header_bytes> bare_credit_{};
  std::span<const std::byte> unsent_credit_;

  CreditSieve sieve_;
  Spill spill_;
  /// What follows the last byte received.
  LinkFault ending_ = LinkFault::none;
};

}  // namespace relay
