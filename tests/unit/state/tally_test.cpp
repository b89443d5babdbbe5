#include "relay/updates/detail/tally.hpp"

#include <gtest/gtest.h>

#include <array>
#include <optional>
#include <variant>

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
  return tally.digest + tally.argument_digest;
}

struct Edge {
  char to;
  double weight;
  bool is_marked;
  RELAY_FIELDS(to, weight, is_marked)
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
  RELAY_FIELDS(few, weight)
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

TEST(Digest, HasWhatAnOptionalOrAVariantHolds) {
  using Maybe = std::array<std::optional<std::variant<char, Edge>>, 40>;
  const auto of = [](int filling, auto last) {
    return digest_of<Maybe>(filling, [&](Maybe& all) {
      for (auto& maybe : all) std::construct_at(&maybe);
      all.back() = last;
    });
  };
  EXPECT_EQ(of(0, 'a'), of(1, 'a'));
  EXPECT_EQ(of(0, std::nullopt), of(1, std::nullopt));
  EXPECT_NE(of(0, 'a'), of(0, 'b'));
  EXPECT_NE(of(0, '\0'), of(0, std::nullopt));
  EXPECT_NE(of(0, Edge{1, 2, true}), of(0, Edge{1, 9, true}));
}

TEST(Digest, TakesAVariantWithAVolatileMember) {
  using One = std::variant<volatile int, float>;
  const auto set = [](One& one) { std::construct_at(&one, 1.0F); };
  EXPECT_EQ(digest_of<One>(0, set), digest_of<One>(1, set));
}

struct Large {
  char kind;
  double weights[40];
  RELAY_FIELDS(kind, weights)
};

TEST(Digest, HasTheFieldsOfALargeStruct) {
  const auto of = [](int filling, double last) {
    return digest_of<Large>(filling, [&](Large& large) {
      large.kind = 1;
      std::ranges::fill(large.weights, 2);
      large.weights[39] = last;
    });
  };
  EXPECT_EQ(of(0, 1), of(0xff, 1));
  EXPECT_NE(of(0, 1), of(0, 9));
}

template <std::size_t Count>
struct Route {
  Edge edges[Count];
  int length;
  char kind;
  double cost;
  RELAY_FIELDS(edges, length, kind, cost)
};

template <std::size_t Count>
std::uint64_t digest_of_route(int filling, double first_weight, double cost) {
  return digest_of<Route<Count>>(filling, [&](Route<Count>& route) {
    for (Edge& edge : route.edges) {
      edge.to = 1;
      edge.weight = 1;
      edge.is_marked = true;
    }
    route.edges[0].weight = first_weight;
    route.length = route.kind = 1;
    route.cost = cost;
  });
}

TEST(Digest, HasNoPaddingBehindALongArrayWithPadding) {
  EXPECT_EQ(digest_of_route<3>(0, 1, 1), digest_of_route<3>(0xff, 1, 1));
  EXPECT_EQ(digest_of_route<50>(0, 1, 1), digest_of_route<50>(0xff, 1, 1));
  EXPECT_NE(digest_of_route<3>(0, 1, 1), digest_of_route<3>(0, 2, 1));
  EXPECT_NE(digest_of_route<3>(0, 1, 1), digest_of_route<3>(0, 1, 2));
}

TEST(Digest, HasNoUnusedBytesOfAStructWithManyOptionals) {
  struct Row {
    double score;
    char kind;
    std::array<std::optional<int>, 9> cells;
    RELAY_FIELDS(score, kind, cells)
  };
  const auto set = [](Row& row) {
    row.score = row.kind = 1;
    for (auto& cell : row.cells) cell = 7;
  };
  const auto change = [&](Row& row) {
    set(row);
    row.cells.back() = 8;
  };
  EXPECT_EQ(digest_of<Row>(0, set), digest_of<Row>(1, set));
  EXPECT_NE(digest_of<Row>(0, set), digest_of<Row>(0, change));
}

TEST(Digest, HasBitFields) {
  const auto of = [](unsigned few) {
    return digest_of<Bits>(0, [&](Bits& bits) { bits.few = few & 7; });
  };
  EXPECT_NE(of(1), of(2));
}

}  // namespace
}  // namespace relay::detail
