// A link outlives its connections. The rig's programs check that every item comes once, whole and
// in order.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "fragile_line.hpp"

namespace relay::test {
namespace {

constexpr Duration timeout = 10s;
constexpr Duration examination_interval = 100ms;
/// For a call, two greetings and a few bursts, and far less than any timer.
constexpr Duration a_moment = 10 * round_trip;

Gateway::Settings settings(int links, bool may_lend = false) {
  return {.sizes = {.links = links,
                    .block_bytes = rig_block_bytes,
                    .pool = 24,
                    .burst = 4,
                    .standing = 3,
                    .floating = 12},
          .may_lend = may_lend,
          .timeouts = {.timeout = timeout},
          .examination_interval = examination_interval};
}

/// The lines outlive the links, whose streams refer to them.
struct Lines {
  std::list<FragileLine> lines;
};

struct Pair : Lines, Rig {
  explicit Pair(const Gateway::Settings& both = settings(1))
      : near_node(add_node(both)), far_node(add_node(both)) {}

  [[nodiscard]] bool delivers_all(Duration limit) {
    return run_until([&] { return far.pulled == near.to_push && near.pulled == far.to_push; },
                     limit);
  }

  Node& near_node;
  Node& far_node;
  FragileLine& line = lines.emplace_back(*this, near_node, far_node);
  End& near = line.end(0);
  End& far = line.end(1);
};

/// Each byte of the first headers, and enough others to meet every later header and block.
std::vector<std::size_t> places(std::size_t end) {
  std::vector<std::size_t> all;
  for (std::size_t place = 0; place < end; place += place < 3 * frame_header_bytes ? 1 : 59) {
    all.push_back(place);
  }
  return all;
}

using Place = std::size_t FragileLine::Direction::*;

class AtAnyByte : public testing::TestWithParam<Place> {};

TEST_P(AtAnyByte, OfTheFirstConnection) {
  for (const std::size_t place : places(6 * rig_block_bytes)) {
    Pair pair{settings(1, /*may_lend=*/place % 2 == 0)};
    pair.line.latest().from[0].*GetParam() = place;
    pair.near.to_push = pair.far.to_push = 8 * items_per_block + 1;
    ASSERT_TRUE(pair.delivers_all(2 * a_moment)) << "byte " << place;
    ASSERT_EQ(pair.line.connections(), 2) << "byte " << place;
  }
}

TEST_P(AtAnyByte, OfTheGreetingAndOfWhatIsSentAgain) {
  for (const std::size_t place : places(3 * rig_block_bytes)) {
    Pair pair;
    pair.line.latest().from[0].reset_at = 2 * rig_block_bytes;
    pair.line.on_connection = [&](FragileLine::Connection& connection) {
      if (pair.line.connections() == 2) connection.from[0].*GetParam() = place;
    };
    pair.near.to_push = pair.far.to_push = 8 * items_per_block + 1;
    ASSERT_TRUE(pair.delivers_all(3 * a_moment)) << "byte " << place;
    ASSERT_EQ(pair.line.connections(), 3) << "byte " << place;
  }
}

INSTANTIATE_TEST_SUITE_P(Resumption, AtAnyByte,
                         testing::Values(&FragileLine::Direction::reset_at,
                                         &FragileLine::Direction::damaged_at),
                         [](const auto& place) { return place.index == 0 ? "reset" : "damage"; });

TEST(Resumption, WhatAKernelHasAcknowledgedIsStillSentAgain) {
  Pair pair;
  pair.far_node.is_paused = true;
  pair.near.to_push = 1;
  pair.run_for(1s);
  ASSERT_EQ(pair.line.unacknowledged_bytes(0), 0U);
  pair.line.latest().reset();
  pair.run_for(10 * timeout);
  pair.far_node.is_paused = false;
  EXPECT_TRUE(pair.delivers_all(a_moment));
  EXPECT_EQ(pair.line.connections(), 2);
  EXPECT_EQ(pair.line.reports, 0);
}

TEST(Resumption, ASilentConnectionIsReplacedAndItsLateBytesAreNotDelivered) {
  Pair pair;
  pair.near.to_push = pair.far.to_push = 2000;
  pair.run_for(a_moment);
  FragileLine::Connection& old = pair.line.latest();
  old.silence(true);
  ASSERT_TRUE(pair.run_until([&] { return pair.line.connections() == 2; }, 1s));
  pair.run_for(FragileLine::time_to_dial + latency);
  old.silence(false);
  EXPECT_TRUE(pair.delivers_all(5s));
}

TEST(Resumption, TheOldConnectionIsUsedUntilANewOneStands) {
  Pair pair;
  pair.line.takes_calls = false;
  pair.near.to_push = 2000;
  pair.run_for(a_moment);
  pair.line.latest().silence(true);
  pair.run_for(1s);
  EXPECT_EQ(pair.line.asks, 2);
  pair.line.latest().silence(false);
  EXPECT_TRUE(pair.delivers_all(5s));
  pair.run_for(2 * examination_interval);
  EXPECT_EQ(pair.line.calls_off, 2);
}

TEST(Resumption, AnIdleLinkCallsOnlyOnceItIsNeeded) {
  Pair pair;
  pair.near.link->set_needed(false);
  pair.far.link->set_needed(false);
  pair.line.latest().reset();
  pair.run_for(1s);
  EXPECT_EQ(pair.line.asks, 0);
  pair.near.link->set_needed(true);
  pair.near.to_push = 100;
  EXPECT_TRUE(pair.delivers_all(1s));
}

TEST(Resumption, AnIdleLinkIsProbedOnlyInAnEpochThatLasts) {
  Pair pair;
  for (std::uint64_t epoch = 2; epoch < 20; ++epoch) {
    for (End* const end : {&pair.near, &pair.far})
      end->link->begin({epoch, rig_item_bytes, rig_item_bytes});
    pair.run_for(examination_interval / 2);
  }
  EXPECT_EQ(pair.line.examinations, 0);
  pair.run_for(2 * examination_interval);
  EXPECT_GE(pair.line.examinations, 2);
}

TEST(Resumption, APeerThatHasLetGoClosesTheLink) {
  Pair pair;
  pair.line.has_let_go = true;
  pair.line.latest().reset();
  pair.run_for(a_moment);
  EXPECT_EQ(pair.near.link->fault(), LinkFault::closed);
}

TEST(Resumption, AConnectionThatComesUnaskedIsTakenAtOnce) {
  Pair pair;
  pair.run_for(a_moment);
  pair.line.connect_unasked();
  pair.run_for(FragileLine::time_to_dial + latency);
  pair.near.to_push = 1;
  EXPECT_TRUE(pair.delivers_all(a_moment));
  EXPECT_EQ(pair.line.latest().from[0].path.blocks, 1);
  EXPECT_EQ(pair.line.asks, 0);
}

TEST(Resumption, APeerIsReportedOnceConnectionsHaveGainedNothingForTheTimeout) {
  // The greeting alone gets through, or not even that.
  for (const std::size_t place : {frame_header_bytes / 2, 3 * frame_header_bytes}) {
    Pair pair;
    pair.line.on_connection = [&](auto& connection) { connection.from[0].reset_at = place; };
    pair.line.on_connection(pair.line.latest());
    pair.near.to_push = 100;
    pair.run_for(timeout - 100ms);
    EXPECT_EQ(pair.line.reports, 0);
    pair.run_for(200ms);
    EXPECT_GT(pair.line.reports, 0);
  }
}

TEST(Resumption, AHaltBringsOutALinkThatHasHadItsTimeoutAndNoOther) {
  Pair pair;
  pair.line.on_connection = [](auto& connection) { connection.silence(true); };
  pair.line.takes_calls = false;
  pair.line.on_connection(pair.line.latest());
  pair.near.to_push = 100;
  const auto fail_for = [&](int connections) {
    for (; connections > 0; --connections) {
      pair.line.connect_unasked();
      pair.run_for(timeout / 4);
    }
  };
  fail_for(3);
  pair.near.link->report_if_dead(pair.now());
  fail_for(2);
  EXPECT_EQ(pair.line.reports, 0);
  pair.near.link->report_if_dead(pair.now());
  EXPECT_EQ(pair.line.reports, 1);
}

TEST(Resumption, TheAcknowledgementsOfADetourHideNoDeadLink) {
  Pair pair;
  pair.line.are_detours = true;
  pair.line.on_connection = [](auto& connection) { connection.silence(true); };
  pair.line.on_connection(pair.line.latest());
  pair.near.to_push = 100;
  for (int reset = 0; reset < 6; ++reset) {
    pair.run_for(4s);
    pair.line.latest().reset();
  }
  EXPECT_GT(pair.line.reports, 0);
}

TEST(Resumption, NoNumberOfResetsHasAPeerReportedWhileBlocksGetThrough) {
  Pair pair;
  pair.line.on_connection = [](auto& connection) {
    connection.from[0].reset_at = 6 * rig_block_bytes;
  };
  pair.line.on_connection(pair.line.latest());
  pair.near.to_push = endless;
  pair.run_for(timeout + 1s);
  EXPECT_GT(pair.line.connections(), 100);
  EXPECT_EQ(pair.line.reports, 0);
}

TEST(Resumption, NorDoResetsNowAndThenWhileThePeerIsBusy) {
  Pair pair;
  pair.far_node.is_paused = true;
  pair.near.to_push = 100;
  for (int reset = 0; reset < 20; ++reset) {
    pair.run_for(3s);
    pair.line.latest().reset();
  }
  EXPECT_EQ(pair.line.reports, 0);
}

TEST(Resumption, NorDoResetsInQuickSuccessionWhileThePeerIsBusy) {
  for (const bool are_detours : {false, true}) {
    Pair pair;
    pair.line.are_detours = are_detours;
    pair.far_node.is_paused = true;
    pair.near.to_push = 100;
    for (int reset = 0; reset < 30; ++reset) {
      pair.run_for(are_detours ? 4s : 1s);
      pair.line.latest().reset();
    }
    pair.near.link->report_if_dead(pair.now());
    pair.far_node.is_paused = false;
    EXPECT_TRUE(pair.delivers_all(1s));
    EXPECT_EQ(pair.line.reports, 0);
  }
}

TEST(Resumption, TheTotalsWrapRound) {
  Gateway::Settings tiny = settings(1);
  tiny.sizes = {.links = 1, .block_bytes = rig_item_bytes, .pool = 900, .standing = 400};
  Pair pair{tiny};
  pair.line.on_connection = [](auto& connection) { connection.from[0].reset_at = 1'000'000; };
  pair.line.on_connection(pair.line.latest());
  pair.near.to_push = LinkNews::most_credit + 3000;
  EXPECT_TRUE(pair.delivers_all(timeout));
}

TEST(Resumption, ALinkWithoutAConnectionLeavesTheOthersMoving) {
  struct Star : Lines, Rig {
  } star;
  Node& hub = star.add_node(settings(3));
  for (int link = 0; link < 3; ++link) {
    star.lines.emplace_back(star, hub, star.add_node(settings(1))).end(0).to_push = 5000;
  }
  star.run_for(a_moment);
  FragileLine& sound = star.lines.back();
  for (FragileLine& line : star.lines) {
    line.takes_calls = false;
    if (&line != &sound) line.latest().reset();
  }
  EXPECT_TRUE(star.run_until([&] { return sound.end(1).pulled == 5000; }, timeout));
}

/// Nodes of any sizes, all linked to all, to whose connections anything may happen.
class FragileMesh : public Lines, public Rig {
 public:
  explicit FragileMesh(unsigned seed) : random_(seed) {
    const int size = 2 + below(3);
    while (std::ssize(nodes_) < size) {
      Gateway::Settings drawn = settings(size - 1, /*may_lend=*/below(2) == 0);
      drawn.sizes.pool = drawn.sizes.links + below(2) * below(60);
      drawn.sizes.standing = 1 + below(2) * below(4);
      drawn.sizes.floating = below(2) * below(60);
      drawn.sizes.burst = 1 + below(std::max(drawn.sizes.pool / 2, 1));
      drawn.patience = 10 * round_trip;
      drawn.processes_per_core = 1 + below(2);
      Node& node = add_node(drawn);
      for (Node* const other : nodes_) {
        lines.emplace_back(*this, node, *other);
        owners_.push_back({&node, other});
      }
      nodes_.push_back(&node);
    }
  }

