// What the end of a tether shows, on real connections.
#include "job/tethers.hpp"

#include <gtest/gtest.h>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 1h;

/// Rank 0 of two. The test holds the far end of its tether.
class TethersTest : public testing::Test {
 protected:
  void SetUp() override {
    os::Socket door = test::listen_on_loopback();
    far_end =
        Channel::dial(switchboard.poller, door.own_address(), switchboard.secret, test::somebody);
    std::optional<os::Socket> socket;
    ASSERT_TRUE(run_until([&] { return (socket = door.accept()).has_value(); }));
    auto channel = Channel::accept(switchboard.poller, std::move(*socket), switchboard.secret,
                                   {test::somebody});
    tell(*channel, Accepted{});
    ASSERT_TRUE(run_until([&] {
      channel->receive();
      return far_end->receive().has_value();
    }));
    near_end = &channel->socket();
    tethers.welcome(1, std::move(channel));
  }

  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    return test::eventually(switchboard.poller, [&] {
      tethers.listen(now);
      tethers.disown_the_lost(now);
      return condition();
    });
  }

  void name_the_other_lost() {
    membership.give_up_on(1, "is in a test", now);
    for (int round = 0; round < 3; ++round) membership.tick(now += Membership::settling_time);
    ASSERT_TRUE(membership.is_lost(1));
    tethers.disown_the_lost(now);
  }

  /// As a kernel does when a process exits.
  void close_far_end() { std::move(*std::exchange(far_end, nullptr)).dismantle(); }

  bool is_open() { return membership.witness().expects_a_close({.refused = test::set_of({1})}); }

  /// Waits for the tether to end, and returns whether that makes a refusal an exit.
  bool shows_an_exit() {
    EXPECT_TRUE(run_until([&] { return !is_open(); }));
    View view{.refused = test::set_of({1})};
    membership.witness().testify(view, /*is_an_epoch_done=*/true, now);
    return view.exited.contains(1);
  }

  /// Whether the far end is reset, with nothing said first.
  bool is_far_end_reset() {
    bool was_told = false;
    EXPECT_TRUE(test::eventually(switchboard.poller, [&] {
      was_told |= far_end->receive().has_value();
      return was_told || far_end->is_closed();
    }));
    return !was_told && far_end->state() == Channel::State::broken;
  }

  Time now = Clock::now();
  Switchboard switchboard{Secret{"sesame"}, {.timeout = timeout}};
  Generation generation{test::spread_roster(2), 0, [] {}};
  Membership membership{generation.roster, generation.shape, 0, generation.ledger};
  Tethers tethers{switchboard, generation, membership, {}, now};
  os::Socket* near_end = nullptr;
  std::unique_ptr<Channel> far_end;
};

TEST_F(TethersTest, AnOrderlyCloseShowsAnExit) {
  close_far_end();
  EXPECT_TRUE(shows_an_exit());
}

TEST_F(TethersTest, AResetShowsNothing) {
  far_end->socket().reset_on_close();
  far_end.reset();
  EXPECT_FALSE(shows_an_exit());
}

TEST_F(TethersTest, ACloseThatComesAfterTheListStillCounts) {
  name_the_other_lost();
  close_far_end();
  EXPECT_TRUE(shows_an_exit());
}

TEST_F(TethersTest, ACloseIsWaitedForNoLongerThanTheTimeout) {
  name_the_other_lost();
  EXPECT_TRUE(is_open());
  now += timeout;
  EXPECT_FALSE(shows_an_exit());
}

TEST_F(TethersTest, TheLostNeverSeeThisProcessExit) {
  name_the_other_lost();
  // Only the descriptor is closed, as at an exit.
  *near_end = test::listen_on_loopback();
  EXPECT_TRUE(is_far_end_reset());
}

TEST_F(TethersTest, TheLostGetNoFarewell) {
  name_the_other_lost();
  tethers.say_farewell({}, now);
  EXPECT_TRUE(is_far_end_reset());
}

TEST_F(TethersTest, AFarewellIsHeard) {
  far_end->send(wire::encode(Parting{generation.roster.id}));
  EXPECT_TRUE(shows_an_exit());
  EXPECT_TRUE(membership.is_absent(1));
}

TEST_F(TethersTest, AFarewellFromAnotherGenerationShowsOnlyTheExit) {
  far_end->send(wire::encode(Parting{generation.roster.id + 1}));
  EXPECT_TRUE(shows_an_exit());
  EXPECT_FALSE(membership.is_absent(1));
}

}  // namespace
}  // namespace relay
