// Keys of one word whose hashes lie in one of at least 4,096 equal ranges, or bins, in fewer bits
// than they have apart. Their hashes stand for them. The bin says the uppermost 12 bits, and the
// order of the hashes nearly says the next four, as in the code of Elias and Fano.
// See journal/291-bundles-without-a-switch.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace relay::detail {

class KeyBundle {
 public:
  static constexpr std::size_t keys = 32;
  static constexpr std::uint64_t fewest_bins = 1 << 12;
  static constexpr std::uint64_t most_bins = 1 << 17;
  using Words = std::array<std::uint64_t, keys>;

  /// The hashes are from hash_key(), and range_of(hash, bins) is `bin` for each.
  static KeyBundle encode(const Words& hashes, std::uint64_t bin, std::uint64_t bins);
  /// The keys themselves, in any order.
  Words decode(std::uint64_t bins) const;

 private:
  /// Hash i, in the order of those four bits, sets the bit at their value plus i. Above is the bin.
  std::uint64_t marks_and_bin_;
  std::array<std::uint32_t, keys> lows_;
  std::array<std::uint16_t, keys> middles_;
};

}  // namespace relay::detail
