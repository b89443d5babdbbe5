// An unsigned integer of 256 bits, with only the operations that k-mers need.
#pragma once

#include <compare>
#include <concepts>
#include <cstdint>

namespace kmer {

class Uint256 {
 public:
  using Half = __uint128_t;

  Uint256() = default;
  /// Implicit, as between the built-in integers.
  constexpr Uint256(Half low) : low_(low), high_(0) {}
  constexpr Uint256(Half high, Half low) : low_(low), high_(high) {}

  constexpr Half low() const { return low_; }
  constexpr Half high() const { return high_; }

  template <std::integral Smaller>
  constexpr explicit operator Smaller() const {
    return static_cast<Smaller>(low_);
  }

  constexpr Uint256 operator~() const { return {~high_, ~low_}; }

  friend constexpr Uint256 operator|(Uint256 one, Uint256 other) {
    return {one.high_ | other.high_, one.low_ | other.low_};
  }

  friend constexpr Uint256 operator&(Uint256 one, Uint256 other) {
    return {one.high_ & other.high_, one.low_ & other.low_};
  }

  constexpr Uint256 operator<<(std::uint64_t bits) const {
    if (bits == 0) return *this;
    if (bits >= half_bits) return {low_ << (bits - half_bits), 0};
    return {high_ << bits | low_ >> (half_bits - bits), low_ << bits};
  }

  constexpr Uint256 operator>>(std::uint64_t bits) const {
    if (bits == 0) return *this;
    if (bits >= half_bits) return {0, high_ >> (bits - half_bits)};
    return {high_ >> bits, low_ >> bits | high_ << (half_bits - bits)};
  }

  friend constexpr bool operator==(Uint256 one, Uint256 other) {
    return ((one.high_ ^ other.high_) | (one.low_ ^ other.low_)) == 0;
  }

  friend constexpr std::strong_ordering operator<=>(Uint256 one, Uint256 other) {
    return one.high_ == other.high_ ? one.low_ <=> other.low_ : one.high_ <=> other.high_;
  }

 private:
  static constexpr std::uint64_t half_bits = 128;

  // In the order of a built-in integer's bytes.
  Half low_;
  Half high_;
};

}  // namespace kmer
