// Who shares the bytes of a long list, and when they are copied.
#include "relay/updates/detail/growing_bytes.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace relay::detail {
namespace {

void append(GrowingBytes& bytes, std::size_t count, std::byte value) {
  std::fill_n(bytes.make_room(count), count, value);
  bytes.grow(count);
}

TEST(GrowingBytes, AViewThatIsKeptCostsNoCopyWhileThereIsRoom) {
  GrowingBytes bytes;
  append(bytes, 100, std::byte{1});
  const auto owner = bytes.owner();
  const auto view = bytes.view();

  append(bytes, 100, std::byte{2});
  EXPECT_EQ(bytes.view().data(), view.data());

  append(bytes, std::size_t{16} << 20, std::byte{3});
  EXPECT_EQ(std::ranges::count(view, std::byte{1}), 100);
  EXPECT_EQ(std::ranges::count(bytes.view(), std::byte{2}), 100);
}

TEST(GrowingBytes, CopiesGrowApart) {
  GrowingBytes first;
  append(first, 100, std::byte{1});
  GrowingBytes second = first;
  append(first, 1, std::byte{2});
  append(second, 1, std::byte{3});
  EXPECT_EQ(first.view().back(), std::byte{2});
  EXPECT_EQ(second.view().back(), std::byte{3});
  EXPECT_EQ(std::ranges::count(first.view(), std::byte{1}), 100);
}

}  // namespace
}  // namespace relay::detail
