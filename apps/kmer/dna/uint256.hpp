// An unsigned integer of 256 bits, with only the operations that k-mers need.
#pragma once

#include <array>
#include <compare>
#include <concepts>
#include <cstdint>

namespace kmer {

class Uint256 {
 public:
  using Limb = std::uint64_t;

  Uint256() = default;
  /// Implicit, as between the built-in integers.
  constexpr Uint256(Limb lowest) : limbs_{lowest, 0, 0, 0} {}
  constexpr Uint256(Limb lowest, Limb low, Limb high, Limb highest)
      : limbs_{lowest, low, high, highest} {}

  template <typename LimbAt>
  static constexpr Uint256 by_limb(LimbAt limb_at) {
    return {limb_at(0), limb_at(1), limb_at(2), limb_at(3)};
  }

  constexpr Limb operator[](int at) const { return limbs_[at]; }
  constexpr __uint128_t low() const { return __uint128_t{limbs_[1]} << 64 | limbs_[0]; }
  constexpr __uint128_t high() const { return __uint128_t{limbs_[3]} << 64 | limbs_[2]; }

  template <std::integral Smaller>
  constexpr explicit operator Smaller() const {
    return static_cast<Smaller>(limbs_[0]);
  }

  constexpr Uint256 operator~() const {
    return by_limb([&](int at) { return ~limbs_[at]; });
  }

  friend constexpr Uint256 operator|(const Uint256& one, const Uint256& other) {
    return by_limb([&](int at) { return one[at] | other[at]; });
  }

  friend constexpr Uint256 operator&(const Uint256& one, const Uint256& other) {
    return by_limb([&](int at) { return one[at] & other[at]; });
  }

  [[gnu::always_inline]] friend constexpr Uint256 operator<<(Uint256 word, std::uint64_t bits) {
    if ((bits & 128) != 0) word = {0, 0, word[0], word[1]};
    if ((bits & 64) != 0) word = {0, word[0], word[1], word[2]};
    const auto joined = [bits](Limb own, Limb lower) {
      return own << bits % 64 | lower >> 1 >> ~bits % 64;
    };
    return {joined(word[0], 0), joined(word[1], word[0]), joined(word[2], word[1]),
            joined(word[3], word[2])};
  }

  [[gnu::always_inline]] friend constexpr Uint256 operator>>(Uint256 word, std::uint64_t bits) {
    if ((bits & 128) != 0) word = {word[2], word[3], 0, 0};
    if ((bits & 64) != 0) word = {word[1], word[2], word[3], 0};
    const auto joined = [bits](Limb own, Limb higher) {
      return own >> bits % 64 | higher << 1 << ~bits % 64;
    };
    return {joined(word[0], word[1]), joined(word[1], word[2]), joined(word[2], word[3]),
            joined(word[3], 0)};
  }

  friend constexpr bool operator==(const Uint256& one, const Uint256& other) {
    return ((one[0] ^ other[0]) | (one[1] ^ other[1]) | (one[2] ^ other[2]) |
            (one[3] ^ other[3])) == 0;
  }

  friend constexpr bool operator<(const Uint256& one, const Uint256& other) {
    return one.high() == other.high() ? one.low() < other.low() : one.high() < other.high();
  }

  friend constexpr std::strong_ordering operator<=>(const Uint256& one, const Uint256& other) {
    return one.high() == other.high() ? one.low() <=> other.low() : one.high() <=> other.high();
  }

 private:
  /// The lowest first, as the bytes of a built-in integer are.
  std::array<Limb, 4> limbs_;
};

}  // namespace kmer
