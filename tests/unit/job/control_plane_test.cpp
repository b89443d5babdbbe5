// A control plane that runs out of descriptors, or is given nonsense. Nothing may escape step(),
// since the control thread could only abort.
#include "job/control_plane.hpp"

#include <gmock/gmock.h>

#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 5s;

/// Rank 0 of two on one node. Rank 1 listens, and says only what a test makes it say.
class ControlPlaneTest : public testing::Test {
 protected:
  static Member member(Rank rank) { return {.incarnation = random_number(), .launch_rank = rank}; }

  static os::Socket listener_of(const Member& owner) {
    return os::Socket::listen(local_address_of(owner.incarnation)).value();
  }

  std::vector<os::Socket> own_listeners() const {
    std::vector<os::Socket> listeners;
    listeners.push_back(listener_of(roster.members[0]));
    return listeners;
  }

  /// Local sockets deliver at once, so a few rounds bring any exchange to rest.
  void run(Channel* caller = nullptr) {
    for (int round = 0; round < 10; ++round, now += 100ms) {
      switchboard.poller.wait(0s);
      plane.step(now);
      shortage = std::exchange(switchboard.shortage, std::nullopt);
      if (caller != nullptr) caller->receive();
    }
  }

  std::unique_ptr<Channel> call_for(Purpose purpose) {
    return Channel::dial(switchboard.poller, address, switchboard.secret,
                         {purpose, roster.members[0].incarnation});
  }

  void move_neighbour_to_another_node() {
    neighbour = test::listen_on_loopback();
    roster.members[1].node_key = 1;
    roster.members[1].ip = "127.0.0.1";
    roster.members[1].port = neighbour.own_address().port();
  }

  void expect_abort_for_lack_of_descriptors() {
    const Gossip& gossip = plane.mesh().membership().gossip();
    EXPECT_EQ(gossip.cause.reason, Reason::aborted);
    EXPECT_THAT(gossip.cause.detail, testing::ContainsRegex("rank 0 .*ulimit -n"));
  }

  Roster roster = Roster::first(1, {member(0), member(1)});
  const os::Address address = local_address_of(roster.members[0].incarnation);
  os::Socket neighbour = listener_of(roster.members[1]);
  Switchboard switchboard{Secret{"sesame"}, {.timeout = timeout}};
  Doorbell doorbell;
  Attendance attendance;
  ControlPlane plane{switchboard, roster.members[0], own_listeners(), doorbell, attendance, [] {}};
  Time now = Clock::now();
  /// What the last step left for an errand to be thrown.
  std::optional<std::string> shortage;
};

TEST_F(ControlPlaneTest, HavingNoDescriptorToCallANeighbourFailsTheJob) {
  plane.enter(roster, now);
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run();
  }
  expect_abort_for_lack_of_descriptors();
}

TEST_F(ControlPlaneTest, AShortageThatLastsEndsInAVerdictWithoutTheOthers) {
  plane.enter(roster, now);
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    for (const Time end = now + 2 * timeout; now < end;) run();
  }
  ASSERT_TRUE(plane.generation()->ledger.verdict());
  EXPECT_EQ(plane.generation()->ledger.verdict()->lost.ranks(), std::vector{0});
}

TEST_F(ControlPlaneTest, DescriptorsWithNoRoomOnAControlConnectionFailTheJob) {
  plane.enter(roster, now);
  const auto caller = call_for(Purpose::control);
  tell(*caller, Hello{.from = roster.members[1].incarnation,
                      .to = roster.members[0].incarnation,
                      .roster_id = roster.id});
  run(caller.get());
  tell(*caller, Ping{}, doorbell.descriptors());
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run(caller.get());
  }
  expect_abort_for_lack_of_descriptors();
  EXPECT_TRUE(caller->is_closed());
}

TEST_F(ControlPlaneTest, ACallerThatThereIsNoRoomForWaitsAndHarmsNoEpoch) {
  plane.enter(roster, now);
  run();
  const os::Socket stranger = test::connect_to(address);
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run();
  }
  EXPECT_FALSE(plane.generation()->ledger.is_halted());
  EXPECT_TRUE(shortage);
}

