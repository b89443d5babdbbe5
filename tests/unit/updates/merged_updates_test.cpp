// A merged update does what its parts would have done, and no other updates are merged.
#include "updates/merged_updates.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <limits>
#include <map>
#include <vector>

#include "relay/updates/hash_set.hpp"

namespace relay::detail {
namespace {

using Key = std::array<std::uint32_t, 3>;
template <typename Operation, typename Value>
using Record = UpdateRecord<Key, Value, is_erasable<Operation>>;
template <typename Operation, typename Value>
constexpr auto rule = merge_rule_for<Record<Operation, Value>, Operation, Value>();

struct Derived : Min {};
static_assert(!rule<Add, double> && !rule<Derived, int> && !rule<Assign, Key>);
static_assert(!rule<Erasable<Add>, int> && !rule<Erasable<Assign>, int>);
static_assert(!rule<Min, std::array<int, 2>>);
static_assert(!merge_rule_for<UpdateRecord<std::array<Key, 2>, int, false>, Add, int>());

template <typename Operation, typename Value>
auto merged(const std::vector<Record<Operation, Value>>& updates) {
  MergedUpdates pending{rule<Operation, Value>.value()};
  for (const auto& update : updates) pending.add(std::as_bytes(std::span{&update, 1}));
  std::map<Key, Record<Operation, Value>> by_key;
  pending.for_each([&](std::span<const std::byte> item) {
    Record<Operation, Value> update{};
    std::memcpy(&update, item.data(), sizeof update);
    EXPECT_TRUE(by_key.emplace(update.local_key, update).second);
  });
  return by_key;
}

template <typename Operation, typename Value>
Value merged_argument(std::initializer_list<Value> arguments) {
  std::vector<Record<Operation, Value>> updates;
  for (const Value argument : arguments) updates.push_back({Key{}, argument});
  return merged<Operation, Value>(updates).at(Key{}).argument;
}

TEST(MergedUpdates, FollowTheOperation) {
  EXPECT_EQ((merged_argument<Add, std::int8_t>({100, 100, -3})), -59);
  EXPECT_EQ(merged_argument<Min>({7, 3, 5}), 3);
  EXPECT_EQ(merged_argument<Min>({7, -3, 5}), -3);
  EXPECT_EQ(merged_argument<Combining<Max>>({-7.F, -3.F, -5.F}), -3.F);
  EXPECT_EQ(merged_argument<Assign>({7, 3, 5}), 5);
}

TEST(MergedUpdates, ANaNHidesNoNumber) {
  constexpr double nan = std::numeric_limits<double>::quiet_NaN();
  EXPECT_EQ(merged_argument<Min>({nan, 2., nan, 3.}), 2);
  EXPECT_EQ(merged_argument<Max>({nan, 2., nan, 1.}), 2);
}

TEST(MergedUpdates, ASetGetsEachKeysLastWord) {
  const auto last = merged<Erasable<Assign>, Present>(
      {{{1, 0, 1}, {}, 0}, {{1, 0, 2}, {}, 1}, {{1, 0, 1}, {}, 1}, {{1, 0, 2}, {}, 0}});
  EXPECT_EQ(last.at({1, 0, 1}).erases, 1);
  EXPECT_EQ(last.at({1, 0, 2}).erases, 0);
}

}  // namespace
}  // namespace relay::detail
