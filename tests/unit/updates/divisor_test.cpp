// Division by multiplication is exact over its whole range.
#include "relay/updates/detail/divisor.hpp"

#include <gtest/gtest.h>

namespace relay::detail {
namespace {

TEST(Divisor, IsExactAtBothEndsOfItsRange) {
  for (const std::uint64_t ranks : {1, 2, 3, 7, 32, 101, 641, 4095, 4096, 65'535, 65'536}) {
    const Divisor divisor{ranks};
    for (std::uint64_t step = 0; step < 3 * ranks; ++step) {
      for (const std::uint64_t dividend : {step, divisor.dividend_limit() - 1 - step}) {
        ASSERT_EQ(divisor.quotient_of(dividend), dividend / ranks) << dividend << " / " << ranks;
      }
      for (const std::uint64_t dividend : {step, divisor.dividend_limit() - ranks + step, ~step}) {
        ASSERT_EQ(divisor.remainder_of(dividend), dividend % ranks) << dividend << " % " << ranks;
      }
    }
  }
}

}  // namespace
}  // namespace relay::detail
