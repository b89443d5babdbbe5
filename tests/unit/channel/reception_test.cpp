// A reception lets in holders of the secret, whatever strangers and shortages it meets.
#include "channel/reception.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "../sockets.hpp"

namespace relay {
namespace {

class ReceptionTest : public testing::Test {
 protected:
  /// It takes its room, for 16 strangers, from the descriptor limit.
  Reception open_small_reception(os::Socket listener = test::listen_locally()) {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 64};
    return {poller, std::move(listener), secret, {test::somebody}};
  }

  std::vector<Caller> step() {
    poller.wait(0s);
    return reception.step(now);
  }

  /// Local sockets deliver at once, so a few rounds are enough for a whole handshake.
  bool is_let_in(const Secret& callers_secret) {
    const auto channel = Channel::dial(poller, reception.address(), callers_secret, test::somebody);
    channel->send(wire::encode(42));
    for (int round = 0; round < 20; ++round, now += 300ms) {
      const std::vector<Caller> callers = step();
      if (!callers.empty()) return callers.front().introduction == wire::encode(42);
      channel->receive();
    }
    return false;
  }

  static bool is_dropped(os::Socket& stranger) {
    wire::Bytes room(1024);
    os::Transfer transfer;
    while (transfer.result == os::Transfer::Result::moved) transfer = stranger.receive(room);
    return transfer.result != os::Transfer::Result::would_block;
  }

  os::Poller poller;
  Secret secret{"sesame"};
  Reception reception = open_small_reception();
  Time now = Clock::now();
};

TEST_F(ReceptionTest, LetsInOnlyHoldersOfTheSecret) {
  EXPECT_FALSE(is_let_in(Secret{"barley"}));
  EXPECT_TRUE(is_let_in(secret));
  EXPECT_EQ(reception.deadline(), never);
}

TEST_F(ReceptionTest, DropsGarbageAtOnceAndSilenceAtItsDeadline) {
  os::Socket noisy = test::connect_to(reception.address());
  os::Socket silent = test::connect_to(reception.address());
  noisy.send(wire::Bytes(100, std::byte{'x'}));
  step();
  step();
  EXPECT_TRUE(is_dropped(noisy));
  EXPECT_FALSE(is_dropped(silent));
  ASSERT_NE(reception.deadline(), never);
  now = reception.deadline();
  step();
  EXPECT_TRUE(is_dropped(silent));
}

TEST_F(ReceptionTest, ASilentCrowdHoldsFewDescriptorsAndKeepsNobodyOut) {
  std::vector<os::Socket> crowd;
  while (crowd.size() < 100) crowd.push_back(test::connect_to(reception.address()));
  EXPECT_TRUE(is_let_in(secret));
  EXPECT_GE(std::ranges::count_if(crowd, is_dropped), 100 - 16);
}

TEST_F(ReceptionTest, ACrowdThatStaysIsTakenAsFastAsItComes) {
  std::vector<os::Socket> crowd;
  for (int wave = 0; wave < 5; ++wave, now += 300ms) {
    for (int call = 0; call < 100; ++call) crowd.push_back(test::connect_to(reception.address()));
    for (int round = 0; round < 30; ++round, now += 1us) step();
    if (wave == 0) continue;
    EXPECT_GE(std::ranges::count_if(crowd, is_dropped), std::ssize(crowd) - 16);
    crowd.erase(crowd.begin(), crowd.end() - 16);
  }
}

TEST_F(ReceptionTest, ACallerThatHasProvedItselfMakesWayForNobody) {
  const auto channel = Channel::dial(poller, reception.address(), secret, test::somebody);
  for (int round = 0; round < 5; ++round, step()) channel->receive();
  ASSERT_EQ(channel->state(), Channel::State::open);
  std::vector<os::Socket> crowd;
  while (crowd.size() < 100) crowd.push_back(test::connect_to(reception.address()));
  for (int round = 0; round < 20; ++round, now += 300ms) step();
  channel->send(wire::encode(42));
  EXPECT_EQ(step().size(), 1);
}

class ReceptionOnTcp : public ReceptionTest {
 protected:
  static constexpr int short_queue = 64;

  /// The kernel's queue is of that length.
  Reception open_with_queue(int length) {
    os::Socket listener = test::listen_on_loopback();
    EXPECT_EQ(::listen(listener.descriptor().number(), length), 0);
    return open_small_reception(std::move(listener));
  }

