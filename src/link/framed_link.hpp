// What every link between nodes shares: records travel in checksummed frames, packed where that
// pays, on a stream of bytes. A subclass supplies the stream, and its flow control.
#pragma once

#include <optional>
#include <vector>

#include "link/frame.hpp"
#include "link/link.hpp"
#include "link/packing.hpp"
#include "relay/base/options.hpp"

namespace relay {

class FramedLink : public Link {
 public:
  void begin(const Cargo& cargo) final;
  std::span<std::byte> reserve() final;
  void send(std::size_t bytes) final { send_frame(bytes, /*has_more=*/false); }
  void send_with_more(std::size_t bytes) final { send_frame(bytes, /*has_more=*/true); }
  bool is_holding_back() const final { return held_bytes_ > 0; }
  bool drain() final;
  std::span<const std::byte> peek() final;
  bool has_more() const final { return has_more_; }
  void release(std::size_t bytes) final;

 protected:
  /// `may_pack` is about what this end sends. It reads packed frames either way.
  FramedLink(const FrameSequences& sequences, const BufferSizes& sizes, bool may_pack);

 private:
  // The stream. Writing and reading return how many bytes they moved, and may set the fault.

  /// What it does not take stays in place, and is offered again.
  virtual std::size_t write_stream(std::span<const std::byte> bytes) = 0;
  virtual bool is_stream_readable() const = 0;
  virtual std::size_t read_stream(std::span<std::byte> room) = 0;

  void send_frame(std::size_t bytes, bool has_more);
  bool is_unpacking() const { return unpacker_ && !unpacker_->is_finished(); }
  void open_next_frame();
  bool read_header();
  /// Of the checked payload at unchecked_start_.
  void open_packed_payload(std::size_t bytes);
  /// Reads until `needed` bytes are waiting, taking at most `wanted`. Returns whether they are.
  bool receive_until(std::size_t needed, std::size_t wanted);

  FrameSequences sequences_;
  std::size_t max_payload_bytes_;
  bool may_pack_;
  Cargo cargo_;

  /// From the front: packed frames that are held back, and then a frame that is being filled. Its
  /// records start at a fixed distance, and it starts further forward if they are packed.
  std::vector<std::byte> outgoing_;
  std::size_t held_bytes_ = 0;
  std::span<const std::byte> unsent_;

  /// From the front: bytes that are finished with, checked records, and bytes not yet checked.
  std::vector<std::byte> incoming_;
  std::span<const std::byte> checked_;
  bool has_more_ = false;
  std::size_t unchecked_start_ = 0;
  std::size_t unchecked_end_ = 0;
  /// Of the frame whose payload starts at unchecked_start_.
  std::optional<FrameHeader> header_;
  /// Of the last frame, if it was packed. What is left of it lies just before unchecked_start_.
  std::optional<Unpacker> unpacker_;
};

}  // namespace relay
