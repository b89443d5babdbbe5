// A control message is believed only whole, once, in its turn, and under its own key.
#include "channel/message_mac.hpp"

#include <gtest/gtest.h>

#include "channel/wire.hpp"

namespace relay {
namespace {

MessageMac mac_of(const char* secret) {
  return MessageMac{Secret{secret}.key()};
}

wire::Bytes seal(MessageMac& writer) {
  wire::Bytes message(message_header_bytes + 30, std::byte{7});
  writer.seal(message);
  return message;
}

bool is_believed(MessageMac& reader, const wire::Bytes& message) {
  const auto header = reader.check_header(message);
  return header && reader.check_payload(*header, std::span{message}.subspan(message_header_bytes));
}

TEST(MessageMac, AnyFlippedBitIsCaughtAndOneInTheLengthBeforeThePayloadIsRead) {
  MessageMac writer = mac_of("sesame");
  const wire::Bytes intact = seal(writer);
  for (std::size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    wire::Bytes message = intact;
    message[bit / 8] ^= std::byte{1} << (bit % 8);
    MessageMac reader = mac_of("sesame");
    const bool is_of_the_length = bit / 8 < offsetof(MessageHeader, payload_tag);
    EXPECT_NE(reader.check_header(message).has_value(), is_of_the_length) << bit;
    EXPECT_FALSE(is_believed(reader, message)) << bit;
  }
}

TEST(MessageMac, AMessageIsBelievedOnlyOnceInItsTurnAndUnderItsOwnKey) {
  MessageMac writer = mac_of("sesame");
  const wire::Bytes first = seal(writer);
  const wire::Bytes second = seal(writer);
  MessageMac stranger = mac_of("barley");
  EXPECT_FALSE(is_believed(stranger, first));

  MessageMac reader = mac_of("sesame");
  EXPECT_FALSE(is_believed(reader, second));
  EXPECT_TRUE(is_believed(reader, first));
  EXPECT_FALSE(is_believed(reader, first));
  EXPECT_TRUE(is_believed(reader, second));
}

// Two tags under one nonce would give away Poly1305's key for it.
TEST(MessageMac, TheTwoTagsOfAMessageDifferEvenOverTheSameBytes) {
  wire::Bytes message(message_header_bytes + 4);
  message[message_header_bytes] = std::byte{4};
  mac_of("sesame").seal(message);
  const MessageHeader header = mac_of("sesame").check_header(message).value();
  EXPECT_NE(header.length_tag, header.payload_tag);
}

}  // namespace
}  // namespace relay
