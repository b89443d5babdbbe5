// Who is blamed for refusals that have lasted the timeout, if something takes calls at that port.
#include "job/inquiry.hpp"

#include <gtest/gtest.h>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"
#include "job/control_plane.hpp"
#include "job/lookout.hpp"
#include "link/reception.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 4s;
constexpr Duration step_length = 100ms;

/// Rank 0 is alone on its node. On the other, rank 1 is paused and rank 2 has died unseen.
class InquiryTest : public testing::Test {
 protected:
  static Roster roster_with(const os::Socket& sleeper) {
    Roster roster = test::spread_roster(3);
    roster.members[2].node_key = roster.members[1].node_key;
    // The same port at another address is one that no other test can be given.
    roster.members[1].ip = "127.0.0.1";
    roster.members[2].ip = "127.0.0.2";
    roster.members[1].port = roster.members[2].port = sleeper.own_address().port();
    return roster;
  }

  void SetUp() override {
    membership.witness().note_own_watch(2);
    lookout.watch(2, now);
    ASSERT_TRUE(run_until([&] { return line().is_refused(); }));
  }

  /// The lookout's time stands still meanwhile.
  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    return test::eventually(switchboard.poller, [&] {
      for (auto& [rank, peer] : lookout.peers()) {
        for (Line* const own_line : peer.lines()) own_line->receive(now);
      }
      lookout.step(now);
      return condition();
    });
  }

  void run_to(Time end) {
    ASSERT_TRUE(run_until([&] { return (now += step_length) >= end; }));
  }

  /// Time stands still, so only answers can end the inquiry.
  Inquiry::Finding inquire_beside(auto& holder_of_the_mates_port) {
    Inquiry inquiry{switchboard, generation, 2, /*is_port_taken=*/false, {1, 2}, now};
    Inquiry::Finding finding{};
    EXPECT_TRUE(test::eventually(switchboard.poller, [&] {
      holder_of_the_mates_port.step(now);
      return (finding = inquiry.step(now)) != Inquiry::Finding::none_yet;
    }));
    return finding;
  }

  ControlPlane at_the_mates_port(const Member& member) {
    std::vector<os::Socket> listeners;
    listeners.push_back(std::move(sleeper));
    return {switchboard, member, std::move(listeners), doorbell, attendance, [] {}};
  }

  Line& line() { return lookout.peers().at(2).watch->line(); }
  os::Socket take_the_port() { return os::Socket::listen(address_of(2, generation)).value(); }

  const Time start = Time{} + 1h;
  Time now = start;
  os::Socket sleeper = test::listen_on_loopback();
  Switchboard switchboard{Secret{"sesame"}, {.timeout = timeout}};
  Doorbell doorbell;
  Attendance attendance;
  Generation generation{roster_with(sleeper), 0, [] {}};
  Membership membership{generation.roster, generation.shape, 0, generation.ledger};
  Lookout lookout{switchboard, generation, membership, now};
  const View& view = membership.gossip().view;
};

TEST_F(InquiryTest, AStrangerAtThePortDoesNotGetTheHostAccused) {
  Reception stranger{switchboard.poller, take_the_port(), Secret{"another job's"},
                     test::callees_of_all(3)};
  ASSERT_TRUE(run_until([&] {
    stranger.step(now += 1ms);
    return line().is_port_taken();
  }));
  ASSERT_TRUE(run_until([&] {
    stranger.step(now += step_length);
    return membership.is_alarmed();
  }));
  EXPECT_EQ(view.gone, test::set_of({2}));
  EXPECT_TRUE(view.complaints.empty());
}

TEST_F(InquiryTest, AStrangerThatDropsCallsDoesNotGetTheHostAccused) {
  std::optional<Reception> stranger{std::in_place, switchboard.poller, take_the_port(),
                                    Secret{"another job's"}, test::callees_of_all(3)};
  ASSERT_TRUE(run_until([&] {
    stranger->step(now += 1ms);
    return line().is_port_taken();
  }));
  stranger.reset();
  os::Socket door = take_the_port();
  ASSERT_TRUE(run_until([&] {
    now += 1ms;
    door.accept();
    return !line().is_refused();
  }));
  ASSERT_TRUE(run_until([&] {
    now += step_length;
    return membership.is_alarmed();
  }));
  EXPECT_EQ(view.gone, test::set_of({2}));
  EXPECT_TRUE(view.complaints.empty());
}

TEST_F(InquiryTest, AStrangerAtAMatesPortDoesNotSpeakForTheHost) {
  Reception stranger{switchboard.poller, std::move(sleeper), Secret{"another job's"},
                     test::callees_of_all(3)};
  EXPECT_EQ(inquire_beside(stranger), Inquiry::Finding::host_is_cut_off);
}

TEST_F(InquiryTest, ANewcomerAtAMatesPortDoesNotSpeakForTheHost) {
  Member newcomer = generation.roster.members[1];
  newcomer.incarnation += 100;
  ControlPlane plane = at_the_mates_port(newcomer);
  EXPECT_EQ(inquire_beside(plane), Inquiry::Finding::host_is_cut_off);
}

TEST_F(InquiryTest, ARunningMateSpeaksForTheHostAtOnce) {
  ControlPlane plane = at_the_mates_port(generation.roster.members[1]);
  plane.enter(generation.roster, now);
  EXPECT_EQ(inquire_beside(plane), Inquiry::Finding::process_is_gone);
}

TEST_F(InquiryTest, APortThatIsTakenJustAtTheTimeoutDoesNotGetTheHostAccused) {
  run_to(start + timeout);
  ASSERT_FALSE(membership.is_alarmed());
  const os::Socket usurper = take_the_port();
  lookout.step(now);
  run_to(start + timeout + 1s);
  EXPECT_FALSE(membership.is_alarmed());
}

}  // namespace
}  // namespace relay
