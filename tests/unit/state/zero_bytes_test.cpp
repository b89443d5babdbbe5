// Bytes come back as they were, and small numbers take little room.
#include "state/zero_bytes.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <vector>

namespace relay::state {
namespace {

TEST(ZeroBytes, ComeBackInEveryPlaceAndAtEveryLength) {
  for (int length = 0; length <= 10; ++length) {
    for (int places = 0; places < 1 << length; ++places) {
      detail::Bytes bytes(length, 0);
      for (int index = 0; index < length; ++index) {
        if ((places >> index & 1) != 0) bytes[index] = static_cast<char>(255 - 20 * index);
      }
      ASSERT_EQ(restore_zero_bytes(drop_zero_bytes(bytes)), bytes);
    }
  }
}

TEST(ZeroBytes, AWordOfTwoBytesTakesThree) {
  const detail::Bytes words = detail::encode(std::vector<std::uint64_t>(999, 12345));
  EXPECT_EQ(drop_zero_bytes(words).size(), 8U + 3 * 1000);
}

TEST(ZeroBytes, AShortenedRecordIsRefused) {
  detail::Bytes packed = drop_zero_bytes("inventory");
  packed.pop_back();
  EXPECT_THROW(restore_zero_bytes(packed), Error);
}

}  // namespace
}  // namespace relay::state
