// A run gives back exactly the counts that went in, in any bin, and other bytes do no harm.
#include "updates/key_run.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <random>
#include <vector>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/record_kind.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
using Counts = std::map<Word, Word>;

constexpr std::size_t record_bytes = 16;

Counts counts_in(const KeyRun::Bytes& bytes, std::size_t size, Bin bin, Word homes) {
  Counts counts;
  if (range_of(hash_key(read_word(bytes.data())), bin.count) == bin.index) {
    for (std::size_t at = 0; at < size; at += record_bytes) {
      counts[hash_key(read_word(&bytes[at]))] += read_word(&bytes[at + word_bytes]);
    }
    return counts;
  }
  EXPECT_EQ(static_cast<RecordKind>(bytes[word_bytes]), RecordKind::run);
  EXPECT_LT(size - KeyRun::size_of(read_word(bytes.data()), homes).value(), record_bytes);
  KeyRun run;
  EXPECT_TRUE(run.decode(bytes, homes));
  for (const Word key : std::span{run.keys}.first(run.key_count)) ++counts[hash_key(key)];
  for (const auto [place, more_times] : std::span{run.repeats}.first(run.repeat_count)) {
    counts[hash_key(run.keys[place])] += more_times;
  }
  return counts;
}

/// Returns the bytes that they took.
std::size_t expect_round_trip(Bin bin, Word homes, std::size_t count, auto make_hash) {
  std::vector<Word> hashes(count);
  std::ranges::generate(hashes, make_hash);
  Counts expected;
  for (const Word hash : hashes) ++expected[hash];
  KeyRun::Bytes bytes{};
  const std::size_t size =
      KeyRun::encode(hashes, bin, bin.index == 0 ? ~Word{0} : 0, record_bytes, bytes);
  EXPECT_EQ(counts_in(bytes, size, bin, homes), expected) << bin.index << " of " << bin.count;
  return size;
}

TEST(KeyRun, KeepsAnyNumberOfRandomRepeatedOrExtremeKeys) {
  for (const auto& [homes, bins] : {std::pair<Word, Word>{2, 256},
                                    {257, 257},
                                    {3, 6144},
                                    {4095, 4095},
                                    {4096, 4096},
                                    {1000, 64'000},
                                    {1, Bin::most}}) {
    std::mt19937_64 random{bins};
    for (std::size_t count = 1; count <= KeyRun::most_keys; ++count) {
      const Bin bin{count % 3 == 0 ? random() % bins : (bins - 1) * (count % 3 - 1), bins};
      const Word first = first_hash_of(bin.index, bins);
      const Word last = first_hash_of(bin.index + 1, bins) - 1;
      std::uniform_int_distribution<Word> within{first, last};
      std::vector<Word> few(1 + random() % count);
      std::ranges::generate(few, [&] { return within(random); });
      few.back() = last;
      Word step = 0;
      expect_round_trip(bin, homes, count, [&] { return within(random); });
      expect_round_trip(bin, homes, count, [&] { return few[random() % few.size()]; });
      expect_round_trip(bin, homes, count, [&] { return first + step++ / 2; });
      expect_round_trip(bin, homes, count, [&] { return last - step++; });
      expect_round_trip(bin, homes, count, [&] { return random() % 2 == 0 ? first : last; });
    }
  }
}

TEST(KeyRun, SendsSmallKeysInFewerBitsThanTheyHave) {
  std::mt19937_64 random{1};
  const Bin bin{3, 256};
  for (int bits = 20; bits <= 64; ++bits) {
    const auto in_the_bin = [&] {
      while (true) {
        const Word hash = hash_key(random() >> (64 - bits));
        if (range_of(hash, bin.count) == bin.index) return hash;
      }
    };
    expect_round_trip(bin, 2, 1 + random() % 30, in_the_bin);
    EXPECT_LE(expect_round_trip(bin, 2, 255, in_the_bin), 32 * (std::min(bits, 56) - 5)) << bits;
  }
}

TEST(KeyRun, TakesUnderSixBytesForAKeyAndOneRecordForAHotOne) {
  std::mt19937_64 random{1};
  const auto in_first_bin = [&] { return random() >> 12; };
  EXPECT_LE(expect_round_trip({0, 4096}, 4096, 254, in_first_bin), 254 * 5.8);
  EXPECT_EQ(expect_round_trip({0, 4096}, 4096, 254, [] { return 7; }), record_bytes);
}

TEST(KeyRun, RefusesOrReadsRandomBytesWithinItsBounds) {
  std::mt19937_64 random{1};
  int refused = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    KeyRun::Bytes bytes;
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
    const Word homes = 1 + random() % 300;
    const auto size = KeyRun::size_of(read_word(bytes.data()), homes);
    if (!size) continue;
    ASSERT_LE(*size + 2 * KeyRun::most_record_bytes, bytes.size());
    KeyRun run;
    refused += run.decode(bytes, homes) ? 0 : 1;
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace relay::detail
