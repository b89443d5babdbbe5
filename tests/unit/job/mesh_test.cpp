// A mesh on real connections, to a neighbour that does only what a test makes it do.
#include "job/mesh.hpp"

#include <gmock/gmock.h>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"
#include "link/reception.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 1h;

/// Rank 0 is alone on its node and calls only rank 1. Nobody listens for rank 2.
class MeshTest : public testing::Test {
 protected:
  Roster three_on_two_nodes() {
    os::Socket listener = test::listen_on_loopback();
    Roster roster = test::spread_roster(3);
    roster.members[2].node_key = roster.members[1].node_key;
    roster.members[1].ip = roster.members[2].ip = "127.0.0.1";
    roster.members[1].port = listener.own_address().port();
    roster.members[2].port = 1;
    reception.emplace(switchboard.poller, std::move(listener), switchboard.secret,
                      callees_of_process(roster.members[1].incarnation));
    return roster;
  }

  void SetUp() override {
    ASSERT_TRUE(run_until([&] { return mesh.lookout().is_established(); }));
  }

  /// The mesh's time stands still meanwhile.
  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    return test::eventually(switchboard.poller, [&] {
      mesh.step(now);
      switchboard.continue_hanging_up(now);
      for (Caller& caller : reception ? reception->step(now) : std::vector<Caller>{}) {
        const Hello hello = std::get<Hello>(wire::decode<Message>(caller.introduction).value());
        tell(*caller.channel, Accepted{});
        neighbour[hello.purpose] = std::move(caller.channel);
      }
      return condition();
    });
  }

  template <typename Kind>
  [[nodiscard]] bool is_neighbour_told(Purpose purpose = Purpose::control) {
    return run_until([&] {
      const auto message = neighbour.at(purpose)->receive_as<Message>();
      return message && std::holds_alternative<Kind>(*message);
    });
  }

  /// Leaves the second knock of a sounding unanswered.
  void refuse_a_sounding() {
    reception.reset();
    now += timeout / 4;
    ASSERT_TRUE(is_neighbour_told<Knock>());
    tell(*neighbour.at(Purpose::control), Here{});
    ASSERT_TRUE(is_neighbour_told<Knock>());
  }

  void refuse_for_the_timeout(Rank rank) {
    mesh.membership().witness().note_own_watch(rank);
    mesh.lookout().watch(rank, now);
    const auto is_refused = [&] {
      return mesh.lookout().peers().at(rank).watch->line().is_refused();
    };
    ASSERT_TRUE(run_until(is_refused));
    ASSERT_TRUE(run_until([&] {
      now += timeout / 4;
      return mesh.membership().is_alarmed();
    }));
  }

  /// Resets the neighbour's connections, and answers at its port as a new process would.
  template <typename Condition>
  [[nodiscard]] bool replace_neighbour_until(Condition condition) {
    neighbour.clear();
    const os::Address address = reception->address();
    reception.reset();
    Reception newcomer{switchboard.poller, os::Socket::listen(address).value(), switchboard.secret,
                       callees_of_process(100)};
    return test::eventually(switchboard.poller, [&] {
      mesh.step(now += 1ms);
      newcomer.step(now);
      return condition();
    });
  }

  const Gossip& gossip() { return mesh.membership().gossip(); }

  Time now = Clock::now();
  Switchboard switchboard{Secret{"sesame"}, {.timeout = timeout}};
  std::optional<Reception> reception;
  std::map<Purpose, std::unique_ptr<Channel>> neighbour;
  Generation generation{three_on_two_nodes(), 0, [] {}};
  Attendance attendance;
  Mesh mesh{switchboard, generation, attendance, {}, now};
};

TEST_F(MeshTest, SaysFarewellOnItsOwnWatchesToo) {
  mesh.say_farewell(now);
  EXPECT_TRUE(test::eventually(switchboard.poller, [&] {
    const auto message = neighbour.at(Purpose::watch)->receive_as<Message>();
    return message && std::holds_alternative<Farewell>(*message);
  }));
}

// The guest may have named this process too. It then ignores the last words, but not the close.
TEST_F(MeshTest, ALostGuestsWatchNeverSeesThisProcessExit) {
  os::Socket door = test::listen_on_loopback();
  const auto guest =
      Channel::dial(switchboard.poller, door.own_address(), switchboard.secret, test::somebody);
  std::optional<os::Socket> socket;
  ASSERT_TRUE(run_until([&] { return (socket = door.accept()).has_value(); }));
  auto own_end =
      Channel::accept(switchboard.poller, std::move(*socket), switchboard.secret, {test::somebody});
  os::Socket& own_socket = own_end->socket();
  mesh.welcome(2, Purpose::watch, std::move(own_end));
  ASSERT_TRUE(run_until([&] { return guest->receive().has_value(); }));

  mesh.membership().hear(1, Gossip{.view = {.lost = test::set_of({2})}}, now);
  mesh.step(now);
  // Only the descriptor is closed, as at an exit.
  own_socket = test::listen_on_loopback();
  ASSERT_TRUE(test::eventually(switchboard.poller, [&] {
    guest->receive();
    return guest->is_closed();
  }));
  EXPECT_EQ(guest->state(), Channel::State::broken);
}

