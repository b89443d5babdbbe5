// A bundle gives back exactly the keys that went in, among any number of bins.
#include "relay/updates/detail/key_bundle.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <random>

#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

void expect_round_trip(std::uint32_t bin, std::uint32_t bins, auto make_hash) {
  KeyBundle::Words hashes{};
  std::ranges::generate(hashes, make_hash);
  KeyBundle::Words keys = KeyBundle::encode(hashes, bin, bins).decode(bins);
  for (std::size_t index = 0; index < KeyBundle::keys; ++index) {
    ASSERT_EQ(range_of(hashes[index], bins), bin);
    keys[index] = hash_key(keys[index]);
  }
  EXPECT_TRUE(std::ranges::is_permutation(keys, hashes)) << "bin " << bin << " of " << bins;
}

TEST(KeyBundle, KeepsRandomKeysAndThoseAtTheEndsOfABin) {
  for (const std::uint32_t bins : {4096, 4097, 6144, 8190, 8192, 128'000, 1 << 17}) {
    std::mt19937_64 random{bins};
    for (const std::uint32_t bin : {0U, bins / 3, bins / 2, bins - 1}) {
      const std::uint64_t first = first_hash_of(bin, bins);
      const std::uint64_t last = first_hash_of(bin + 1, bins) - 1;
      std::uniform_int_distribution<std::uint64_t> within{first, last};
      expect_round_trip(bin, bins, [&] { return first; });
      expect_round_trip(bin, bins, [&] { return last; });
      for (int round = 0; round < 50; ++round) {
        expect_round_trip(bin, bins, [&] { return random() % 2 == 0 ? first : last; });
        expect_round_trip(bin, bins, [&] { return within(random); });
      }
    }
  }
}

TEST(KeyBundle, TakesSixBytesAndAQuarterForAKey) {
  EXPECT_EQ(4 * sizeof(KeyBundle), 25 * KeyBundle::keys);
}

}  // namespace
}  // namespace relay::detail
