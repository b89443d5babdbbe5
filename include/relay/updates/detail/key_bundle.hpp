// Keys of one word that have one home, in fewer bits than they have apart. Their hashes stand for
// them. The home says the uppermost bits, and the order of the hashes nearly says the next five, as
// in the code of Elias and Fano. See journal/148-counts-in-bundles.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace relay::detail {

struct KeyBundle {
  static constexpr std::size_t most_keys = 32;

  /// Hash i, in the order of those five bits, sets the bit at their value plus i.
  std::uint64_t marks;
  std::uint32_t home;
  /// The lower half of each hash, and then the rest of each. Among 4,096 homes, 32 fit exactly.
  std::array<std::byte, 188> rest;
};

class KeyBundleCoder {
 public:
  using Words = std::array<std::uint64_t, KeyBundle::most_keys>;

  explicit KeyBundleCoder(std::uint64_t homes);

  std::uint64_t homes() const { return homes_; }
  /// Every bundle has this many.
  std::size_t keys() const { return keys_; }

  /// Of the first keys() hashes, which are from hash_key() and all of that home.
  KeyBundle encode(std::uint32_t home, const Words& hashes) const;
  /// The keys themselves, in any order.
  Words decode(const KeyBundle& bundle) const;

 private:
  std::uint64_t homes_;
  /// Of a hash, between its lower half and the five bits.
  int middle_bits_;
  std::size_t keys_;
};

}  // namespace relay::detail
