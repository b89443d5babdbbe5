#include "relay/updates/detail/key_bundle.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

constexpr int half_bits = 32;
constexpr int sorted_bits = 5;
/// Bits are read and written a word at a time.
using PaddedRest = std::array<std::byte, sizeof(KeyBundle::rest) + word_bytes>;
using Buckets = std::array<std::uint8_t, std::size_t{1} << sorted_bits>;

/// A multiplication adds up eight counts at once, since no sum exceeds a byte.
Buckets starts_of(const Buckets& counts) {
  auto words = std::bit_cast<std::array<std::uint64_t, sizeof(Buckets) / word_bytes>>(counts);
  std::uint64_t before = 0;
  for (std::uint64_t& word : words) {
    const std::uint64_t ends = (word + before) * 0x0101010101010101;
    before = ends >> 56;
    word = ends - word;
  }
  return std::bit_cast<Buckets>(words);
}

}  // namespace

KeyBundleCoder::KeyBundleCoder(std::uint64_t homes)
    : homes_(homes),
      middle_bits_(static_cast<int>(std::bit_width(UINT32_MAX / homes)) - sorted_bits),
      keys_(std::min(KeyBundle::most_keys,
                     8 * sizeof(KeyBundle::rest) / (half_bits + middle_bits_))) {}

KeyBundle KeyBundleCoder::encode(std::uint32_t home, const Words& hashes) const {
  const std::uint64_t first_hash = first_hash_of(home, homes_);
  const std::size_t count = keys_;
  const int middle_bits = middle_bits_;
  const auto bucket_of = [&](std::uint64_t offset) { return offset >> (half_bits + middle_bits); };

  Buckets buckets{};
  for (std::size_t index = 0; index < count; ++index)
    ++buckets[bucket_of(hashes[index] - first_hash)];
  buckets = starts_of(buckets);
  Words sorted;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t offset = hashes[index] - first_hash;
    sorted[buckets[bucket_of(offset)]++] = offset;
  }

  PaddedRest rest{};
  std::byte* next = rest.data() + count * sizeof(std::uint32_t);
  std::uint64_t marks = 0;
  std::uint64_t unwritten = 0;
  unsigned unwritten_bits = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t offset = sorted[index];
    marks |= std::uint64_t{1} << (bucket_of(offset) + index);
    std::memcpy(&rest[index * sizeof(std::uint32_t)], &offset, sizeof(std::uint32_t));
    unwritten |= (offset >> half_bits & ((1U << middle_bits) - 1)) << unwritten_bits;
    unwritten_bits += middle_bits;
    std::memcpy(next, &unwritten, sizeof unwritten);
    next += unwritten_bits / 8;
    unwritten >>= unwritten_bits / 8 * 8;
    unwritten_bits %= 8;
  }
  KeyBundle bundle;
  bundle.marks = marks;
  bundle.home = home;
  std::memcpy(bundle.rest.data(), rest.data(), sizeof bundle.rest);
  return bundle;
}

KeyBundleCoder::Words KeyBundleCoder::decode(const KeyBundle& bundle) const {
  const std::uint64_t first_hash = first_hash_of(bundle.home, homes_);
  const std::size_t count = keys_;
  const int middle_bits = middle_bits_;
  PaddedRest rest{};
  std::memcpy(rest.data(), bundle.rest.data(), sizeof bundle.rest);

  Words keys;
  std::uint64_t marks = bundle.marks;
  std::size_t bit = count * half_bits;
  for (std::size_t index = 0; index < count; ++index, marks &= marks - 1, bit += middle_bits) {
    const std::uint64_t bucket = std::countr_zero(marks) - index;
    const std::uint64_t middle = read_word(&rest[bit / 8]) >> bit % 8 & ((1U << middle_bits) - 1);
    const auto lower = static_cast<std::uint32_t>(read_word(&rest[index * sizeof(std::uint32_t)]));
    keys[index] =
        word_with_hash(first_hash + ((bucket << middle_bits | middle) << half_bits | lower));
  }
  return keys;
}

}  // namespace relay::detail
