#include "state/delta.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "relay/updates/key.hpp"

namespace relay::state {
namespace {

using detail::Bytes;

constexpr std::size_t word_bytes = 8;
constexpr std::size_t block_bytes = 64 * word_bytes;

std::string noise(std::size_t size) {
  std::string bytes(size, 0);
  std::uint64_t count = 0;
  std::ranges::generate(bytes, [&] { return static_cast<char>(detail::hash_key(++count)); });
  return bytes;
}

std::string with_changes(std::string bytes, std::size_t first, std::size_t stride) {
  for (std::size_t at = first; at < bytes.size(); at += stride) ++bytes[at];
  return bytes;
}

Bytes delta_of(std::string_view shard, const ChangedWords& changes) {
  Bytes delta;
  append_delta(delta, shard, changes);
  return delta;
}

std::string applied(std::string_view base, std::string_view delta) {
  Bytes shard{"what a spare buffer happens to hold"};
  apply_delta(base, delta, shard);
  return std::string{shard};
}

TEST(Delta, GivesTheShardBackWhereverAByteHasChanged) {
  const std::string base = noise(2 * block_bytes + 13);
  for (std::size_t at = 0; at < base.size(); ++at) {
    const std::string shard = with_changes(base, at, base.size());
    ASSERT_EQ(applied(base, delta_of(shard, find_changes(base, shard).value())), shard) << at;
  }
}

TEST(Delta, TakesAWordForEachChangeAndOneForEachBlock) {
  const std::string base = noise(100 * block_bytes);
  const std::string shard = with_changes(base, 3, 2 * word_bytes);
  const Bytes delta = delta_of(shard, find_changes(base, shard).value());
  EXPECT_EQ(delta.size(), shard.size() / 2 + (100 + 1) * word_bytes);
  EXPECT_EQ(applied(base, delta), shard);
}

TEST(Delta, IsNotMadeOfAnotherSizeOrOfMostlyChangesOrOfNextToNothing) {
  const std::string base = noise(100 * block_bytes);
  EXPECT_FALSE(find_changes(base, base + 'x'));
  EXPECT_FALSE(find_changes(base, with_changes(base, 0, word_bytes + 1)));
  EXPECT_FALSE(find_changes("short", "short"));
  EXPECT_FALSE(find_changes("", ""));
}

TEST(Delta, CoversTwoStepsWithoutTheFirstShard) {
  const std::string first = noise(20 * block_bytes);
  const std::string second = with_changes(first, 0, 100);
  const std::string third = with_changes(second, 50, 300);
  ChangedWords changes = find_changes(second, third).value();
  add_changes(changes, find_changes(first, second).value());
  EXPECT_EQ(applied(first, delta_of(third, changes)), third);
}

TEST(Delta, IsRefusedForAnotherBaseOrIfItIsCutShort) {
  const std::string base = noise(2 * block_bytes + 13);
  const std::string shard = with_changes(base, 0, 100);
  const Bytes delta = delta_of(shard, find_changes(base, shard).value());
  EXPECT_THROW(applied(with_changes(base, 50, base.size()), delta), Error);
  for (std::size_t size = 0; size < delta.size(); ++size) {
    EXPECT_THROW(applied(base, std::string_view{delta}.substr(0, size)), Error) << size;
  }
}

}  // namespace
}  // namespace relay::state
