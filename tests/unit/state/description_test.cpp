#include "relay/updates/detail/description.hpp"

#include <gtest/gtest.h>

#include <set>

/// Each namespace has another edition of one type, and all editions have the same size.
#define EDITION(name, fields, ...) \
  namespace name {                 \
  class Sample {                   \
   public:                         \
    Sample() {}                    \
                                   \
   private:                        \
    fields;                        \
    RELAY_FIELDS(__VA_ARGS__)      \
  };                               \
  }

namespace described {

// clang-format off
EDITION(plain, int score; float weight, score, weight)
EDITION(relisted, int score; float weight, weight,score)
EDITION(retyped, float score; int weight, score, weight)
EDITION(reordered, float weight; int score, score, weight)
EDITION(like_fields, int score; int weight, score, weight)
EDITION(like_fields_swapped, int weight; int score, weight, score)
EDITION(bits, long score : 3; long weight : 9, score, weight)
EDITION(border_moved, long score : 4; long weight : 8, score, weight)
EDITION(bits_widened, long score : 3; long weight : 10, score, weight)
EDITION(maybe, std::optional<int> score, score)
EDITION(maybe_real, std::optional<float> score, score)
// clang-format on

template <typename Last>
struct Large {
  std::array<std::optional<int>, 9> maybes;
  char letters[20'000];  // NOLINT(modernize-avoid-c-arrays)
  Last last;
  RELAY_FIELDS(maybes, letters, last)
};

enum class Kind : std::uint8_t { one };

struct Everything {
  bool is_set : 1;
  Kind kind;
  std::int16_t grid[2][3];  // NOLINT(modernize-avoid-c-arrays)
  std::variant<char, double> either;
  std::complex<float> point;
  RELAY_FIELDS(is_set, kind, grid, either, point)
};

struct [[gnu::packed]] Packed {
  char letter;
  std::uint64_t number;
  RELAY_FIELDS(letter, number)
};

struct [[gnu::packed]] PackedWithPadding {
  char letter;
  long double number;
  RELAY_FIELDS(letter, number)
};

union Foreign {
  int whole;
  float real;
};

}  // namespace described

template <>
inline constexpr int relay::layout_version<described::Foreign> = 2;

template <typename T>
requires requires {
  typename T::Vouched;
}
inline constexpr int relay::layout_version<T> = 1;

namespace described {
namespace {

using relay::detail::description_of;
using relay::detail::has_known_fields;

template <typename T>
std::string fields_of() {
  const std::string text = description_of<T>();
  return text.substr(text.find('{'));
}

TEST(Description, ShowsEveryEditThatKeepsTheSize) {
  const std::set<std::string> all{
      fields_of<plain::Sample>(),        fields_of<retyped::Sample>(),
      fields_of<reordered::Sample>(),    fields_of<like_fields::Sample>(),
      fields_of<bits::Sample>(),         fields_of<like_fields_swapped::Sample>(),
      fields_of<border_moved::Sample>(), fields_of<bits_widened::Sample>(),
      fields_of<maybe::Sample>(),        fields_of<maybe_real::Sample>()};
  EXPECT_EQ(all.size(), 10);
  EXPECT_NE(fields_of<Large<int>>(), fields_of<Large<float>>());
}

TEST(Description, DoesNotDependOnHowTheListIsWritten) {
  EXPECT_EQ(fields_of<plain::Sample>(), fields_of<relisted::Sample>());
}

// Commits on disk have these texts.
TEST(Description, NeverChanges) {
  EXPECT_EQ(description_of<std::vector<Everything>>(),
            "list<N9described10EverythingE{is_set: bool @0+1; kind: N9described4KindE{uint8} @8+8; "
            "grid: int16[3][2] @16+96; either: variant<char; float64; > @128+128; "
            "point: St7complexIfE{64 bits} @256+64; 320 bits}>");
#ifndef __clang__  // It gives the same, but its sanitizer reports the reference to a packed field.
  EXPECT_EQ(fields_of<Packed>(), "{letter: char @0+8; number: uint64 @8+64; 72 bits}");
  EXPECT_EQ(fields_of<PackedWithPadding>(),
            "{letter: char @0+8; number: PFvReE{128 bits} @8+128; 136 bits}");
#endif
  EXPECT_EQ(description_of<Foreign>(), "N9described7ForeignE{version 2; 32 bits}");
  EXPECT_EQ(description_of<__uint128_t>(), "PFvRoE{128 bits}");
}

TEST(Description, TakesALocalStruct) {
  struct Local {
    int visit;
    RELAY_FIELDS(visit)
  };
  static_assert(std::is_aggregate_v<Local> && sizeof(Local) == sizeof(int));
  EXPECT_EQ(fields_of<Local>(), "{visit: int32 @0+32; 32 bits}");
}

TEST(Description, TakesALocalStructThatCannotHaveAList) {
  struct Local : Packed {
    using Vouched [[maybe_unused]] = void;
    char more;
  };
  EXPECT_EQ(fields_of<Local>(), "{version 1; 80 bits}");
}

struct Unnamed {
  enum : std::uint8_t { one } kind;
  RELAY_FIELDS(kind)
};

TEST(Description, HasNoNameThatTheCompilerHasNumbered) {
  EXPECT_EQ(description_of<Unnamed>(),
            "N9described12_GLOBAL__N_17UnnamedE{kind: {uint8} @0+8; 8 bits}");
  [] {
    struct InLambda {
      int count;
      RELAY_FIELDS(count)
    };
    EXPECT_EQ(description_of<InLambda>(), "{count: int32 @0+32; 32 bits}");
  }();
}

struct Misnamed {
  static constexpr int limit = 5;
  int first;
  int second;
  RELAY_FIELDS(first, limit)
};

TEST(Description, RefusesANameThatIsNoField) {
  EXPECT_THROW(description_of<Misnamed>(), relay::MisuseError);
}

struct Unlisted {
  int number;
};

static_assert(has_known_fields<std::vector<Large<Foreign>>>());
static_assert(!has_known_fields<Large<Unlisted>>() && !has_known_fields<Large<int*>>());
static_assert(!has_known_fields<std::variant<int, Unlisted>>());

}  // namespace
}  // namespace described
