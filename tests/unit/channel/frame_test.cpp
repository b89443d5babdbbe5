// A frame is accepted only whole, once, and in its turn.
#include "channel/frame.hpp"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "../frames.hpp"
#include "channel/checksum.hpp"

namespace relay {
namespace {

using test::header_of;
using Frame = test::Bytes;

constexpr std::size_t first_block_bytes = 200;

Frame seal(FrameSequence& writer) {
  return test::sealed(writer, {.epoch = 5, .item_bytes = 16},
                      {Frame(first_block_bytes, std::byte{7}), Frame(100, std::byte{8})});
}

bool is_accepted(FrameSequence& reader, Frame frame) {
  const auto payload = std::span{frame}.subspan(frame_header_bytes);
  const std::array blocks{payload.first(first_block_bytes), payload.subspan(first_block_bytes)};
  return reader.check_header(header_of(frame)) && reader.check_payload(header_of(frame), blocks);
}

TEST(Frame, CarriesItsSizesEpochAndItemSize) {
  FrameSequence writer{1};
  const FrameHeader header = header_of(seal(writer));
  ASSERT_TRUE(FrameSequence{1}.check_header(header));
  EXPECT_EQ(header.blocks, 2);
  EXPECT_EQ(header.block_bytes, (decltype(header.block_bytes){first_block_bytes, 100}));
  EXPECT_EQ(header.epoch, 5U);
  EXPECT_EQ(header.item_bytes, 16U);
}

TEST(Frame, BlocksThatHaveChangedPlacesAreCaught) {
  Frame one(100, std::byte{1});
  Frame other(100, std::byte{2});
  FrameHeader header;
  FrameSequence{1}.seal(header, std::array<std::span<std::byte>, 2>{one, other});
  EXPECT_FALSE(
      FrameSequence{1}.check_payload(header, std::array<std::span<std::byte>, 2>{other, one}));
}

TEST(Frame, AnyFlippedBitIsCaughtAndOneInTheHeaderBeforeThePayloadIsRead) {
  FrameSequence writer{1};
  const Frame intact = seal(writer);
  for (std::size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    Frame frame = intact;
    frame[bit / 8] ^= std::byte{1} << (bit % 8);
    FrameSequence reader{1};
    EXPECT_EQ(reader.check_header(header_of(frame)), bit / 8 >= frame_header_bytes) << bit;
    EXPECT_FALSE(is_accepted(reader, frame)) << bit;
  }
}

TEST(Frame, IsAcceptedOnlyOnceInItsTurnAndOnItsOwnConnection) {
  FrameSequence writer{1};
  const Frame first = seal(writer);
  const Frame second = seal(writer);
  FrameSequence stranger{1000};
  EXPECT_FALSE(is_accepted(stranger, first));

  FrameSequence reader{1};
  EXPECT_FALSE(is_accepted(reader, second));
  EXPECT_TRUE(is_accepted(reader, first));
  EXPECT_FALSE(is_accepted(reader, first));
  EXPECT_TRUE(is_accepted(reader, second));
}

/// Undoes the last steps of XXH3 on up to three bytes.
std::uint64_t unmix(std::uint64_t value) {
  const auto inverse_of = [](std::uint64_t odd) {
    std::uint64_t inverse = odd;
    while (inverse * odd != 1) inverse *= 2 - inverse * odd;
    return inverse;
  };
  value = (value ^ value >> 32) * inverse_of(0x165667B19E3779F9);
  value = (value ^ value >> 29 ^ value >> 58) * inverse_of(0xC2B2AE3D27D4EB4F);
  return value ^ value >> 33;
}

/// The seed under which one byte of zero has that checksum.
std::uint64_t seed_behind(std::uint64_t checksum_of_zero) {
  constexpr std::uint64_t length_mark = 1 << 8;
  const std::uint64_t constant = unmix(checksum(Frame(1), 0)) ^ length_mark;
  return (unmix(checksum_of_zero) ^ length_mark) - constant;
}

TEST(Frame, AChecksumCannotBeRunBackwardsToAKey) {
  ASSERT_EQ(seed_behind(checksum(Frame(1), 12345)), 12345U);
  FrameSequence writer{12345};
  std::set<std::uint64_t> leading_bits;
  for (int count = 0; count < 20; ++count) {
    const FrameHeader header = header_of(test::sealed(writer, {}, {Frame(1)}));
    // A seed that stayed the same, or merely counted, would show in every frame.
    EXPECT_TRUE(leading_bits.insert(seed_behind(header.payload_checksum) >> 16).second);
  }
}

}  // namespace
}  // namespace relay
