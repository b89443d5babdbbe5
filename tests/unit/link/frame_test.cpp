// A frame is accepted only whole, once, and in its turn.
#include "link/frame.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace relay {
namespace {

using Frame = std::vector<std::byte>;

Frame seal(FrameSequence& writer) {
  Frame frame(frame_header_bytes + 300, std::byte{7});
  writer.seal(frame, /*epoch=*/5, /*item_bytes=*/16);
  return frame;
}

bool is_accepted(FrameSequence& reader, const Frame& frame) {
  const auto header = reader.check_header(frame);
  return header && reader.check_payload(*header, std::span{frame}.subspan(frame_header_bytes));
}

TEST(Frame, CarriesItsSizeEpochAndItemSize) {
  FrameSequence writer{1};
  const auto header = FrameSequence{1}.check_header(seal(writer));
  ASSERT_TRUE(header);
  EXPECT_EQ(header->payload_bytes, 300U);
  EXPECT_EQ(header->epoch, 5U);
  EXPECT_EQ(header->item_bytes, 16U);
}

TEST(Frame, AnyFlippedBitIsCaughtAndOneInTheHeaderBeforeThePayloadIsRead) {
  FrameSequence writer{1};
  const Frame intact = seal(writer);
  for (std::size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    Frame frame = intact;
    frame[bit / 8] ^= std::byte{1} << (bit % 8);
    FrameSequence reader{1};
    EXPECT_EQ(reader.check_header(frame).has_value(), bit / 8 >= frame_header_bytes) << bit;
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

}  // namespace
}  // namespace relay