  os::Socket call_from(const std::string& ip) {
    const os::Address own = *os::Address::parse(ip, 0);
    os::Socket socket = os::Socket::open(own);
    EXPECT_EQ(::bind(socket.descriptor().number(), own.data(), own.length()), 0);
    while (socket.connect(on_tcp.address()) == os::Connecting::in_progress) continue;
    return socket;
  }

  void add_to_crowd(int count) {
    for (int call = 0; call < count; ++call) crowd.push_back(call_from("127.0.0.1"));
  }

  /// Steps until so many of the crowd have been dropped in all.
  bool drops(int count, Duration time_of_a_step) {
    return test::eventually(poller, [&] {
      on_tcp.step(now += time_of_a_step);
      return std::ranges::count_if(crowd, is_dropped) >= count;
    });
  }

  Reception on_tcp = open_with_queue(short_queue);
  std::vector<os::Socket> crowd;
};

TEST_F(ReceptionOnTcp, ACrowdFromOneAddressDisplacesOnlyItsOwn) {
  os::Socket slow = call_from("127.0.0.2");
  add_to_crowd(50);
  ASSERT_TRUE(drops(50 - 16, 10ms));
  EXPECT_FALSE(is_dropped(slow));
}

TEST_F(ReceptionOnTcp, ALocalUserGainsNothingFromManyAddresses) {
  os::Socket slow = call_from("127.0.0.1");
  while (crowd.size() < 50) crowd.push_back(call_from(concat("127.1.0.", crowd.size() + 1)));
  ASSERT_TRUE(drops(50 - 16, 10ms));
  EXPECT_FALSE(is_dropped(slow));
}

TEST_F(ReceptionOnTcp, EveryCallerHasTimeToAnswerWhileTheQueueHasRoom) {
  add_to_crowd(32);
  ASSERT_TRUE(drops(16, 10ms));
  add_to_crowd(16);
  for (int round = 0; round < 10; ++round) {
    poller.wait(1ms);
    on_tcp.step(now += 1ms);
  }
  EXPECT_EQ(std::ranges::count_if(crowd, is_dropped), 16);
}

TEST_F(ReceptionOnTcp, AQueueThatFillsIsEmptiedAtOnceAndNotAlwaysAtTheCostOfTheOldest) {
  add_to_crowd(32);
  ASSERT_TRUE(drops(16, 10ms));
  add_to_crowd(short_queue / 2 - 1);
  // Each of these calls makes the queue half full.
  for (int call = 1; call <= 40; ++call) {
    add_to_crowd(1);
    now += 2ms;
    ASSERT_TRUE(drops(16 + call, 1us));
  }
  EXPECT_FALSE(std::ranges::is_partitioned(crowd, is_dropped));
}

TEST_F(ReceptionTest, AShortageThatHasPassedLeavesTheRoomAsLargeAsBefore) {
  std::vector<os::Socket> crowd;
  crowd.push_back(test::connect_to(reception.address()));
  step();
  while (crowd.size() < 10) crowd.push_back(test::connect_to(reception.address()));
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    step();
  }
  for (int round = 0; round < 10; ++round, now += 300ms) step();
  EXPECT_EQ(std::ranges::count_if(crowd, is_dropped), 0);
}

TEST_F(ReceptionTest, CrowdsAtAllOfAProcessesListenersHoldOnlyHalfOfItsDescriptors) {
  Reception second = open_small_reception();
  Reception third = open_small_reception();
  std::vector<os::Socket> crowd;
  for (Reception* const each : {&reception, &second, &third}) {
    for (int call = 0; call < 40; ++call) crowd.push_back(test::connect_to(each->address()));
    for (int round = 0; round < 40; ++round, now += 300ms) {
      poller.wait(0s);
      each->step(now);
    }
  }
  EXPECT_LE(std::ssize(crowd) - std::ranges::count_if(crowd, is_dropped), 64 / 2);
}

TEST_F(ReceptionTest, HavingNoDescriptorsAtAllIsAnError) {
  const os::Socket caller = test::connect_to(reception.address());
  const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
  EXPECT_THROW(step(), os::Exhausted);
}

}  // namespace
}  // namespace relay
