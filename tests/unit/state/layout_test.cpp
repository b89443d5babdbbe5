#include "relay/updates/detail/layout.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bitset>
#include <chrono>
#include <complex>
#include <optional>
#include <variant>

namespace relay::detail {
namespace {

template <typename Last>
struct Padded {
  std::uint64_t first;
  std::array<char, 2> letters;
  short numbers[1];
  Last last;
};

TEST(Layout, TellsFieldsApartThatLeaveTheSizeAsItIs) {
  static_assert(sizeof(Padded<std::uint16_t>) == sizeof(Padded<std::uint32_t>));
  EXPECT_NE(layout_of<Padded<std::uint16_t>>(), layout_of<Padded<std::uint32_t>>());
  EXPECT_NE(layout_of<Padded<float>>(), layout_of<Padded<std::uint32_t>>());
}

TEST(Layout, LeavesOutTheNameOfAStructAndWhatOnlySomeCompilersSee) {
  struct Plain {
    int first;
    int second;
  };
  struct WithUnion {
    int first;
    union {
      int second;
      char letter;
    };
  };
  EXPECT_EQ(layout_of<Plain>(), layout_of<WithUnion>());
}

struct Empty {};
struct Constructed {
  explicit Constructed(int start) : number(start) {}
  int number;
};
struct Greedy {
  Greedy() = default;
  Greedy(auto /*anything*/) {}  // NOLINT(google-explicit-constructor)
};
union Either {
  int whole;
  float part;
};
struct Odd : Empty {
  unsigned bits : 3 = 1;
  enum class Kind { one } kind;
  Either either;
  std::complex<double> complex;
  std::chrono::seconds time;
  std::bitset<9> flags;
  const char* pointer;
  std::optional<int> maybe;
  std::variant<int, float> variant;
  Greedy greedy;
  Constructed constructed{1};
};

TEST(Layout, TakesAnyPlainType) {
  EXPECT_NE(layout_of<Odd>(), layout_of<Empty>());
  EXPECT_NE(layout_of<Padded<Greedy>>(), layout_of<Padded<std::optional<int>>>());
  EXPECT_NE(layout_of<Padded<Constructed>>(), (layout_of<std::array<char, 1000>>()));
}

}  // namespace
}  // namespace relay::detail
