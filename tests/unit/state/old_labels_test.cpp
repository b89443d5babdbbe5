#include "relay/updates/detail/old_labels.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bitset>
#include <chrono>
#include <complex>
#include <cstring>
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

TEST(OldNames, OnlyClangsNumbersForLambdasMayDiffer) {
  const auto label_of = [](std::string_view name) {
    std::uint64_t label = 0;
    mix_in_old_name(label, name);
    return label;
  };
  const std::uint64_t stored = label_of("ZZ3runvENK4$_12clEvE5LocalN3$_0E");
  const auto matches = [&](std::string_view name) {
    return holds_for_any_numbering([&] { return label_of(name) == stored; });
  };
  EXPECT_TRUE(matches("ZZ3runvENK3$_0clEvE5LocalN3$_1E"));
  EXPECT_FALSE(matches("ZZ3runvENK3$_0clEvE5OtherN3$_1E"));
}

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

template <typename First, typename Second>
struct Pair {
  First first;
  Second second;
};

TEST(Layout, SeesPastArraysAndOptionals) {
  EXPECT_NE((layout_of<Pair<char[256], int>>()), (layout_of<Pair<char[256], float>>()));
  EXPECT_NE((layout_of<std::array<int, 5000>>()), (layout_of<std::array<float, 5000>>()));
  using Maybe = std::optional<int>;
  EXPECT_NE((layout_of<Pair<Maybe, int>>()), (layout_of<Pair<Maybe, float>>()));
}

/// None of these constructors would compile with a probe.
struct Forwarding {
  Forwarding() = default;
  constexpr Forwarding(auto&& whole) : raw(whole * 1000) {}  // NOLINT
  long raw;
};
struct Constrained {
  Constrained() = default;
  constexpr Constrained(std::convertible_to<long> auto&& whole) : raw(whole * 1000) {}  // NOLINT
  long raw;
};
struct Variadic {
  Variadic() = default;
  constexpr Variadic(auto&&... factors) : raw((factors * ... * 1000)) {}  // NOLINT
  long raw;
};
struct Lanes {
  int id;
  float __attribute__((vector_size(32))) lanes;
};

TEST(Layout, BuildsWithConstructorTemplatesAndUnusualNumbers) {
  EXPECT_NE((layout_of<Pair<int, Forwarding>>()), (layout_of<Pair<float, Forwarding>>()));
  EXPECT_NE((layout_of<Pair<int, Constrained>>()), (layout_of<Pair<float, Constrained>>()));
  EXPECT_NE((layout_of<Pair<int, Variadic>>()), (layout_of<Pair<float, Variadic>>()));
  EXPECT_NE(layout_of<Lanes>(), layout_of<Empty>());
#ifdef __FLT16_MAX__
  EXPECT_NE(layout_of<_Float16>(), layout_of<short>());
#endif
}

/// None of these constructors would compile with its own class.
struct ExplicitForwarding {
  ExplicitForwarding() = default;
  explicit ExplicitForwarding(auto&& whole) : raw(whole * 1000) {}
  long raw;
};
struct ExplicitVariadic {
  ExplicitVariadic() = default;
  constexpr explicit ExplicitVariadic(auto&&... factors) : raw((factors * ... * 1000)) {}
  long raw;
};
struct FromText {
  FromText() = default;
  FromText(auto& text) { text.copy(letters, sizeof letters); }  // NOLINT
  char letters[8];
};

TEST(Layout, BuildsWithConstructorTemplatesThatWouldBeatTheCopyConstructor) {
  EXPECT_NE((layout_of<Pair<int, ExplicitForwarding>>()),
            (layout_of<Pair<float, ExplicitForwarding>>()));
  EXPECT_NE((layout_of<Pair<int, ExplicitVariadic>>()),
            (layout_of<Pair<float, ExplicitVariadic>>()));
  EXPECT_NE((layout_of<Pair<int, FromText>>()), (layout_of<Pair<float, FromText>>()));
}

/// A probe for each would take minutes to compile.
TEST(Layout, BuildsWithManyOptionals) {
  using Slots = std::optional<int>[1000];
  EXPECT_NE((layout_of<Pair<int, Slots>>()), (layout_of<Pair<float, Slots>>()));
}

template <typename Element, typename Last>
struct LongClass {
  constexpr LongClass() {}
  Element rest[9] = {};
  Last last = {};
};

TEST(Outline, TellsTheFirstFloatOrPaddingOfALongClass) {
  const Outline integers = outline_of<LongClass<long, long>>();
  EXPECT_TRUE(integers.contradicts(outline_of<LongClass<long, double>>()));
  EXPECT_TRUE(integers.contradicts(outline_of<LongClass<long, char>>()));
  EXPECT_TRUE((outline_of<LongClass<long, char>>().contradicts(integers)));
  EXPECT_FALSE(integers.contradicts(integers));
}

template <typename First, typename Second>
class Hidden {
 public:
  constexpr Hidden() {}

 private:
  [[maybe_unused]] First first_ = {};
  [[maybe_unused]] Second second_ = {};
};

TEST(Outline, TellsThatPaddingHasMoved) {
  const Outline outline = outline_of<Hidden<char, int>>();
  EXPECT_TRUE(outline.contradicts(outline_of<Hidden<int, char>>()));
  EXPECT_FALSE(outline.contradicts(outline_of<Hidden<char, unsigned>>()));
  std::uint64_t digest = 0;
  digest_word(digest, 0xffffffff000000ff);
  EXPECT_EQ(outline.padding, digest | 1);
}

#if __has_builtin(__builtin_clear_padding)
TEST(Outline, StaysAsCommitsHaveItBehindALongArrayWithPadding) {
  struct Point {
    int number;
    char letter;
  };
  using Value = LongClass<Point, Pair<char, long>>;
  alignas(Value) RawBytes<sizeof(Value)> bytes;
  std::memset(&bytes, 0xff, sizeof bytes);
  __builtin_clear_padding(static_cast<Value*>(static_cast<void*>(&bytes)));
  std::uint64_t digest = 0;
  digest_bytes(digest, bytes);
  EXPECT_EQ(outline_of<Value>().padding, digest | 1);
  EXPECT_EQ(outline_of<Value>().compiler, outline_of<int>().compiler);
}
#endif

TEST(Layout, TakesAnyPlainType) {
  EXPECT_NE(layout_of<Odd>(), layout_of<Empty>());
  EXPECT_NE(layout_of<Padded<Greedy>>(), layout_of<Padded<std::optional<int>>>());
  EXPECT_NE(layout_of<Padded<Constructed>>(), (layout_of<std::array<char, 1000>>()));
}

}  // namespace
}  // namespace relay::detail
