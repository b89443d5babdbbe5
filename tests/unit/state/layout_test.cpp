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

/// The type's name is left out, as it would be the same after the type was edited.
template <typename T>
std::uint64_t fields_of() {
  std::uint64_t layout = 0;
  probe_fields<T>({&layout});
  return layout;
}

template <typename Last>
struct Padded {
  std::uint64_t first;
  std::array<char, 2> letters;
  short numbers[1];
  Last last;
};

TEST(Layout, TellsFieldsApartThatLeaveTheSizeAsItIs) {
  static_assert(sizeof(Padded<std::uint16_t>) == sizeof(Padded<std::uint32_t>));
  EXPECT_NE(fields_of<Padded<std::uint16_t>>(), fields_of<Padded<std::uint32_t>>());
  EXPECT_NE(fields_of<Padded<float>>(), fields_of<Padded<std::uint32_t>>());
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
