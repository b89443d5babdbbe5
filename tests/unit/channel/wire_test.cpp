// The encoding of messages reads back, and rejects all that it did not write.
#include "channel/wire.hpp"

#include <gtest/gtest.h>

#include <limits>

namespace relay::wire {
namespace {

struct Sample {
  int number = 0;
  std::uint64_t wide = 0;
  std::vector<std::string> words;
  std::optional<bool> flag;
  std::variant<int, std::string> either;

  static auto fields(auto& self) {
    return std::tie(self.number, self.wide, self.words, self.flag, self.either);
  }
  bool operator==(const Sample&) const = default;
};

Sample sample() {
  return {-1, std::numeric_limits<std::uint64_t>::max(), {"one", ""}, false, "two"};
}

TEST(Wire, DecodesWhatItEncoded) {
  EXPECT_EQ(decode<Sample>(encode(sample())), sample());
  EXPECT_EQ(decode<Sample>(encode(Sample{})), Sample{});
}

TEST(Wire, RejectsEveryTruncationAndAnyTrailingByte) {
  Bytes bytes = encode(sample());
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode<Sample>(std::span{bytes}.first(length))) << length;
  }
  bytes.emplace_back();
  EXPECT_FALSE(decode<Sample>(bytes));
}

TEST(Wire, RejectsANumberThatItsFieldCannotHold) {
  EXPECT_FALSE(decode<std::uint16_t>(encode(65536)));
  EXPECT_FALSE(decode<int>(encode(std::uint64_t{1} << 31)));
  EXPECT_FALSE(decode<bool>(encode(2)));
  Bytes past_64_bits = encode(std::numeric_limits<std::uint64_t>::max());
  past_64_bits.back() = std::byte{3};
  EXPECT_FALSE(decode<std::uint64_t>(past_64_bits));
}

TEST(Wire, RejectsALengthPastTheEnd) {
  const Bytes huge = encode(std::uint64_t{1} << 60);
  EXPECT_FALSE(decode<std::string>(huge));
  EXPECT_FALSE(decode<std::vector<int>>(huge));
}

TEST(Wire, RejectsAnUnknownAlternative) {
  using Two = std::variant<int, long>;
  using Three = std::variant<int, long, short>;
  EXPECT_FALSE(decode<Two>(encode(Three{short{1}})));
}

}  // namespace
}  // namespace relay::wire
