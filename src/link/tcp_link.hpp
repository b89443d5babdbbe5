// A link between nodes: checksummed frames on a connection of its own. The kernel's bounded buffers
// and TCP's window are all the flow control there is, so a full link holds up no other.
#pragma once

#include <optional>
#include <vector>

#include "link/channel.hpp"
#include "link/link.hpp"
#include "link/packing.hpp"
#include "relay/base/options.hpp"

namespace relay {

class TcpLink final : public Link {
 public:
  /// `may_pack` is about what this end sends. It reads packed frames either way.
  TcpLink(Channel::Remains connection, os::Poller& poller, const BufferSizes& sizes, bool may_pack);

  void begin(const Cargo& cargo) override;
  std::span<std::byte> reserve() override;
  void send(std::size_t bytes) override;
  bool drain() override;
  std::span<const std::byte> peek() override;
  void release(std::size_t bytes) override;
  void examine(Duration patience) override;

 private:
  bool is_unpacking() const { return unpacker_ && !unpacker_->is_finished(); }
  void open_next_frame();
  bool read_header();
  /// Of the checked payload at unchecked_start_.
  void open_packed_payload(std::size_t bytes);
  /// Reads until `needed` bytes are waiting, taking at most `wanted`. Returns whether they are.
  bool receive_until(std::size_t needed, std::size_t wanted);

  os::Socket socket_;
  os::Readiness readiness_;
  FrameSequences sequences_;
  std::size_t max_payload_bytes_;
  bool may_pack_;
  Cargo cargo_;
  /// The most whole records that fit a frame, in bytes.
  std::size_t full_payload_bytes_ = 0;

  /// One frame, which is being filled unless part of it is unsent. Its records start at a fixed
  /// place, and it starts further forward if they are packed.
  std::vector<std::byte> outgoing_;
  std::span<const std::byte> unsent_;

  /// From the front: bytes that are finished with, checked records, and bytes not yet checked.
  std::vector<std::byte> incoming_;
  std::span<const std::byte> checked_;
  std::size_t unchecked_start_ = 0;
  std::size_t unchecked_end_ = 0;
  /// Of the frame whose payload starts at unchecked_start_.
  std::optional<FrameHeader> header_;
  /// Of the last frame, if it was packed. What is left of it lies just before unchecked_start_.
  std::optional<Unpacker> unpacker_;
};

}  // namespace relay