TEST_F(ControlPlaneTest, AMemberWithNoUsableAddressIsLost) {
  roster.members[1].node_key = 1;
  roster.members[1].ip = "375.0.2.1";
  plane.enter(roster, now);
  for (const Time end = now + 2 * timeout; now < end;) run();
  ASSERT_TRUE(plane.generation()->ledger.verdict());
  EXPECT_EQ(plane.generation()->ledger.verdict()->lost.ranks(), std::vector{1});
}

TEST_F(ControlPlaneTest, APeerThatDiesBeforeItAnswersIsLostWithoutItsHostBeingAccused) {
  move_neighbour_to_another_node();
  plane.enter(roster, now);
  run();
  neighbour = {};
  for (const Time end = now + 2 * timeout; now < end;) run();
  EXPECT_TRUE(plane.mesh().membership().is_lost(1));
  EXPECT_TRUE(plane.mesh().membership().gossip().view.complaints.empty());
}

TEST_F(ControlPlaneTest, ALongPauseIsForgottenOnceAGenerationEnteredSinceHasAnEpochDone) {
  Switchboard limited{Secret{"sesame"}, {.timeout = timeout, .pause_limit = 2s}};
  ControlPlane sleeper{limited, roster.members[0], {}, doorbell, attendance, [] {}};
  sleeper.step(now);
  sleeper.step(now += 1min);
  sleeper.enter(roster, now);
  sleeper.step(now);
  const Witness& witness = sleeper.mesh().membership().witness();
  EXPECT_TRUE(witness.may_be_lost(now));
  sleeper.generation()->ledger.learn_done({1});
  sleeper.step(now);
  EXPECT_FALSE(witness.may_be_lost(now));
}

TEST_F(ControlPlaneTest, DoesNotLeaveWithAFailureThatANeighbourHasHadNoChanceToHear) {
  plane.enter(roster, now);
  plane.generation()->ledger.raise_alarm({Reason::aborted, "gave up"});
  run();
  EXPECT_FALSE(plane.may_leave(now));
  neighbour = {};
  run();
  EXPECT_TRUE(plane.may_leave(now));
}

TEST_F(ControlPlaneTest, ACallerThatIsLostIsToldSoAndNotAccepted) {
  plane.enter(roster, now);
  plane.mesh().membership().give_up_on(1, "was paused", now);
  run();
  const auto caller = call_for(Purpose::control);
  tell(*caller, Hello{.from = roster.members[1].incarnation,
                      .to = roster.members[0].incarnation,
                      .roster_id = roster.id});
  std::optional<Message> answer;
  for (int round = 0; round < 10 && !answer; ++round) {
    run();
    answer = caller->receive_as<Message>();
  }
  EXPECT_TRUE(std::holds_alternative<Gossip>(answer.value()));
}

TEST_F(ControlPlaneTest, AConnectionServesOnlyThePurposeThatItWasMadeFor) {
  plane.enter(roster, now);
  for (const Purpose purpose :
       {Purpose::control, Purpose::watch, Purpose::status, Purpose::enrolment}) {
    const auto caller = call_for(purpose);
    tell(*caller, Hello{.purpose = Purpose::control,
                        .from = roster.members[1].incarnation,
                        .to = roster.members[0].incarnation,
                        .roster_id = roster.id});
    run(caller.get());
    EXPECT_EQ(caller->is_closed(), purpose != Purpose::control);
  }
}

TEST_F(ControlPlaneTest, WaitsUpToTheTimeoutForAnotherNodeToBeToldThatAnEpochIsDone) {
  move_neighbour_to_another_node();
  plane.enter(roster, now);
  run();
  EXPECT_TRUE(plane.may_leave(now));
  plane.generation()->ledger.learn_done({1});
  EXPECT_FALSE(plane.may_leave(now));
  EXPECT_TRUE(plane.may_leave(now + timeout));
}

}  // namespace
}  // namespace relay
