// A call to a peer that never begins the handshake, over a path that may drop its packets.
#include "job/dialer.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <set>
#include <sstream>

#include "../sockets.hpp"

namespace relay {
namespace {

using test::no_port;

void hear_only(const os::Socket& socket, std::uint32_t port) {
  test::hear_only(socket.descriptor().number(), port);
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

Dialer::Request direct_call_to(const os::Socket& listener) {
  return {.address = listener.own_address(),
          .message = [](const Attempt&) { return Hello{}; },
          .routes = Dialer::Routes::direct_only};
}

struct StalledCall {
  explicit StalledCall(const Timeouts& timeouts) : switchboard(Secret{"sesame"}, timeouts) {}

  /// Returns whether one more connection reaches the peer. The dialer's time stands still
  /// meanwhile.
  [[nodiscard]] bool connect() {
    const std::size_t count_before = connections.size();
    return test::eventually(switchboard.poller, [&] {
      dialer.step(now);
      if (auto connection = listener.accept()) connections.push_back(std::move(*connection));
      return connections.size() > count_before && dialer.is_held();
    });
  }

  bool is_connected_after(Duration span) {
    dialer.step(now += span);
    return dialer.is_held();
  }

  /// Returns the ports that were seen to call meanwhile.
  std::set<std::uint32_t> go_unanswered_for(Duration span) {
    std::set<std::uint32_t> ports;
    for (Duration waited{}; waited < span; waited += 50ms) {
      EXPECT_FALSE(is_connected_after(50ms));
      if (waited % 250ms == 0s) ports.merge(unanswered_callers_of(listener));
    }
    return ports;
  }

  os::Socket listener = test::listen_on_loopback();
  std::vector<os::Socket> connections;
  Switchboard switchboard;
  Time now = Time{} + 1h;
  Dialer dialer{switchboard, direct_call_to(listener), now};
};

TEST(Dialer, WaitsForEverForAPausedPeerAndDoesNotFillItsQueue) {
  StalledCall call{{.timeout = 30s, .pause_limit = 4s}};
  ASSERT_TRUE(call.connect());
  EXPECT_TRUE(call.is_connected_after(24h));
  EXPECT_FALSE(call.listener.accept());
}

TEST(Dialer, ANeighbourWhoseQueueIsFullHasAnswered) {
  os::Socket listener = test::listen_locally();
  ASSERT_EQ(::listen(listener.descriptor().number(), 0), 0);
  const os::Socket stranger = test::connect_to(listener.own_address());
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 30s}};
  Time now = Time{} + 1h;
  Dialer dialer{switchboard, direct_call_to(listener), now};
  for (int look = 0; look < 20; ++look) {
    dialer.step(now += 100ms);
    EXPECT_TRUE(dialer.is_held());
  }
  listener = {};
  dialer.step(now += 1s);
  EXPECT_FALSE(dialer.is_held());
}

TEST(Dialer, AnAnswerCountsThoughFreshAttemptsHaveBeenMadeSince) {
  StalledCall call{{.timeout = 30s}};
  hear_only(call.listener, no_port);
  call.dialer.step(call.now);
  std::set<std::uint32_t> first;
  // The kernel's table can skip a row while other programs change it.
  while (first.empty()) first = unanswered_callers_of(call.listener);

  EXPECT_GE(call.go_unanswered_for(11s).size(), 4U);
  EXPECT_LE(unanswered_callers_of(call.listener).size(), 2U);
  hear_only(call.listener, *first.begin());
  EXPECT_TRUE(call.connect());
}

TEST(Dialer, TriesManyRoutesBeforeALinkIsGivenUp) {
  const Timeouts timeouts{.timeout = 10s};
  StalledCall call{timeouts};
  hear_only(call.listener, no_port);
  EXPECT_GE(call.go_unanswered_for(timeouts.for_one_connection()).size(), 15U);
}

// A host has thousands of links, and their calls together must not fill a slow path.
TEST(Dialer, MakesFewCallsInATimeout) {
  StalledCall call{{.timeout = 30s}};
  hear_only(call.listener, no_port);
  EXPECT_LE(call.go_unanswered_for(30s).size(), 15U);
}

/// On the dialer's clock, for the first call of a link that gets no answer.
Duration time_until_a_third_is_called(int hosts, bool does_host_answer) {
  const os::Socket peer = test::listen_on_loopback();
  hear_only(peer, no_port);
  const os::Socket thirds = test::listen_on_loopback();
  hear_only(thirds, no_port);
  std::vector<Member> members;
  std::vector<AgentAddress> agents;
  for (Rank rank = 0; rank < hosts; ++rank) {
    const auto id = static_cast<AgentId>(rank) + 1;
    members.push_back(
        {.incarnation = id, .launch_rank = rank, .node_key = id, .ip = "127.0.0.1", .agent = id});
    agents.push_back({id, "127.0.0.1", thirds.own_address().port()});
  }
  const SharedRoster roster{Roster::first(1, members, agents)};
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 30s}};
  switchboard.enter(roster, 0);

  Dialer::Request request = direct_call_to(peer);
  request.peer = 1;
  request.host = 2;
  request.routes = Dialer::Routes::direct_first;
  const Time began = Time{} + 1h;
  Dialer dialer{switchboard, std::move(request), began};
  // Each call to a third holds a ticket.
  Duration waited{};
  for (; waited < 10s; waited += 100ms) {
    if (does_host_answer) dialer.note_answer(0, began + waited, began + waited);
    dialer.step(began + waited);
    if (switchboard.thirds.take_ticket().use_count() > 2) break;
  }
  return waited;
}

TEST(Dialer, GivesAHostThatIsSlowToAnswerItsAgentTimeBeforeItIsCalledThroughThirds) {
  for (const int hosts : {4, 101}) {
    EXPECT_EQ(time_until_a_third_is_called(hosts, /*does_host_answer=*/true), 500ms);
    EXPECT_EQ(time_until_a_third_is_called(hosts, /*does_host_answer=*/false), 2s);
  }
}

TEST(Dialer, ManyBrokenLinksTogetherMakeFewCalls) {
  const os::Socket listener = test::listen_on_loopback();
  hear_only(listener, no_port);
  Switchboard switchboard{Secret{"sesame"}, {.timeout = 30s}};
  const Time began = Time{} + 1h;
  Dialer::Request request = direct_call_to(listener);
  request.is_urgent = true;
  std::list<Dialer> dialers;
  for (int link = 0; link < 60; ++link) dialers.emplace_back(switchboard, request, began);
  std::set<std::uint32_t> ports;
  for (Duration waited{}; waited < 30s; waited += 100ms) {
    for (Dialer& dialer : dialers) dialer.step(began + waited);
    if (waited % 1s == 0s) ports.merge(unanswered_callers_of(listener));
  }
  EXPECT_LE(ports.size(), CallBudget::burst + 64U);
}

TEST(Dialer, AHandshakeThatHasGoneDeafIsDialledAfresh) {
  StalledCall call{{.timeout = 100ms}};
  ASSERT_TRUE(call.connect());
  hear_only(call.connections.front(), no_port);
  ASSERT_TRUE(
      test::eventually(call.switchboard.poller, [&] { return !call.is_connected_after(1ms); }));
  EXPECT_TRUE(call.connect());
}

}  // namespace
}  // namespace relay
