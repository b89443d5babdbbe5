#include "link/frame.hpp"

#include <cstring>

#include "link/checksum.hpp"

namespace relay {

void FrameSequence::seal(std::span<std::byte> frame, std::uint32_t epoch, std::uint32_t item_bytes,
                         bool is_packed, bool has_more) {
  const auto payload = frame.subspan(frame_header_bytes);
  FrameHeader header{.payload_checksum = checksum(payload, seed_),
                     .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                     .epoch = epoch,
                     .item_bytes = item_bytes,
                     .has_more = has_more,
                     .is_packed = is_packed};
  header.header_checksum = checksum_of(header);
  std::memcpy(frame.data(), &header, sizeof header);
  ++seed_;
}

std::optional<FrameHeader> FrameSequence::check_header(std::span<const std::byte> bytes) const {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.header_checksum != checksum_of(header)) return std::nullopt;
  return header;
}

bool FrameSequence::check_payload(const FrameHeader& header, std::span<const std::byte> payload) {
  if (header.payload_checksum != checksum(payload, seed_)) return false;
  ++seed_;
  return true;
}

FrameSequence FrameSequence::branch() const {
  return FrameSequence{checksum({}, seed_)};
}

std::uint32_t FrameSequence::checksum_of(const FrameHeader& header) const {
  const auto covered =
      std::as_bytes(std::span{&header, 1}).first(offsetof(FrameHeader, header_checksum));
  return static_cast<std::uint32_t>(checksum(covered, seed_));
}

}  // namespace relay
