// The two ends of a run may have different processors, so all kernels must agree to the bit.
#include "updates/run_kernels.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
using Bytes = std::array<std::byte, 2048>;

/// Word i has `bits` random bits, and a bucket that never falls above them.
void expect_round_trip(const RunKernels& writer, const RunKernels& reader, std::size_t count,
                       int bits, std::mt19937_64& random) {
  std::vector<Word> words(count);
  std::array<std::uint8_t, 768> marks{};
  Word bucket = 0;
  for (std::size_t index = 0; index < count; ++index) {
    bucket = std::min<Word>(bucket + random() % 3, 255);
    words[index] = bucket << bits | random() >> (64 - bits);
    marks[bucket + index] = 1;
  }
  const std::size_t mark_bytes = (bucket + count + 7) / 8;
  Bytes bytes;
  bytes.fill(std::byte{0xff});
  writer.write_marks(marks.data(), mark_bytes, bytes.data());
  writer.pack(words.data(), count, bits, &bytes[mark_bytes]);

  std::vector<std::uint16_t> places(count + 1 + RunKernels::slack_places);
  EXPECT_FALSE(reader.read_marks(bytes.data(), mark_bytes, count - 1, places.data()));
  EXPECT_FALSE(reader.read_marks(bytes.data(), mark_bytes, count + 1, places.data()));
  ASSERT_TRUE(reader.read_marks(bytes.data(), mark_bytes, count, places.data()));
  std::vector<Word> read(count + RunKernels::slack_words);
  reader.unpack(&bytes[mark_bytes], places.data(), count, bits, 0, read.data());
  read.resize(count);
  ASSERT_EQ(read, words) << count << " of " << bits << " bits";

  writer.hash(read.data(), count);
  EXPECT_EQ(read.back(), hash_key(words.back()));
  reader.unhash(read.data(), count);
  EXPECT_EQ(read, words);
}

TEST(RunKernels, EachReadsWhatEachWrites) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const RunKernels* const writer : RunKernels::possible()) {
    for (const RunKernels* const reader : RunKernels::possible()) {
      for (int bits = 8; bits <= 56; ++bits) {
        for (const std::size_t count : {1, 7, 8, 9, 100, 255}) {
          expect_round_trip(*writer, *reader, count, bits, random);
        }
      }
    }
  }
}

TEST(RunKernels, EachSortsAndFindsRangesForAnyCount) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const RunKernels* const kernels : RunKernels::possible()) {
    for (std::size_t count = 1; count <= 255; ++count) {
      const int bits = 16 + static_cast<int>(random() % 41);
      const Word first = random() >> 1;
      std::vector<Word> expected(count);
      std::ranges::generate(expected, [&] { return random() >> (64 - bits); });
      expected.front() = (Word{1} << bits) - 1;
      for (Word left = random() % count; left > 0; --left) {
        expected[random() % count] = expected[random() % count / 8];
      }
      std::vector<Word> numbers = expected;
      for (Word& number : numbers) number += first;
      std::ranges::stable_sort(expected, {}, [&](Word word) { return word << (64 - bits) >> 40; });
      std::vector<Word> distinct(count + RunKernels::slack_words);
      const auto twins = kernels->sort(numbers.data(), count, first, bits, distinct.data());
      for (std::size_t place = 0, kept = 0; place < 64 * twins.size(); ++place) {
        const bool is_twin = place > 0 && place < count && expected[place] == expected[place - 1];
        ASSERT_EQ((twins[place / 64] >> place % 64 & 1) != 0, is_twin);
        if (place >= count || is_twin) continue;
        ASSERT_EQ(distinct[kept++], expected[place]) << count << " of " << bits << " bits";
      }

      const auto range_count = static_cast<std::uint32_t>(1 + random() % (1 << 26));
      std::vector<std::int32_t> ranges(count);
      kernels->find_ranges(numbers.data(), count, range_count, ranges.data());
      for (std::size_t index = 0; index < count; ++index) {
        ASSERT_EQ(ranges[index], range_of(hash_key(numbers[index]), range_count));
      }
    }
  }
}

}  // namespace
}  // namespace relay::detail
