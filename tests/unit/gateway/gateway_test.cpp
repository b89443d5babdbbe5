// What a gateway's links may do to each other, and that they stay within its sizes.
#include "gateway/gateway.hpp"

#include <gtest/gtest.h>

#include <random>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

constexpr Duration patience = 100ms;
/// Enough for a request, its grant and the blocks, several times over, and far less than patience.
constexpr Duration a_moment = 12 * round_trip;

Gateway::Settings roomy(int links) {
  return {.sizes = {.links = links,
                    .block_bytes = rig_block_bytes,
                    .pool = 96,
                    .burst = 16,
                    .standing = 2,
                    .floating = 48,
                    .write = 8},
          .patience = patience};
}

/// A hub with a link to each of several nodes, which have no other.
struct Star : Rig {
  static constexpr int links = 5;

  Star() {
    for (int link = 0; link < links; ++link) {
      spokes.push_back(&add_node(roomy(1)));
      to.push_back(connect(hub, *spokes.back()));
    }
  }

  Node& hub = add_node(roomy(links));
  std::vector<Node*> spokes;
  /// The hub is at the near end.
  std::vector<Connection> to;
};

enum class Trouble {
  paused_sender,
  unread_sender,
  paused_receiver,
  idle_receiver,
  cut_off_receiver
};

/// The hub's link 0 is sound. Others get into trouble in the middle of a flood that goes the same
/// way.
class Neighbour : public testing::TestWithParam<Trouble> {
 protected:
  static bool is_inward() { return GetParam() <= Trouble::unread_sender; }
  End& sender(int link) { return is_inward() ? star.to[link].far : star.to[link].near; }
  End& receiver(int link) { return is_inward() ? star.to[link].near : star.to[link].far; }

  /// Lets its flood get up to speed, and strikes when it has as much credit as it ever gets.
  void flood_and_strike(int link) {
    sender(link).to_push = endless;
    long most = 0;
    const auto granted = [&] { return receiver(link).granted_blocks(); };
    star.run_for(3 * patience);
    static_cast<void>(
        star.run_until([&] { return most = std::max(most, granted()), false; }, patience));
    static_cast<void>(star.run_until([&] { return granted() >= most; }, patience));
    set_trouble(link, true);
  }

  void set_trouble(int link, bool is_on) {
    if (GetParam() == Trouble::unread_sender || GetParam() == Trouble::idle_receiver) {
      receiver(link).next_pull = is_on ? never : Time{};
    } else if (GetParam() == Trouble::cut_off_receiver) {
      sender(link).out.is_cut = is_on;
    } else {
      star.spokes[link]->is_paused = is_on;
    }
  }

  /// On the sound link.
  double blocks_per_round_trip() {
    constexpr int round_trips = 200;
    const int before = receiver(0).released_blocks;
    star.run_for(round_trips * round_trip);
    return static_cast<double>(receiver(0).released_blocks - before) / round_trips;
  }

  Star star;
};

TEST_P(Neighbour, HoldsUpAnotherLinkForNoLongerThanPatienceAndLeavesItADecentRate) {
  sender(0).to_push = endless;
  star.run_for(3 * patience);
  const double rate_alone = blocks_per_round_trip();
  sender(0).to_push = sender(0).pushed + 1;

  flood_and_strike(1);
  sender(0).to_push = endless;
  receiver(0).pulled_at = star.now();
  receiver(0).longest_gap = {};
  star.run_for(patience + a_moment);
  EXPECT_GE(blocks_per_round_trip(), rate_alone / 8);
  EXPECT_LE(receiver(0).longest_gap, patience + a_moment);
}

TEST_P(Neighbour, EvenAllTheOthersLeaveALinkMovingWithoutTimers) {
  for (int link = 1; link < Star::links; ++link) flood_and_strike(link);
  sender(0).to_push = endless;
  star.run_for(Star::links * patience);
  receiver(0).longest_gap = {};
  EXPECT_GE(blocks_per_round_trip(), 0.25);
  EXPECT_LE(receiver(0).longest_gap, a_moment);
}

TEST_P(Neighbour, ALoneItemGetsThroughWhateverAllTheOthersDo) {
  for (int link = 1; link < Star::links; ++link) flood_and_strike(link);
  for (std::uint64_t items = 1; items <= 10; ++items) {
    sender(0).to_push = items;
    ASSERT_TRUE(star.run_until([&] { return receiver(0).pulled == items; }, patience + a_moment))
        << items;
    star.run_for(items % 2 * 3 * patience);
  }
}

