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
#include <limits>
#include <optional>
#include <span>

namespace relay {

/// A count since the link began, of which only the low bits travel.
using RunningTotal = std::uint16_t;

/// Where one end of a link stands. Each frame says all of it anew, so nothing is lost with a frame.
struct LinkNews {
  static constexpr int most_backlog = (1 << 20) - 1;
  /// The most that a link may have under way, so that no total wraps round unseen.
  static constexpr int most_credit = std::numeric_limits<RunningTotal>::max();

  /// The blocks that may be sent the other way, beyond the first credit.
  RunningTotal credit = 0;
  /// Credit that its sender has given back.
  RunningTotal returned_credit = 0;
  /// How many blocks are ready to follow this frame. Beyond its credit, this is how a sender asks.
  std::uint32_t backlog : 20 = 0;
  /// Its sender wants back the credit that lies unused, since other links are short of it.
  std::uint32_t recalls_credit : 1 = 0;
  /// See Link::has_more().
  std::uint32_t has_more : 1 = 0;
  std::uint32_t unused : 2 = 0;
  /// A running total: how many blocks' worth of packets to this receiver had to be sent again.
  std::uint32_t lost_blocks : 8 = 0;
};

/// A frame is this header and then up to eight blocks of records. One without blocks carries only
/// the header's news.
struct FrameHeader {
  static constexpr std::size_t max_blocks = 8;
  static constexpr std::uint32_t epoch_mask = (1 << 16) - 1;

  std::uint64_t payload_checksum = 0;
  /// Its low bits.
  std::uint16_t epoch = 0;
  /// The blocks that have come the other way, whole and checked. Their sender need not keep them.
  RunningTotal confirmed = 0;
  std::uint32_t item_bytes = 0;
  LinkNews news{};
  std::uint8_t blocks : 4 = 0;
  /// It opens a connection that is not the link's first, and only `confirmed` counts.
  std::uint8_t is_greeting : 1 = 0;
  /// Its sender is waiting to use the blocks' memory again, so they should be confirmed soon.
  std::uint8_t wants_receipt : 1 = 0;
  /// Its sender can't wait for the kernel's delayed acknowledgement.
  std::uint8_t wants_acknowledgement : 1 = 0;
  std::uint8_t unused : 1 = 0;
  /// A bit for each block that is narrow. Its constant comes last, however the rest is laid out.
  std::uint8_t narrow = 0;
  /// A bit for each block that is in the form of packing.hpp.
  std::uint8_t packed = 0;
  /// A bit for each block that is in the form of runs.hpp.
  std::uint8_t sorted = 0;
  /// As they travel.
  std::array<std::uint32_t, max_blocks> block_bytes{};
  /// The header is checked by itself, or a damaged length would leave its reader waiting for ever.
  std::uint32_t header_checksum = 0;
};

inline constexpr std::size_t frame_header_bytes = sizeof(FrameHeader);
static_assert(frame_header_bytes == 64);

/// A frame's blocks, wherever in memory each may be.
using FramePayload = std::span<const std::span<std::byte>>;
/// Zero beyond the last block.
using BlockChecksums = std::array<std::uint64_t, FrameHeader::max_blocks>;

/// One direction of a connection. The writer seals frames with one copy, and the reader checks them
/// with another.
class FrameSequence {
 public:
  FrameSequence() : FrameSequence(0) {}
  explicit FrameSequence(std::uint64_t key_low, std::uint64_t key_high = 0);

  /// Goes on with the numbers and masks of a link's next connection. Blocks keep their checksums.
  void continue_on(const FrameSequence& next);

  /// The same for whichever frame takes the block, so it can be had while that is in the cache.
  std::uint64_t checksum_of_block(std::span<const std::byte> block) const;
  /// Fills in the sizes and the checksums, using those of the blocks if they are given.
  void seal(FrameHeader& header, FramePayload payload, const BlockChecksums& checksums);
  void seal(FrameHeader& header, FramePayload payload) {
    seal(header, payload, checksums_of(payload));
  }

  /// Whether this is the next frame's header, undamaged.
  bool check_header(const FrameHeader& header) const;
  /// If the payload is intact, moves on to the next frame.
  bool check_payload(const FrameHeader& header, FramePayload payload);

 private:
  using Words = std::array<std::uint64_t, 2>;
  enum class Use : std::uint64_t { seed, masks };

  Words derive(Use use, std::uint64_t number = 0) const;
  void move_on();
  BlockChecksums checksums_of(FramePayload payload) const;
  std::uint64_t checksum_of(const BlockChecksums& checksums) const;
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
