// Divides by a number that is fixed at run time, with a multiplication. A division's result comes
// late, and all of a push waits for it.
#pragma once

#include <cstdint>
#include <limits>

namespace relay::detail {

class Divisor {
 public:
  explicit Divisor(std::uint64_t divisor)
      : divisor_(divisor), reciprocal_(std::numeric_limits<std::uint64_t>::max() / divisor) {}

  std::uint64_t value() const { return divisor_; }

  /// The dividends of quotient_of() must be below this.
  std::uint64_t dividend_limit() const { return reciprocal_; }

  /// The reciprocal is too small by up to one part in the limit. So the product falls short of
  /// (dividend + 1) / divisor by more than nothing, and by no more than 1 / divisor.
  std::uint64_t quotient_of(std::uint64_t dividend) const {
    __extension__ using Product = unsigned __int128;
    return static_cast<std::uint64_t>(static_cast<Product>(dividend + 1) * reciprocal_ >> 64);
  }

  std::uint64_t remainder_of(std::uint64_t dividend) const {
    if (dividend >= dividend_limit()) [[unlikely]] {
      return dividend % divisor_;
    }
    return dividend - quotient_of(dividend) * divisor_;
  }

 private:
  std::uint64_t divisor_;
  std::uint64_t reciprocal_;
};

}  // namespace relay::detail