TEST_P(Neighbour, GoesOnPromptlyAfterALongTime) {
  for (int link = 1; link < Star::links; ++link) flood_and_strike(link);
  star.run_for(20s);
  for (int link = 1; link < Star::links; ++link) {
    sender(link).to_push = sender(link).pushed + 1;
    set_trouble(link, false);
  }
  for (int link = 1; link < Star::links; ++link) {
    const auto has_all = [&] { return receiver(link).pulled == sender(link).to_push; };
    EXPECT_TRUE(star.run_until(has_all, 1s)) << link;
  }
}

std::string name_of(const testing::TestParamInfo<Trouble>& trouble) {
  constexpr std::array names{"paused_sender", "unread_sender", "paused_receiver", "idle_receiver",
                             "cut_off_receiver"};
  return names[trouble.index];
}

INSTANTIATE_TEST_SUITE_P(Gateway, Neighbour,
                         testing::Values(Trouble::paused_sender, Trouble::unread_sender,
                                         Trouble::paused_receiver, Trouble::idle_receiver,
                                         Trouble::cut_off_receiver),
                         name_of);

// A link whose items are for a hot target is read like that.
TEST(Gateway, ALinkThatIsReadSlowlyHoldsUpAnotherForNoLongerThanPatience) {
  Star star;
  star.to[1].far.to_push = endless;
  star.run_for(3 * patience);
  star.to[1].near.time_per_block = patience / 2;
  star.run_for(patience);
  star.to[0].far.to_push = endless;
  star.run_for(50 * patience);
  EXPECT_GT(star.to[0].near.pulled, star.to[1].near.pulled);
  EXPECT_LE(star.to[0].near.longest_gap, patience + a_moment);
}

TEST(Gateway, DoesNotWaitOutTheKernelsDelayedAcknowledgements) {
  const auto items_sent = [](Duration acknowledgement_delay) {
    Star star;
    End& near = star.to[0].near;
    near.out.acknowledgement_delay = acknowledgement_delay;
    near.to_push = endless;
    star.run_for(10 * patience);
    return star.to[0].far.pulled;
  };
  EXPECT_GE(items_sent(40ms), items_sent(0ms) * 3 / 4);
}

TEST(Gateway, NorDoesOneThatMayHaveLessUnacknowledgedThanItIsGranted) {
  const auto items_sent = [](Duration acknowledgement_delay) {
    Rig rig;
    Node& poor = rig.add_node(
        {.sizes = {.links = 1, .block_bytes = rig_block_bytes, .pool = 3}, .patience = patience});
    const auto [near, far] = rig.connect(poor, rig.add_node(roomy(1)));
    near.out.acknowledgement_delay = acknowledgement_delay;
    near.to_push = endless;
    rig.run_for(10 * patience);
    return far.pulled;
  };
  EXPECT_GE(items_sent(40ms), items_sent(0ms) * 3 / 4);
}

TEST(Gateway, NorDoesOneWithManyLinksAndHardlyABlockForEach) {
  constexpr int links = 6;
  const auto items_sent = [](int floating, Duration acknowledgement_delay) {
    Rig rig;
    Node& poor = rig.add_node({.sizes = {.links = links,
                                         .block_bytes = rig_block_bytes,
                                         .pool = links * (1 + 2 * floating),
                                         .floating = floating},
                               .patience = patience});
    std::vector<Rig::Connection> connections;
    for (int link = 0; link < links; ++link) {
      End& near = connections.emplace_back(rig.connect(poor, rig.add_node(roomy(1)))).near;
      near.out.acknowledgement_delay = acknowledgement_delay;
      near.out.is_acknowledged_by_replies = true;
      near.to_push = endless;
    }
    rig.run_for(10 * patience);
    std::uint64_t items = 0;
    for (const Rig::Connection& connection : connections) items += connection.far.pulled;
    return items;
  };
  for (const int floating : {0, 1}) {
    EXPECT_GE(items_sent(floating, 40ms), items_sent(floating, 0ms) * 3 / 4) << floating;
  }
}

