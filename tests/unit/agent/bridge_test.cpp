// A detour on real sockets: who gets one, where it leads, and how it ends.
#include "agent/bridge.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "../sockets.hpp"
#include "channel/detour.hpp"

namespace relay {
namespace {

using enum DetourCall::State;
using Result = os::Transfer::Result;
using test::eventually;

constexpr std::uint64_t third_id = 11;
constexpr AgentId callers_agent = 12;
constexpr AgentId targets_agent = 13;
constexpr std::uint64_t member_id = test::somebody.id;

class BridgeTest : public testing::Test {
 protected:
  BridgeTest() {
    roster.members.push_back({.incarnation = member_id,
                              .ip = "127.0.0.1",
                              .port = target.own_address().port(),
                              .agent = targets_agent});
  }

  DetourCall call(std::optional<std::uint64_t> incarnation, const char* secret = "sesame") {
    return {poller, Secret{secret}, third.address(), third_id, {incarnation, callers_agent}};
  }

  DetourCall::State outcome_of(DetourCall& detour) {
    EXPECT_TRUE(eventually(poller, [&] {
      for (Caller& caller : third.step(Clock::now())) bridge->serve(std::move(caller), &roster);
      return detour.step() >= bridged;
    }));
    return detour.step();
  }

  void make_detour() {
    DetourCall detour = call(member_id);
    ASSERT_EQ(outcome_of(detour), bridged);
    near_end = std::move(detour).take();
    ASSERT_TRUE(eventually(poller, [&] {
      std::optional<os::Socket> accepted = target.accept();
      if (accepted) far_end = std::move(*accepted);
      return accepted.has_value();
    }));
  }

  /// Adds to `received` all that comes before the end.
  Result read_to_the_end(os::Socket& socket) {
    os::Transfer transfer;
    EXPECT_TRUE(eventually(poller, [&] {
      std::array<std::byte, 4096> room{};
      while ((transfer = socket.receive(room)).result == Result::moved) {
        received.insert(received.end(), room.begin(), room.begin() + transfer.bytes);
      }
      return transfer.result != Result::would_block;
    }));
    return transfer.result;
  }

  os::Poller poller;
  os::Socket target = test::listen_on_loopback();
  Reception third{
      poller, test::listen_on_loopback(), Secret{"sesame"}, {{Purpose::detour, third_id}}};
  Roster roster;
  std::optional<Bridge> bridge{std::in_place};
  os::Socket near_end;
  os::Socket far_end;
  wire::Bytes received;
};

TEST_F(BridgeTest, TheEndsAuthenticateEachOtherAndLargeMessagesCrossBothWays) {
  make_detour();
  const auto dialler = Channel::dial(poller, std::move(near_end), target.own_address(),
                                     Secret{"sesame"}, test::somebody);
  const auto acceptor =
      Channel::accept(poller, std::move(far_end), Secret{"sesame"}, {test::somebody});
  std::vector<std::uint32_t> numbers(1 << 20);
  std::iota(numbers.begin(), numbers.end(), 0);
  const wire::Bytes sent = wire::encode(numbers);
  dialler->send(sent);
  std::optional<wire::Bytes> echo;
  ASSERT_TRUE(eventually(poller, [&] {
    if (const auto message = acceptor->receive()) acceptor->send(*message);
    return (echo = dialler->receive()).has_value();
  }));
  EXPECT_TRUE(echo == sent);
}

TEST_F(BridgeTest, ACallerWithoutTheSecretGetsNone) {
  DetourCall detour = call(member_id, "barley");
  EXPECT_EQ(outcome_of(detour), failed);
  EXPECT_FALSE(target.accept());
}

TEST_F(BridgeTest, ItLeadsOnlyToMembers) {
  DetourCall detour = call(member_id + 1);
  EXPECT_EQ(outcome_of(detour), declined);
  EXPECT_FALSE(target.accept());
}

TEST_F(BridgeTest, AMemberThatDoesNotListenIsRefused) {
  target = {};
  DetourCall detour = call(member_id);
  EXPECT_EQ(outcome_of(detour), refused);
}

TEST_F(BridgeTest, AMemberThatIsSilentIsDeclined) {
  test::hear_only(target.descriptor().number(), test::no_port);
  DetourCall detour = call(member_id);
  EXPECT_EQ(outcome_of(detour), declined);
}

TEST_F(BridgeTest, AThirdThatDoesNotRunLeavesTheCallRingingUntilItDoes) {
  DetourCall detour = call(std::nullopt);
  ASSERT_TRUE(eventually(poller, [&] { return detour.step() != connecting; }));
  EXPECT_EQ(detour.step(), ringing);
  EXPECT_EQ(outcome_of(detour), declined);
}

TEST_F(BridgeTest, LastWordsArriveBeforeAnOrderlyClose) {
  make_detour();
  const wire::Bytes words(1000, std::byte{7});
  ASSERT_EQ(far_end.send(words).bytes, words.size());
  far_end = {};
  EXPECT_EQ(read_to_the_end(near_end), Result::finished);
  EXPECT_TRUE(received == words);
}

TEST_F(BridgeTest, AResetOfOneLegResetsTheOther) {
  make_detour();
  near_end.reset_on_close();
  near_end = {};
  EXPECT_EQ(read_to_the_end(far_end), Result::broken);
}

TEST_F(BridgeTest, ALegThatFallsSilentResetsTheOther) {
  make_detour();
  test::hear_only(far_end.descriptor().number(), test::no_port);
  EXPECT_EQ(read_to_the_end(near_end), Result::broken);
}

TEST_F(BridgeTest, AThirdThatEndsResetsBothLegs) {
  make_detour();
  bridge.reset();
  EXPECT_EQ(read_to_the_end(near_end), Result::broken);
  EXPECT_EQ(read_to_the_end(far_end), Result::broken);
}

TEST_F(BridgeTest, ItKnowsTheHostsThatItHasLatelyJoined) {
  const Bridge::Paths both{{callers_agent, targets_agent}, {targets_agent, callers_agent}};
  const Time began = Clock::now();
  EXPECT_TRUE(bridge->paths_served(began).empty());
  make_detour();
  EXPECT_TRUE(eventually(poller, [&] { return bridge->paths_served(never) == both; }));
  near_end = {};
  EXPECT_TRUE(eventually(poller, [&] { return bridge->paths_served(Clock::now()).empty(); }));
  EXPECT_EQ(bridge->paths_served(began), both);
}

TEST_F(BridgeTest, WithoutRoomADetourThatHasHadItsTurnMakesWay) {
  bridge->set_capacity(1);
  make_detour();
  for (DetourCall::State outcome = full; outcome != bridged; poller.wait(100ms)) {
    DetourCall next = call(member_id);
    outcome = outcome_of(next);
    ASSERT_TRUE(outcome == full || outcome == bridged);
  }
  EXPECT_EQ(read_to_the_end(near_end), Result::broken);
}

}  // namespace
}  // namespace relay
