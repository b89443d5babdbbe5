// A bundle gives back exactly the keys that went in, among any number of homes.
#include "relay/updates/detail/key_bundle.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>

#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

void expect_round_trip(const KeyBundleCoder& coder, std::uint32_t home, auto make_hash) {
  KeyBundleCoder::Words hashes{};
  std::generate_n(hashes.begin(), coder.keys(), make_hash);
  KeyBundleCoder::Words keys = coder.decode(coder.encode(home, hashes));
  for (std::size_t index = 0; index < coder.keys(); ++index) {
    ASSERT_EQ(range_of(hashes[index], coder.homes()), home);
    keys[index] = hash_key(keys[index]);
  }
  EXPECT_TRUE(std::is_permutation(keys.begin(), keys.begin() + coder.keys(), hashes.begin()))
      << "home " << home << " of " << coder.homes();
}

TEST(KeyBundle, KeepsRandomKeysAndThoseAtTheEndsOfAHome) {
  for (const std::uint32_t homes : {1, 2, 3, 7, 32, 33, 255, 4095, 4096, 4097, 128'000, 1 << 20}) {
    const KeyBundleCoder coder{homes};
    std::mt19937_64 random{homes};
    for (const std::uint32_t home : {0U, homes / 3, homes / 2, homes - 1}) {
      const std::uint64_t first = first_hash_of(home, homes);
      const std::uint64_t last = first_hash_of(home + 1, homes) - 1;
      std::uniform_int_distribution<std::uint64_t> within{first, last};
      expect_round_trip(coder, home, [&] { return first; });
      expect_round_trip(coder, home, [&] { return last; });
      for (int round = 0; round < 50; ++round) {
        expect_round_trip(coder, home, [&] { return random() % 2 == 0 ? first : last; });
        expect_round_trip(coder, home, [&] { return within(random); });
      }
    }
  }
}

TEST(KeyBundle, TakesSixBytesAndAQuarterForAKeyAmong4096Homes) {
  EXPECT_EQ(4 * sizeof(KeyBundle), 25 * KeyBundleCoder{4096}.keys());
}

}  // namespace
}  // namespace relay::detail