TEST(Gateway, CreditOvertakesABurstThatASlowStreamHasNotYetTaken) {
  Star star;
  const auto [near, far] = star.to[0];
  constexpr int blocks = 40;
  near.out.most_unacknowledged_bytes = rig_block_bytes / 2;
  near.to_push = blocks * items_per_block;
  ASSERT_TRUE(star.run_until([&to = star.to[0]] { return to.near.out.blocks > 2; }, a_moment));
  const long blocks_begun = near.out.blocks;

  far.to_push = near.to_push;
  ASSERT_TRUE(star.run_until([&to = star.to[0]] { return to.far.out.blocks > 2; }, patience));
  EXPECT_LE(near.out.blocks, blocks_begun + star.hub.sizes.write);
}

TEST(Gateway, OneLinkCannotTakeTheWholePool) {
  Star star;
  for (Node* const spoke : star.spokes) spoke->is_paused = true;
  for (const int link : {0, 1}) {
    star.to[link].near.to_push = endless;
    star.run_for(10 * patience);
  }
  const int pool = star.hub.sizes.pool;
  EXPECT_GE(star.to[0].near.pushed / items_per_block, pool / 4U);
  EXPECT_GE(star.to[1].near.pushed / items_per_block, pool / 16U);
  for (int link = 2; link < Star::links; ++link) {
    EXPECT_FALSE(star.to[link].near.link->reserve().empty()) << link;
  }
}

TEST(Gateway, LoneItemsLeaveAtOnceHoweverLongTheLinkHasBeenQuiet) {
  Star star;
  const auto [near, far] = star.to[0];
  for (const Duration quiet :
       std::array<Duration, 6>{0s, patience / 2, patience, 2 * patience, 5s, 0s}) {
    star.run_for(quiet);
    ++near.to_push;
    const auto has_arrived = [&to = star.to[0]] { return to.far.pulled == to.near.to_push; };
    ASSERT_TRUE(star.run_until(has_arrived, a_moment)) << "item " << far.pulled;
  }
}

TEST(Gateway, PassesOnTheEndOfAStreamThatComesWithoutItems) {
  // The first has used up its credit, and gets none back. The second has had to ask.
  for (const int blocks : {1, 40}) {
    Star star;
    End& near = star.to[0].near;
    End& far = star.to[0].far;
    near.final_reason = SendReason::overdue;
    near.to_push = blocks * items_per_block;
    if (blocks == 1) far.out.is_cut = true;
    ASSERT_TRUE(star.run_until([&] { return far.pulled == near.to_push; }, 10 * patience));
    star.run_for(a_moment);
    ASSERT_TRUE(far.link->has_more());
    near.link->send(0, SendReason::last);
    EXPECT_TRUE(star.run_until([&] { return !far.link->has_more(); }, a_moment)) << blocks;
  }
}

TEST(Gateway, KeepsTheNextEpochsBlocksWhileTheOtherLinksFinishThisOne) {
  constexpr Cargo next{2, rig_item_bytes, rig_item_bytes};
  Star star;
  for (int link = 1; link < Star::links; ++link) {
    star.to[link].far.link->begin(next);
    star.to[link].far.to_push = 1000;
  }
  star.run_for(10 * patience);
  star.to[0].far.to_push = 1000;
  ASSERT_TRUE(star.run_until([&] { return star.to[0].near.pulled == 1000; }, 5s));

  for (int link = 1; link < Star::links; ++link) {
    End& end = star.to[link].near;
    ASSERT_GT(end.in.blocks, 0);
    ASSERT_EQ(end.pulled, 0U);
    end.link->begin(next);
    EXPECT_TRUE(star.run_until([&] { return end.pulled == 1000; }, 5s)) << link;
  }
}

TEST(Gateway, FallsSilentWhenThereIsNothingToSend) {
  Star star;
  for (const auto& to : star.to) to.near.to_push = to.far.to_push = 1000;
  const auto frames = [&] {
    std::uint64_t sum = 0;
    for (const auto& to : star.to)
      sum += to.near.link->traffic().frames_sent + to.far.link->traffic().frames_sent;
    return sum;
  };
  star.run_for(5s);
  const std::uint64_t before = frames();
  star.run_for(5s);
  EXPECT_EQ(frames(), before);
}

