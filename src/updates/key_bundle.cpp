#include "relay/updates/detail/key_bundle.hpp"

#include <bit>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

constexpr int unsorted_bits = 48;
constexpr std::size_t buckets = 16;
constexpr int mark_bits = KeyBundle::keys + buckets - 1;
static_assert(KeyBundle::most_bins == std::uint64_t{1} << (64 - mark_bits));

/// A count for each bucket, in one register.
using Counts [[gnu::vector_size(buckets)]] = std::uint8_t;
using CountArray = std::array<std::uint8_t, buckets>;
struct Tally {
  Counts counts;
};

constexpr std::array<CountArray, buckets> one_in_bucket = [] {
  std::array<CountArray, buckets> ones{};
  for (std::size_t bucket = 0; bucket < buckets; ++bucket) ones[bucket][bucket] = 1;
  return ones;
}();

/// A multiplication adds up eight counts at once, since no sum exceeds a byte.
CountArray starts_of(const Tally& tally) {
  auto words = std::bit_cast<std::array<std::uint64_t, buckets / word_bytes>>(tally);
  std::uint64_t before = 0;
  for (std::uint64_t& word : words) {
    const std::uint64_t ends = (word + before) * 0x0101010101010101;
    before = ends >> 56;
    word = ends - word;
  }
  return std::bit_cast<CountArray>(words);
}

}  // namespace

/// A counting sort. Counters in memory would make each key wait for those before it.
KeyBundle KeyBundle::encode(const Words& hashes, std::uint64_t bin, std::uint64_t bins) {
  const std::uint64_t first_hash = first_hash_of(bin, bins);
  const auto bucket_of = [&](std::size_t index) {
    return (hashes[index] - first_hash) >> unsorted_bits;
  };

  std::array<Tally, keys + 1> before;
  Counts counts{};
#pragma GCC unroll 8
  for (std::size_t index = 0; index < keys; ++index) {
    before[index].counts = counts;
    counts += std::bit_cast<Counts>(one_in_bucket[bucket_of(index)]);
  }
  before[keys].counts = counts;
  const CountArray starts = starts_of(before[keys]);

  KeyBundle bundle;
  std::uint64_t marks = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < keys; ++index) {
    const std::uint64_t offset = hashes[index] - first_hash;
    const std::uint64_t bucket = offset >> unsorted_bits;
    const std::uint64_t place = std::uint64_t{starts[bucket]} + before[index].counts[bucket];
    marks |= std::uint64_t{1} << (bucket + place);
    bundle.lows_[place] = static_cast<std::uint32_t>(offset);
    bundle.middles_[place] = static_cast<std::uint16_t>(offset >> 32);
  }
  bundle.marks_and_bin_ = bin << mark_bits | marks;
  return bundle;
}

KeyBundle::Words KeyBundle::decode(std::uint64_t bins) const {
  const std::uint64_t first_hash = first_hash_of(marks_and_bin_ >> mark_bits, bins);
  Words words;
  std::uint64_t marks = marks_and_bin_;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < keys; ++index, marks &= marks - 1) {
    const std::uint64_t bucket = __builtin_ctzll(marks) - index;
    const std::uint64_t middle = middles_[index];
    words[index] =
        word_with_hash(first_hash + (bucket << unsorted_bits | middle << 32 | lows_[index]));
  }
  return words;
}

}  // namespace relay::detail
