// Frames: how bytes are checked on a data link.
//
// The checksums depend on a key that belongs to one direction of one connection, and on the frame's
// number. So a frame that is repeated, missing, out of place, or from another connection,
// generation or job fails just as a damaged one does.
//
// XXH3 of a short payload can be run backwards to its seed. So each checksum travels under a mask
// that is used once: SipHash of the frame's number.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace relay {

struct FrameHeader {
  std::uint64_t payload_checksum = 0;
  std::uint32_t payload_bytes = 0;
  /// The low bits of the epoch and the size of its items.
  std::uint32_t epoch = 0;
  std::uint32_t item_bytes : 30 = 0;
  /// The sender already has more for this link.
  std::uint32_t has_more : 1 = 0;
  /// The payload is in the form of packing.hpp. Its size and checksum are of that form.
  std::uint32_t is_packed : 1 = 0;
  /// The header is checked by itself, or a damaged length would leave its reader waiting for ever.
  std::uint32_t header_checksum = 0;
};

inline constexpr std::size_t frame_header_bytes = sizeof(FrameHeader);
static_assert(frame_header_bytes == 24);

/// One direction of a connection. The writer seals frames with one copy, and the reader checks them
/// with another.
class FrameSequence {
 public:
  FrameSequence() : FrameSequence(0) {}
  explicit FrameSequence(std::uint64_t key_low, std::uint64_t key_high = 0);

  /// Fills in the header at the front of `frame`; the rest of it is the payload.
  void seal(std::span<std::byte> frame, std::uint32_t epoch = 0, std::uint32_t item_bytes = 0,
            bool is_packed = false, bool has_more = false);

  /// The next frame's header, from the front of `bytes`, or nothing if it is damaged.
  std::optional<FrameHeader> check_header(std::span<const std::byte> bytes) const;
  /// If the payload is intact, moves on to the next frame.
  bool check_payload(const FrameHeader& header, std::span<const std::byte> payload);

  /// For a second stream between the same two ends, whose frames can't pass for this one's.
  FrameSequence branch() const;

 private:
  using Words = std::array<std::uint64_t, 2>;
  enum class Use : std::uint64_t { seed, masks, branch };

  Words derive(Use use, std::uint64_t number = 0) const;
  void move_on();
  std::uint64_t checksum_of(std::span<const std::byte> payload) const;
  std::uint32_t checksum_of(const FrameHeader& header) const;

  Words key_;
  std::uint64_t seed_;
  /// Of the next frame, with the masks for its payload and its header.
  std::uint64_t number_ = 0;
  Words masks_;
};

/// Both directions, as one end sees them.
struct FrameSequences {
  FrameSequence sending;
  FrameSequence receiving;
};

}  // namespace relay
