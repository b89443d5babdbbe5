// A link between nodes: frames on a connection of its own. The kernel's bounded buffers and TCP's
// window are its flow control, so a full link holds up no other.
#pragma once

#include "link/channel.hpp"
#include "link/framed_link.hpp"
#include "link/window_margin.hpp"

namespace relay {

class TcpLink final : public FramedLink {
 public:
  TcpLink(Channel::Remains connection, os::Poller& poller, const BufferSizes& sizes, bool may_pack);

  void examine(Duration patience) override;

 private:
  std::size_t write_stream(std::span<const std::byte> bytes) override;
  bool is_stream_readable() const override { return readiness_.readable; }
  std::size_t read_stream(std::span<std::byte> room) override;
  /// How many of the `wanted` bytes may be written now.
  std::size_t admit(std::size_t wanted);

  os::Socket socket_;
  os::Readiness readiness_;
  WindowMargin margin_;
  bool has_read_since_examined_ = false;
  /// How many of the unanswered retries may have been answered while this end was full.
  int excused_retries_ = 0;
};

}  // namespace relay
