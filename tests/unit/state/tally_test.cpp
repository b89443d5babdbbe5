#include "relay/updates/detail/tally.hpp"

#include <gtest/gtest.h>

#include <optional>

namespace relay::detail {
namespace {

/// Of an argument whose bytes are all `filling` until `set` is called.
template <typename Argument>
std::uint64_t digest_of(int filling, auto set) {
  Argument argument;
  std::memset(static_cast<void*>(&argument), filling, sizeof argument);
  set(argument);
  Tally tally;
  tally.mix_in(1, argument);
  return tally.digest;
}

struct Edge {
  char to;
  double weight;
  bool is_marked;
};

TEST(Digest, HasEveryFieldOfAStructAndNoneOfItsPadding) {
  const auto of = [](int filling, char to, double weight, bool is_marked) {
    return digest_of<Edge>(filling, [&](Edge& edge) {
      edge.to = to;
      edge.weight = weight;
      edge.is_marked = is_marked;
    });
  };
  EXPECT_EQ(of(0, 1, 2, true), of(0xff, 1, 2, true));
  EXPECT_NE(of(0, 1, 2, true), of(0, 9, 2, true));
  EXPECT_NE(of(0, 1, 2, true), of(0, 1, 9, true));
  EXPECT_NE(of(0, 1, 2, true), of(0, 1, 2, false));
}

struct Bits {
  unsigned few : 3;
  float weight;
};

TEST(Digest, HasNoUnusedBytesOfOtherKinds) {
  const auto expect_equal = []<typename Argument>(void (*set)(Argument&)) {
    EXPECT_EQ(digest_of<Argument>(0, set), digest_of<Argument>(1, set));
  };
  expect_equal(+[](std::optional<float>& maybe) { maybe.reset(); });
  expect_equal(+[](long double& number) { number = 1; });
  expect_equal(+[](Bits& bits) {
    bits.few = 1;
    bits.weight = 1;
  });
}

}  // namespace
}  // namespace relay::detail
