// A line to a peer that never begins the handshake, over a path that may drop its packets.
#include "job/line.hpp"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <array>
#include <fstream>
#include <set>
#include <sstream>

#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration pause_limit = 4s;

constexpr std::uint32_t no_port = 0;

/// Has the kernel drop whatever comes for the socket from any other port.
void hear_only(const os::Socket& socket, std::uint32_t port) {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, port, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)};
  const sock_fprog filter{std::size(steps), steps};
  ASSERT_EQ(::setsockopt(socket.descriptor().number(), SOL_SOCKET, SO_ATTACH_FILTER, &filter,
                         sizeof filter),
            0);
}

/// The ports from which calls to the listener are waiting for an answer.
std::set<std::uint32_t> unanswered_callers_of(const os::Socket& listener) {
  const auto port_of = [](const std::string& address) {
    return std::stoul(address.substr(address.find(':') + 1), nullptr, 16);
  };
  constexpr const char* syn_sent = "02";
  std::set<std::uint32_t> ports;
  std::ifstream table{"/proc/net/tcp"};
  for (std::string row; std::getline(table, row);) {
    std::string number, from, to, state;
    std::istringstream{row} >> number >> from >> to >> state;
    if (state == syn_sent && port_of(to) == listener.own_address().port()) {
      ports.insert(port_of(from));
    }
  }
  return ports;
}

struct StalledCall {
  explicit StalledCall(std::optional<Duration> limit)
      : StalledCall({.timeout = 30s, .pause_limit = limit}, {.purpose = Purpose::control}) {}
  StalledCall(const Timeouts& timeouts, const Hello& hello)
      : switchboard(Secret{"sesame"}, timeouts),
        line(switchboard, listener.own_address(), hello, {}) {}

  /// Returns whether one more connection reaches the peer. The line's time stands still meanwhile.
  [[nodiscard]] bool connect() {
    const std::size_t count_before = connections.size();
    return test::eventually(switchboard.poller, [&] {
      line.receive(now);
      if (auto connection = listener.accept()) connections.push_back(std::move(*connection));
      return connections.size() > count_before && line.last_answer(now);
    });
  }

  bool is_connected_after(Duration span) {
    now += span;
    line.receive(now);
    return line.last_answer(now).has_value();
  }

  os::Socket listener = test::listen_on_loopback();
  std::vector<os::Socket> connections;
  Switchboard switchboard;
  Line line;
  Time now = Time{} + 1h;
};

TEST(Line, AStalledHandshakeIsDialledAfreshBeforeThePauseLimit) {
  StalledCall call{pause_limit};
  ASSERT_TRUE(call.connect());
  EXPECT_TRUE(call.is_connected_after(pause_limit / 4));
  ASSERT_FALSE(call.is_connected_after(pause_limit / 2));
  EXPECT_TRUE(call.connect());
}

TEST(Line, FreshAttemptsDoNotFillTheQueueOfAPausedPeer) {
  StalledCall call{pause_limit};
  ASSERT_TRUE(call.connect());
  while (!call.is_connected_after(pause_limit)) {
    // Past the back-off.
    call.now += 1s;
    ASSERT_TRUE(call.connect());
    ASSERT_LT(call.connections.size(), 20U);
  }
}

TEST(Line, WithoutAPauseLimitAHandshakeWaitsForEver) {
  StalledCall call{std::nullopt};
  ASSERT_TRUE(call.connect());
  EXPECT_TRUE(call.is_connected_after(24h));
}

/// Lets only the first attempt through, and only once there have been more.
void answer_the_first_attempt_late(StalledCall& call) {
  hear_only(call.listener, no_port);
  call.line.receive(call.now);
  std::set<std::uint32_t> first;
  // The kernel's table can skip a row while other programs change it.
  while (first.empty()) first = unanswered_callers_of(call.listener);

  while (call.line.attempts() < 4) ASSERT_FALSE(call.is_connected_after(100ms));
  EXPECT_LE(unanswered_callers_of(call.listener).size(), 2U);
  hear_only(call.listener, *first.begin());
}

TEST(Line, AnAnswerCountsThoughFreshAttemptsHaveBeenMadeSince) {
  StalledCall call{std::nullopt};
  answer_the_first_attempt_late(call);
  EXPECT_TRUE(call.connect());
}

TEST(Line, AnAttemptThatWasAnsweredLateStillShowsAnExit) {
  StalledCall call{std::nullopt};
  answer_the_first_attempt_late(call);
  ASSERT_TRUE(call.connect());
  // This closes the socket and does no more, as an exit would.
  std::move(*call.line.release()).dismantle();

  using Result = os::Transfer::Result;
  std::array<std::byte, 1> room{};
  Result result{};
  ASSERT_TRUE(test::eventually(call.switchboard.poller, [&] {
    return (result = call.connections.front().receive(room).result) != Result::would_block;
  }));
  EXPECT_EQ(result, Result::finished);
}

TEST(Line, ALinkTriesManyRoutesBeforeItIsGivenUp) {
  const Timeouts timeouts{.timeout = 10s};
  StalledCall call{timeouts, {.purpose = Purpose::link, .link = LinkRequest{}}};
  hear_only(call.listener, no_port);
  for (Duration waited{}; waited < timeouts.for_one_connection(); waited += 50ms) {
    ASSERT_FALSE(call.is_connected_after(50ms));
  }
  EXPECT_GE(call.line.attempts(), 15);
}

TEST(Line, AHandshakeThatHasGoneDeafIsDialledAfresh) {
  StalledCall call{{.timeout = 100ms}, {.purpose = Purpose::control}};
  ASSERT_TRUE(call.connect());
  hear_only(call.connections.front(), no_port);
  ASSERT_TRUE(
      test::eventually(call.switchboard.poller, [&] { return !call.is_connected_after(1ms); }));
  EXPECT_TRUE(call.connect());
}

}  // namespace
}  // namespace relay
