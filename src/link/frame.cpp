#include "link/frame.hpp"

#include <sodium.h>

#include <cstring>

#include "link/checksum.hpp"

namespace relay {

FrameSequence::FrameSequence(std::uint64_t key_low, std::uint64_t key_high)
    : key_{key_low, key_high}, seed_(derive(Use::seed)[0]), masks_(derive(Use::masks)) {}

void FrameSequence::seal(std::span<std::byte> frame, std::uint32_t epoch, std::uint32_t item_bytes,
                         bool is_packed, bool has_more) {
  const auto payload = frame.subspan(frame_header_bytes);
  FrameHeader header{.payload_checksum = checksum_of(payload),
                     .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                     .epoch = epoch,
                     .item_bytes = item_bytes,
                     .has_more = has_more,
                     .is_packed = is_packed};
  header.header_checksum = checksum_of(header);
  std::memcpy(frame.data(), &header, sizeof header);
  move_on();
}

std::optional<FrameHeader> FrameSequence::check_header(std::span<const std::byte> bytes) const {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.header_checksum != checksum_of(header)) return std::nullopt;
  return header;
}

bool FrameSequence::check_payload(const FrameHeader& header, std::span<const std::byte> payload) {
  if (header.payload_checksum != checksum_of(payload)) return false;
  move_on();
  return true;
}

FrameSequence FrameSequence::branch() const {
  const Words key = derive(Use::branch);
  return FrameSequence{key[0], key[1]};
}

FrameSequence::Words FrameSequence::derive(Use use, std::uint64_t number) const {
  static_assert(sizeof(Words) == crypto_shorthash_siphashx24_BYTES);
  static_assert(sizeof(Words) == crypto_shorthash_siphashx24_KEYBYTES);
  const Words input{static_cast<std::uint64_t>(use), number};
  Words output;
  ::crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(output.data()),
                                reinterpret_cast<const unsigned char*>(input.data()), sizeof input,
                                reinterpret_cast<const unsigned char*>(key_.data()));
  return output;
}

void FrameSequence::move_on() {
  masks_ = derive(Use::masks, ++number_);
}

std::uint64_t FrameSequence::checksum_of(std::span<const std::byte> payload) const {
  return checksum(payload, seed_) ^ masks_[0];
}

std::uint32_t FrameSequence::checksum_of(const FrameHeader& header) const {
  const auto covered =
      std::as_bytes(std::span{&header, 1}).first(offsetof(FrameHeader, header_checksum));
  return static_cast<std::uint32_t>(checksum(covered, seed_) ^ masks_[1]);
}

}  // namespace relay