TEST_F(MeshTest, NoticesTheDeathOfAGuestThatHadAnsweredTheRollCall) {
  mesh.membership().witness_exit(1, now);
  os::Socket door = test::listen_on_loopback();
  std::optional<os::Socket> guest = test::connect_to(door.own_address());
  std::optional<os::Socket> own_end;
  ASSERT_TRUE(run_until([&] { return (own_end = door.accept()).has_value(); }));
  mesh.welcome(2, Purpose::control,
               Channel::accept(switchboard.poller, std::move(*own_end), switchboard.secret,
                               {test::somebody}));
  const RankSet answered = test::set_of({0, 2});
  mesh.membership().hear(2, Gossip{.view = gossip().view, .roll_call = {answered, answered}}, now);

  guest.reset();
  EXPECT_TRUE(run_until([&] { return mesh.membership().is_absent(2); }));
}

TEST_F(MeshTest, AWatchAloneDoesNotVouchForAProcessThatMayHaveDied) {
  neighbour.erase(Purpose::control);
  reception.reset();
  Line& control = *mesh.lookout().peers().at(1).control;
  ASSERT_TRUE(run_until([&] { return control.is_refused(); }));
  generation.ledger.raise_alarm({Reason::broken_link, "reset"});
  mesh.step(now);
  mesh.step(now += 5min);
  EXPECT_FALSE(gossip().roll_call.present.contains(1));
}

TEST_F(MeshTest, AProcessWhosePortHasGoneToANewOneIsLostButNotKnownToHaveExited) {
  EXPECT_TRUE(replace_neighbour_until([&] { return gossip().view.gone.contains(1); }));
  EXPECT_FALSE(gossip().view.exited.contains(1));
}

TEST_F(MeshTest, AWitnessedExitLowersTheQuorumAlthoughAReplacementHasTakenThePort) {
  // Only the descriptor is closed, as at an exit.
  neighbour.at(Purpose::watch)->socket() = test::listen_on_loopback();
  EXPECT_TRUE(replace_neighbour_until([&] { return mesh.membership().is_absent(1); }));
  EXPECT_TRUE(gossip().view.exited.contains(1));
  EXPECT_FALSE(gossip().view.gone.contains(1));
}

TEST_F(MeshTest, AmidCrashesAProcessWhosePortIsTakenIsLostIfItsWatchDidNotClose) {
  mesh.membership().witness_exit(2, now);
  EXPECT_TRUE(replace_neighbour_until([&] { return gossip().view.gone.contains(1); }));
}

TEST_F(MeshTest, ARefusalFromAProcessThatProvesAliveIsASightingAndNoAlarm) {
  refuse_a_sounding();
  EXPECT_FALSE(gossip().view.is_firewall_sighted);
  tell(*neighbour.at(Purpose::control), Here{});
  EXPECT_TRUE(is_neighbour_told<Gossip>());
  EXPECT_TRUE(gossip().view.is_firewall_sighted);
  EXPECT_FALSE(mesh.membership().is_alarmed());
}

TEST_F(MeshTest, BehindAFirewallARefuserIsAccusedOnlyIfItIsMissingFromTheRollCall) {
  Membership& membership = mesh.membership();
  membership.sight_firewall(now);
  membership.witness_exit(1, now);
  mesh.lookout().watch(2, now);
  ASSERT_TRUE(run_until([&] { return gossip().view.refused.contains(2); }));
  const Line& line = mesh.lookout().peers().at(2).watch->line();
  for (int round = 0; round < 20; ++round) {
    now += timeout / 4;
    ASSERT_TRUE(run_until([&] {
      now += 100ms;
      return line.is_refused();
    }));
    membership.attest(2);
    mesh.step(now);
  }
  EXPECT_TRUE(gossip().view.complaints.empty());

  // An applicant starts the roll call afresh.
  membership.sponsor({.incarnation = 9}, now);
  for (int round = 0; round < 20; ++round) mesh.step(now += timeout / 4);
  EXPECT_TRUE(membership.is_lost(2));
}

TEST_F(MeshTest, ARefuserIsBlamedAloneIfItsNodeMateTakesACall) {
  refuse_for_the_timeout(2);
  EXPECT_EQ(gossip().view.gone, test::set_of({2}));
  EXPECT_TRUE(gossip().view.complaints.empty());
}

TEST_F(MeshTest, ARefusersHostIsAccusedIfItTakesNoCalls) {
  reception.reset();
  refuse_for_the_timeout(2);
  EXPECT_TRUE(gossip().view.gone.empty());
  EXPECT_FALSE(gossip().view.complaints.empty());
}

TEST_F(MeshTest, APausedNeighbourIsNotSounded) {
  os::Socket door = test::listen_on_loopback();
  Sounding sounding{switchboard, door.own_address(), now};
  Channel* const control = mesh.lookout().peers().at(1).control->channel();
  for (int round = 0; round < 10; ++round) sounding.step(control, now += timeout);
  EXPECT_FALSE(door.accept());
  sounding.hear(Here{}, now);
  EXPECT_TRUE(test::eventually(switchboard.poller, [&] { return door.accept().has_value(); }));
}

}  // namespace
}  // namespace relay
