#include "channel/frame.hpp"

#include <sodium.h>

#include "channel/checksum.hpp"

namespace relay {

FrameSequence::FrameSequence(std::uint64_t key_low, std::uint64_t key_high)
    : key_{key_low, key_high}, seed_(derive(Use::seed)[0]), masks_(derive(Use::masks)) {}

void FrameSequence::continue_on(const FrameSequence& next) {
  const std::uint64_t seed = seed_;
  *this = next;
  seed_ = seed;
}

std::uint64_t FrameSequence::checksum_of_block(std::span<const std::byte> block) const {
  return checksum(block, seed_);
}

void FrameSequence::seal(FrameHeader& header, FramePayload payload,
                         const BlockChecksums& checksums) {
  header.blocks = static_cast<std::uint8_t>(payload.size());
  for (std::size_t block = 0; block < payload.size(); ++block) {
    header.block_bytes[block] = static_cast<std::uint32_t>(payload[block].size());
  }
  header.payload_checksum = checksum_of(checksums);
  header.header_checksum = checksum_of(header);
  move_on();
}

bool FrameSequence::check_header(const FrameHeader& header) const {
  return header.header_checksum == checksum_of(header);
}

bool FrameSequence::check_payload(const FrameHeader& header, FramePayload payload) {
  if (header.payload_checksum != checksum_of(checksums_of(payload))) return false;
  move_on();
  return true;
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

BlockChecksums FrameSequence::checksums_of(FramePayload payload) const {
  BlockChecksums checksums{};
  for (std::size_t block = 0; block < payload.size(); ++block) {
    checksums[block] = checksum_of_block(payload[block]);
  }
  return checksums;
}

std::uint64_t FrameSequence::checksum_of(const BlockChecksums& checksums) const {
  return checksum(std::as_bytes(std::span{checksums}), seed_) ^ masks_[0];
}

std::uint32_t FrameSequence::checksum_of(const FrameHeader& header) const {
  const auto covered =
      std::as_bytes(std::span{&header, 1}).first(offsetof(FrameHeader, header_checksum));
  return static_cast<std::uint32_t>(checksum(covered, seed_) ^ masks_[1]);
}

}  // namespace relay
