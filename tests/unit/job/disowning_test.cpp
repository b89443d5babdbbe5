// No connection that could show an exit shows one to a rank that this process has named lost.
// A guest's watch is in mesh_test.cpp.
#include "job/disowning.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"
#include "job/control_plane.hpp"

namespace relay {
namespace {

using Result = os::Transfer::Result;

/// Leaves bytes on their way, so that a channel which is dropped would close in good order.
void jam(Channel& channel) {
  const std::vector<std::byte> bytes(1 << 16);
  while (channel.socket().send(bytes).result == Result::moved) continue;
}

/// Closes the other end of that connection if it is still open, and does no more, as an exit would.
void close_other_end_of(const os::Socket& far_end) {
  const os::Address address = far_end.own_address();
  const os::Socket stand_in = os::Socket::open(address);
  for (int number = 0; number < 1024; ++number) {
    sockaddr_storage peer{};
    socklen_t length = sizeof peer;
    if (::getpeername(number, reinterpret_cast<sockaddr*>(&peer), &length) != 0) continue;
    if (length != address.length() || std::memcmp(&peer, address.data(), length) != 0) continue;
    ::dup2(stand_in.descriptor().number(), number);
  }
}

/// Rank 0 of two on two nodes. The test holds rank 1's end of one connection.
class DisowningTest : public testing::Test {
 protected:
  Roster two_on_two_nodes() const {
    Roster pair = test::spread_roster(2);
    pair.members[1].ip = "127.0.0.1";
    pair.members[1].port = other_port.own_address().port();
    return pair;
  }

  std::vector<os::Socket> own_listeners() {
    std::vector<os::Socket> listeners;
    listeners.push_back(test::listen_on_loopback());
    own_address = listeners.front().own_address();
    return listeners;
  }

  void SetUp() override { plane.enter(roster, now); }

  /// Sets `far_end`, and returns this process's end.
  std::unique_ptr<Channel> connect() {
    os::Socket door = test::listen_on_loopback();
    far_end = test::connect_to(door.own_address());
    std::optional<os::Socket> socket;
    EXPECT_TRUE(test::eventually(poller, [&] { return (socket = door.accept()).has_value(); }));
    return Channel::accept(poller, std::move(socket.value()), switchboard.secret, {test::somebody});
  }

  /// The mesh makes no step.
  void name_the_other_lost() {
    Membership& membership = plane.mesh().membership();
    membership.give_up_on(1, "is in a test", now);
    for (int round = 0; round < 3; ++round) membership.tick(now += Membership::settling_time);
    ASSERT_TRUE(membership.is_lost(1));
  }

  bool ends_in_a_reset(os::Socket& socket) {
    std::array<std::byte, 1 << 16> room{};
    Result result = Result::moved;
    EXPECT_TRUE(test::eventually(poller, [&] {
      result = socket.receive(room).result;
      return result == Result::finished || result == Result::broken;
    }));
    return result == Result::broken;
  }

  Time now = Clock::now();
  os::Socket other_port = test::listen_on_loopback();
  const Roster roster = two_on_two_nodes();
  os::Address own_address;
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 1h}};
  os::Poller& poller = switchboard.poller;
  Doorbell doorbell;
  Attendance attendance;
  ControlPlane plane{switchboard, roster.members[0], own_listeners(), doorbell, attendance, [] {}};
  os::Socket far_end;
};

TEST_F(DisowningTest, ATetherIsDisownedInTheNextStep) {
  plane.mesh().welcome(1, Purpose::tether, connect());
  name_the_other_lost();
  plane.step(now);
  close_other_end_of(far_end);
  EXPECT_TRUE(ends_in_a_reset(far_end));
}

TEST_F(DisowningTest, ATetherIsDisownedByAProcessThatLeavesBeforeItsNextStep) {
  auto tether = connect();
  jam(*tether);
  plane.mesh().welcome(1, Purpose::tether, std::move(tether));
  name_the_other_lost();
  plane.mesh().say_farewell(now);
  EXPECT_TRUE(ends_in_a_reset(far_end));
}

TEST_F(DisowningTest, AWatchOfTheGenerationBeforeIsDisowned) {
  auto watch = connect();
  jam(*watch);
  plane.mesh().keep_as_old_watch(1, std::move(watch));
  name_the_other_lost();
  plane.step(now);
  EXPECT_TRUE(ends_in_a_reset(far_end));
}

TEST_F(DisowningTest, ItsOwnWatchIsDisowned) {
  Reception reception{poller, std::move(other_port), switchboard.secret,
                      callees_of_process(roster.members[1].incarnation)};
  std::map<Purpose, std::unique_ptr<Channel>> calls;
  Line& watch = plane.mesh().lookout().peers().at(1).watch->line();
  ASSERT_TRUE(test::eventually(poller, [&] {
    plane.step(now);
    for (Caller& caller : reception.step(now)) {
      const Hello hello = std::get<Hello>(wire::decode<Message>(caller.introduction).value());
      tell(*caller.channel, Accepted{});
      calls[hello.purpose] = std::move(caller.channel);
    }
    return watch.channel() != nullptr;
  }));
  jam(*watch.channel());
  name_the_other_lost();
  plane.step(now);
  EXPECT_TRUE(ends_in_a_reset(calls.at(Purpose::watch)->socket()));
}

TEST_F(DisowningTest, AnApplicantThatIsLostAlreadyIsDisownedAsItIsAccepted) {
  name_the_other_lost();
  const auto applicant = Channel::dial(poller, own_address, switchboard.secret,
                                       {Purpose::apply, roster.members[0].incarnation});
  tell(*applicant, Hello{.purpose = Purpose::apply,
                         .from = roster.members[1].incarnation,
                         .to = roster.members[0].incarnation,
                         .roster_id = roster.id,
                         .applicant = roster.members[1]});
  ASSERT_TRUE(test::eventually(poller, [&] {
    if (applicant->receive() || applicant->is_closed()) return true;
    plane.step(now);
    return false;
  }));
  close_other_end_of(applicant->socket());
  ASSERT_TRUE(test::eventually(poller, [&] {
    applicant->receive();
    return applicant->is_closed();
  }));
  EXPECT_FALSE(shows_an_exit(*applicant));
}

}  // namespace
}  // namespace relay
