// Frames that have good checksums, but that no sound peer would send.
#include "gateway/network_link.hpp"

#include <gtest/gtest.h>

#include "gateway_rig.hpp"

namespace relay::test {
namespace {

constexpr FrameHeader sound{.epoch = 1, .item_bytes = rig_item_bytes};
const Bytes one_item(rig_item_bytes);

/// A node with a link that is fed by hand, and one to a sound peer.
struct Fed : Rig {
  static constexpr int first_credit = 10;

  static Gateway::Settings settings(int links) {
    return {.sizes = {.links = links,
                      .block_bytes = rig_block_bytes,
                      .first_credit = first_credit,
                      .pool = 40,
                      .standing = first_credit,
                      .floating = 8}};
  }

  Fed() { impostor.is_paused = true; }

  void feed(const FrameHeader& header, std::vector<Bytes> blocks = {}) {
    victim.in.put(sealed(sequence, header, std::move(blocks)));
  }

  LinkFault outcome() {
    run_for(10 * round_trip);
    return victim.link->fault();
  }

  bool serves_its_other_link() {
    other.near.to_push = other.far.to_push = 1000;
    return run_until([&] { return other.near.pulled == 1000 && other.far.pulled == 1000; }, 10s);
  }

  Node& node = add_node(settings(2));
  Node& impostor = add_node(settings(1));
  End& victim = connect(node, impostor).near;
  Connection other = connect(node, add_node(settings(1)));
  FrameSequence sequence;
};

TEST(NetworkLink, TakesASoundFrame) {
  Fed fed;
  fed.feed(sound, {one_item});
  EXPECT_EQ(fed.outcome(), LinkFault::none);
  EXPECT_EQ(fed.victim.pulled, 1U);
}

TEST(NetworkLink, TakesNoMoreBlocksThanItHasGranted) {
  for (const int blocks : {Fed::first_credit, Fed::first_credit + 1}) {
    Fed fed;
    fed.victim.next_pull = never;
    for (int block = 0; block < blocks; ++block) fed.feed(sound, {one_item});
    EXPECT_EQ(fed.outcome(), blocks > Fed::first_credit ? LinkFault::damaged : LinkFault::none);
    EXPECT_TRUE(fed.serves_its_other_link());
  }
}

TEST(NetworkLink, RefusesABlockOfAnImpossibleSize) {
  for (const std::size_t bytes : {std::size_t{0}, rig_item_bytes + 1,
                                  rig_block_bytes + rig_item_bytes, 100 * rig_block_bytes}) {
    Fed fed;
    fed.feed(sound, {Bytes(bytes)});
    EXPECT_EQ(fed.outcome(), LinkFault::damaged) << bytes;
    EXPECT_EQ(fed.victim.pulled, 0U);
    EXPECT_TRUE(fed.serves_its_other_link());
  }
}

TEST(NetworkLink, RefusesABlockOfAnEpochThatIsNeitherThisNorTheNext) {
  for (const std::uint16_t epoch : {0, 3, UINT16_MAX}) {
    Fed fed;
    fed.feed({.epoch = epoch, .item_bytes = rig_item_bytes}, {one_item});
    EXPECT_EQ(fed.outcome(), LinkFault::damaged) << epoch;
    EXPECT_EQ(fed.victim.pulled, 0U);
  }
}

TEST(NetworkLink, RefusesCountsThatWouldOverflow) {
  for (const LinkNews step : {LinkNews{.credit = UINT16_MAX}, LinkNews{.credit = 1 << 12},
                              LinkNews{.returned_credit = UINT16_MAX}}) {
    Fed fed;
    LinkNews news;
    for (int frame = 0; frame < 17; ++frame) {
      news.credit += step.credit;
      news.returned_credit += step.returned_credit;
      fed.feed({.news = news});
    }
    EXPECT_EQ(fed.outcome(), LinkFault::damaged) << step.credit << ' ' << step.returned_credit;
  }
}

// The rig checks the bounds.
TEST(NetworkLink, APeerThatAsksAndOffersWithoutMeasureGetsNoMoreThanItsShare) {
  Fed fed;
  fed.victim.out.is_cut = true;
  fed.victim.to_push = endless;
  for (unsigned frame = 0; frame < 1000; ++frame) {
    fed.feed({.news = {.credit = LinkNews::most_credit - Fed::first_credit,
                       .backlog = frame % 2 * unsigned{LinkNews::most_backlog},
                       .has_more = 1,
                       .lost_blocks = frame % 256}});
    fed.run_for(latency);
  }
  EXPECT_EQ(fed.outcome(), LinkFault::none);
  EXPECT_TRUE(fed.serves_its_other_link());
}

}  // namespace
}  // namespace relay::test
