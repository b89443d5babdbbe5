#include "state/chain.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace relay::state {
namespace {

constexpr std::uint64_t table_bytes = std::uint64_t{100} << 20;

struct Costs {
  /// Over those of a whole piece: the mean that a commit adds, and the most that a chain has.
  double written = 0;
  double held = 0;
  std::size_t most_pieces = 0;
};

/// Of many commits, each of which changes that share of the table. No change overwrites another.
Costs costs_of(double share, double stored_share) {
  constexpr int commits = 5000;
  Costs costs;
  std::vector<Piece> chain;
  for (int commit = 0; commit < commits; ++commit) {
    const std::size_t kept = pieces_to_keep(chain);
    Survey survey{.plain_bytes = table_bytes,
                  .first_plain_bytes = table_bytes,
                  .first_stored_bytes = static_cast<std::uint64_t>(stored_share * table_bytes),
                  .changed_plain_bytes = static_cast<std::uint64_t>(share * table_bytes)};
    for (std::size_t piece = 0; piece < chain.size(); ++piece) {
      (piece < kept ? survey.kept_plain_bytes : survey.changed_plain_bytes) +=
          chain[piece].plain_bytes;
    }
    const bool is_whole = choose_addition(survey, kept) == Addition::whole;
    chain.resize(is_whole ? 0 : kept);
    chain.push_back({.plain_bytes = is_whole ? table_bytes : survey.changed_plain_bytes});
    const std::uint64_t held = chain.back().plain_bytes + (is_whole ? 0 : survey.kept_plain_bytes);
    costs.written += static_cast<double>(chain.back().plain_bytes) / table_bytes / commits;
    costs.held = std::max(costs.held, static_cast<double>(held) / table_bytes);
    costs.most_pieces = std::max(costs.most_pieces, chain.size());
  }
  return costs;
}

TEST(Chain, StaysShortAndSmallWhateverChanges) {
  for (const double share : {1e-6, 1e-3, 0.01, 0.1, 0.6}) {
    EXPECT_LE(costs_of(share, 0.4).most_pieces, most_pieces_in_chain);
    EXPECT_LE(costs_of(share, 0.4).held, 1.5);
    EXPECT_LE(costs_of(share, 1).held, 1.125);
  }
}

TEST(Chain, AddsLittleForSmallChangesWithItsMergesCountedIn) {
  EXPECT_LT(costs_of(0.01, 0.4).written, 0.05);
  EXPECT_LT(costs_of(0.01, 1).written, 0.1);
  EXPECT_LT(costs_of(1e-6, 1).written, 0.001);
}

TEST(Chain, IsNotComparedIfAnotherPieceLikeItsLastWouldNotFit) {
  const Survey own{.plain_bytes = table_bytes,
                   .kept_plain_bytes = table_bytes / 10 * 13,
                   .first_plain_bytes = table_bytes,
                   .first_stored_bytes = table_bytes / 2};
  const Activity before{.updates_sent = 1000, .changed_plain_bytes = table_bytes / 10 * 3};
  EXPECT_FALSE(most_changed_bytes(own, likely_changed_bytes(before, 1000)));
  EXPECT_TRUE(most_changed_bytes(own, likely_changed_bytes(before, 500)));
  EXPECT_TRUE(most_changed_bytes(own, likely_changed_bytes({0, table_bytes}, 1000)));
  const Activity of_few_keys{.updates_sent = 1000, .changed_plain_bytes = table_bytes / 100};
  EXPECT_TRUE(most_changed_bytes(own, likely_changed_bytes(of_few_keys, 1'000'000)));
}

TEST(Chain, GetsNoPieceIfNothingHasChangedAndHasNoneIfNothingIsLeft) {
  EXPECT_EQ(choose_addition({.plain_bytes = 9, .kept_plain_bytes = 9}, 1), Addition::nothing);
  EXPECT_EQ(choose_addition({.plain_bytes = 9, .given_up = 1}, 1), Addition::whole);
  EXPECT_EQ(choose_addition({.kept_plain_bytes = 9}, 1), Addition::emptiness);
}

TEST(Chain, MayDoubleOnlyIfItsPartsAreUnderAMiB) {
  const auto addition_to = [](std::uint64_t bytes) {
    return choose_addition({.plain_bytes = bytes,
                            .kept_plain_bytes = bytes,
                            .first_plain_bytes = bytes,
                            .first_stored_bytes = bytes,
                            .changed_plain_bytes = bytes / 7},
                           1);
  };
  EXPECT_EQ(addition_to(1'000'000), Addition::changes);
  EXPECT_EQ(addition_to(2'400'000), Addition::whole);
}

}  // namespace
}  // namespace relay::state