  void stir() {
    FragileLine& line = *std::next(lines.begin(), below(std::ssize(lines)));
    const int end = below(2);
    line.end(end).to_push += below(2) == 0 ? 1 : below(300);
    line.end(1 - end).next_pull = below(4) == 0 ? never : Time{};
    line.takes_calls = below(6) != 0;
    nodes_[below(std::ssize(nodes_))]->is_paused = below(5) == 0;
    run_for(below(8) * latency);
    strike(line, end);
    for (int step = below(16); step > 0; --step) {
      run_for(latency);
      check_kernels();
    }
  }

  [[nodiscard]] bool settles() {
    for (Node* const node : nodes_) node->is_paused = false;
    for (FragileLine& line : lines) {
      line.takes_calls = true;
      line.end(0).next_pull = line.end(1).next_pull = {};
    }
    const auto has_all = [](FragileLine& line) {
      return line.end(0).pulled == line.end(1).to_push && line.end(1).pulled == line.end(0).to_push;
    };
    return run_until([&] { return std::ranges::all_of(lines, has_all); }, 60s);
  }

 private:
  int below(long end) { return static_cast<int>(random_() % end); }

  void strike(FragileLine& line, int end) {
    FragileLine::Connection& connection = line.latest();
    FragileLine::Direction& direction = connection.from[end];
    const std::size_t place = direction.read_bytes + below(below(2) == 0 ? 200 : 20'000);
    const int fault = below(9);
    if (fault == 0) direction.reset_at = std::min(direction.reset_at, place);
    if (fault == 1) direction.damaged_at = place;
    if (fault == 2) connection.reset();
    if (fault == 3) connection.reset_for(end);
    if (fault == 4) connection.silence(true);
    if (fault == 5) connection.silence(false);
    if (fault == 6) line.connect_unasked();
    if (fault == 7) direction.path.most_unacknowledged_bytes = rig_block_bytes;
  }

  /// What is sent again must stay within the bound too.
  void check_kernels() {
    std::map<Node*, std::size_t> bytes;
    auto owners = owners_.begin();
    for (FragileLine& line : lines) {
      for (const int end : {0, 1}) bytes[(*owners)[end]] += line.unacknowledged_bytes(end);
      ++owners;
    }
    for (const auto& [node, held_bytes] : bytes) ASSERT_LE(held_bytes, node->most_kernel_bytes());
  }

  std::mt19937 random_;
  std::vector<Node*> nodes_;
  /// By line.
  std::vector<std::array<Node*, 2>> owners_;
};

TEST(Resumption, ALinkThatHasPartedWithItsConnectionGoesOnOverAnother) {
  for (int moment = 0; moment < 12; ++moment) {
    Pair pair;
    pair.near.to_push = pair.far.to_push = 80 * items_per_block + 1;
    pair.run_for(moment * round_trip / 4);
    pair.near.link->part_with_connection();
    EXPECT_EQ(pair.line.streams_given_back, 1);
    ASSERT_TRUE(pair.delivers_all(timeout)) << moment;
    EXPECT_EQ(pair.line.connections(), 2);
  }
}

TEST(Resumption, AConnectionWithAnUnfinishedWriteIsClosedAndNotGivenBack) {
  Pair pair;
  pair.line.latest().from[0].path.most_unacknowledged_bytes = 0;
  pair.near.to_push = 8 * items_per_block;
  pair.run_for(round_trip / 4);
  pair.near.link->part_with_connection();
  EXPECT_EQ(pair.line.streams_given_back, 0);
  EXPECT_NE(pair.line.latest().from[0].ends_at, never);
  EXPECT_TRUE(pair.delivers_all(timeout));
}

TEST(Resumption, DeliversAllWhateverHappensToTheConnections) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    FragileMesh mesh{seed};
    for (int step = 0; step < 60; ++step) mesh.stir();
    ASSERT_TRUE(mesh.settles()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace relay::test