// Congestion leaves a window of one such block, of which no fraction can be sent.
TEST(Gateway, GoesOnSendingLargeBlocksAfterLosses) {
  constexpr std::size_t block_bytes = 128 << 10;
  constexpr std::uint64_t items = 30 * block_bytes / rig_item_bytes;
  Gateway::Settings settings = roomy(1);
  settings.sizes.block_bytes = block_bytes;
  settings.path.gateways = 16;
  Rig rig;
  const auto flow = rig.connect(rig.add_node(settings), rig.add_node(settings));
  for (int loss = 0; loss < 5; ++loss) {
    flow.near.out.lost_bytes += 4 * block_bytes;
    flow.near.to_push += items;
    ASSERT_TRUE(rig.run_until([&] { return flow.far.pulled == flow.near.to_push; }, 10s)) << loss;
    rig.run_for(patience);
  }
}

TEST(Gateway, GrantsLessSoonAfterPacketsShrinkWithoutBeingExamined) {
  Rig rig;
  const auto flow = rig.connect(rig.add_node(roomy(1)), rig.add_node(roomy(1)));
  const auto most_granted = [&] {
    long most = 0;
    static_cast<void>(rig.run_until(
        [&] { return most = std::max(most, flow.far.granted_blocks()), false; }, patience));
    return most;
  };
  flow.near.to_push = endless;
  const long before = most_granted();
  flow.far.out.packet_bytes = GatewaySizes::usual_packet_bytes / 16;
  rig.run_for(200ms);
  EXPECT_LE(4 * most_granted(), before);
}

TEST(Quota, AdmitsABlockWithNothingInFlightWhateverTheWindowAndItsParts) {
  for (const int window : {0, 1, 2}) {
    for (const int part : {0, 1, 2, 8}) {
      Quota quota{roomy(1).sizes, patience};
      Claim claim;
      quota.start_count(Time{1h}, window, part);
      quota.count(claim);
      EXPECT_GT(quota.admit(claim, 8).blocks, 0) << "window " << window << ", part " << part;
    }
  }
}

/// Nodes of any sizes, all linked to all, to which anything may happen.
class Mesh : public Rig {
 public:
  Mesh(unsigned seed, int processes_per_core) : random_(seed) {
    const int size = 2 + below(4);
    while (std::ssize(nodes_) < size) {
      GatewaySizes sizes{.links = size - 1, .block_bytes = rig_block_bytes};
      sizes.pool = sizes.links + below(2) * below(60);
      sizes.standing = 1 + below(2) * below(4);
      sizes.floating = below(2) * below(60);
      sizes.burst = 1 + below(std::max(sizes.pool / 2, 1));
      Node& node = add_node(
          {.sizes = sizes, .patience = 10 * round_trip, .processes_per_core = processes_per_core});
      for (Node* const other : nodes_) {
        const Connection connection = connect(node, *other);
        flows_.push_back(connection);
        flows_.push_back({connection.far, connection.near});
      }
      nodes_.push_back(&node);
    }
  }

  void stir() {
    const Connection& flow = flows_[below(std::ssize(flows_))];
    flow.near.to_push += below(2) == 0 ? 1 : below(600);
    flow.far.next_pull = below(4) == 0 ? never : Time{};
    flow.near.out.is_cut = below(6) == 0;
    flow.near.out.lost_bytes += below(2) * (64 << 10);
    nodes_[below(std::ssize(nodes_))]->is_paused = below(5) == 0;
    run_for(below(16) * round_trip);
  }

  [[nodiscard]] bool settles() {
    for (Node* const node : nodes_) node->is_paused = false;
    for (const Connection& flow : flows_) {
      flow.far.next_pull = {};
      flow.near.out.is_cut = false;
    }
    const auto has_all = [](const Connection& flow) {
      return flow.far.pulled == flow.near.to_push;
    };
    return run_until([&] { return std::ranges::all_of(flows_, has_all); }, 60s);
  }

 private:
  int below(long end) { return static_cast<int>(random_() % end); }

  std::mt19937 random_;
  std::vector<Node*> nodes_;
  std::vector<Connection> flows_;
};

TEST(Gateway, DeliversAllWithinItsCreditAndItsBoundOnUnacknowledgedBytes) {
  for (unsigned seed = 0; seed < 160; ++seed) {
    Mesh mesh{seed, /*processes_per_core=*/seed < 100 ? 1 : 2};
    for (int step = 0; step < 60; ++step) mesh.stir();
    ASSERT_TRUE(mesh.settles()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace relay::test
