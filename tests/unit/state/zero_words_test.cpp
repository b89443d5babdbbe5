#include "state/zero_words.hpp"

#include <gtest/gtest.h>

#include <string>

namespace relay::state {
namespace {

constexpr std::size_t word_bytes = 8;
constexpr std::size_t block_bytes = 64 * word_bytes;

std::string with_ones(std::size_t size, std::size_t first, std::size_t stride) {
  std::string bytes(size, 0);
  for (std::size_t at = first; at < size; at += stride) bytes[at] = 1;
  return bytes;
}

std::string unpacked(std::size_t size, std::string_view packed) {
  detail::Bytes bytes{"what a spare buffer happens to hold"};
  put_back_zeros(size, packed, bytes);
  return std::string{bytes};
}

TEST(ZeroWords, ComeBackWhereverAByteIsSet) {
  constexpr std::size_t size = 2 * block_bytes + 13;
  for (std::size_t at = 0; at < size; ++at) {
    const std::string bytes = with_ones(size, at, size);
    ASSERT_EQ(unpacked(size, leave_out_zeros(bytes).value()), bytes) << at;
  }
}

TEST(ZeroWords, LeaveAWordForEachOtherAndOneForEachBlock) {
  const std::string bytes = with_ones(100 * block_bytes, 3, 2 * word_bytes);
  EXPECT_EQ(leave_out_zeros(bytes).value().size(), bytes.size() / 2 + 100 * word_bytes);
}

TEST(ZeroWords, StayAmongMostlyOthersOrNextToNothing) {
  EXPECT_FALSE(leave_out_zeros(with_ones(100 * block_bytes, 0, word_bytes + 1)));
  EXPECT_FALSE(leave_out_zeros(std::string(5, 0)));
  EXPECT_FALSE(leave_out_zeros(""));
}

TEST(ZeroWords, AreNotPutBackIntoBytesOfAnotherLength) {
  const std::string bytes = with_ones(2 * block_bytes + 13, 0, 100);
  const detail::Bytes packed = leave_out_zeros(bytes).value();
  EXPECT_THROW(unpacked(bytes.size(), packed + 'x'), Error);
  for (std::size_t size = 0; size < packed.size(); ++size) {
    EXPECT_THROW(unpacked(bytes.size(), std::string_view{packed}.substr(0, size)), Error) << size;
  }
}

}  // namespace
}  // namespace relay::state
