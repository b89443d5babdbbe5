// The mesh and its failure detector, over loopback and on the real clock.
#include "agent/socket_network.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "../sockets.hpp"
#include "membership/mesh.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 3s;
/// The last answer before a fault may be as old as a keepalive interval and a little.
constexpr Duration soonest = timeout - 1500ms;

wire::Bytes encode(PeerMessage::Body body) {
  return wire::encode(PeerMessage{.body = std::move(body)});
}

enum class End { listener, dialled_to, any_connection };

/// This process's TCP sockets: the listener at that port, those that called it, or all connections.
std::vector<int> sockets(End end, std::uint16_t port = 0) {
  std::vector<int> found;
  for (int socket = STDERR_FILENO + 1; socket < 128; ++socket) {
    sockaddr_in own{};
    sockaddr_in other{};
    socklen_t bytes = sizeof own;
    if (::getsockname(socket, reinterpret_cast<sockaddr*>(&own), &bytes) != 0) continue;
    if (own.sin_family != AF_INET) continue;
    const bool has_peer = ::getpeername(socket, reinterpret_cast<sockaddr*>(&other), &bytes) == 0;
    if (end == End::listener ? !has_peer && ntohs(own.sin_port) == port
                             : has_peer && (port == 0 || ntohs(other.sin_port) == port)) {
      found.push_back(socket);
    }
  }
  return found;
}

void deafen(const std::vector<int>& sockets) {
  ASSERT_FALSE(sockets.empty());
  for (const int socket : sockets) test::hear_only(socket, test::no_port);
}

/// Drops the packets that have more than that after their TCP header. A listener hands that on.
void take_at_most(std::uint32_t bytes, const std::vector<int>& sockets) {
  ASSERT_FALSE(sockets.empty());
  sock_filter code[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 12),
                        BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
                        BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 2),
                        BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, bytes),
                        BPF_STMT(BPF_MISC | BPF_TAX, 0),
                        BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                        BPF_JUMP(BPF_JMP | BPF_JGT | BPF_X, 0, 0, 1),
                        BPF_STMT(BPF_RET | BPF_K, 0),
                        BPF_STMT(BPF_RET | BPF_K, 0xffff)};
  const sock_fprog program{std::size(code), code};
  for (const int socket : sockets)
    ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

void take_no_data(const std::vector<int>& sockets) {
  take_at_most(0, sockets);
}

/// Drops the packets that have FIN set.
void drop_closes(const std::vector<int>& sockets) {
  sock_filter code[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 13),
                        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_FIN, 0, 1),
                        BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 0xffff)};
  const sock_fprog program{std::size(code), code};
  for (const int socket : sockets)
    ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

void reset(int socket) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  ASSERT_EQ(::connect(socket, &nowhere, sizeof nowhere), 0);
}

bool can_sign() {
  return test::listen_on_loopback().sign_packets(Secret::Digest{});
}

struct Node {
  Node(os::Poller& poller, AgentId id, os::Socket listener = test::listen_on_loopback(),
       std::optional<os::Socket> signed_listener = {})
      : address{id, "127.0.0.1", listener.own_address().port()},
        network(poller, Secret{"sesame"}, id, std::move(listener)),
        mesh(network, with_signed_port(std::move(signed_listener)), timeout) {}

  const AgentAddress& with_signed_port(std::optional<os::Socket> listener) {
    if (listener) address.signed_port = network.take_signed_calls(std::move(*listener));
    return address;
  }

  void step() {
    const Time now = Clock::now();
    for (const Mesh::Event& event : mesh.step(encode(Ping{}), now)) {
      if (!event.message) ++repeats_asked;
      if (!event.message && news) mesh.send(event.peer, *news, now);
      if (event.message && std::holds_alternative<Report>(event.message->body)) ++reports_heard;
    }
  }

  AgentAddress address;
  SocketNetwork network;
  Mesh mesh;
  /// What it says again on each new connection.
  std::optional<wire::Bytes> news;
  int repeats_asked = 0;
  int reports_heard = 0;
};

/// Two agents, of which only the first was told of the other.
class MeshOnLoopback : public testing::Test {
 protected:
  explicit MeshOnLoopback(bool both_sign = false) : signs(both_sign) {}

  void SetUp() override {
    ASSERT_TRUE(run_until([&] { return status.is_connected && status.is_told; }));
  }

  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    return test::eventually(poller, [&] {
      self.step();
      if (peer && !is_peer_paused) peer->step();
      return condition();
    });
  }

  void expect_unreachable_after_the_timeout() {
    const Time start = Clock::now();
    ASSERT_TRUE(run_until([&] { return status.is_unreachable() || status.is_gone; }));
    EXPECT_FALSE(status.is_gone);
    EXPECT_GE(Clock::now() - start, soonest);
    EXPECT_LE(Clock::now() - start, timeout + 2s);
  }

  void expect_an_answer_for(Duration time) {
    const Time end = Clock::now() + time;
    ASSERT_TRUE(run_until(
        [&] { return status.is_unreachable() || status.is_gone || Clock::now() >= end; }));
    EXPECT_FALSE(status.is_unreachable());
    EXPECT_FALSE(status.is_gone);
  }

  /// As a forged close would look to this agent.
  void close_the_peers_connection() {
    const std::vector<int> dialled = sockets(End::dialled_to, self.address.port);
    ASSERT_EQ(dialled.size(), 1U);
    ::shutdown(dialled.front(), SHUT_WR);
  }

  std::optional<os::Socket> signed_listener() const {
    return signs ? std::optional{test::listen_on_loopback()} : std::nullopt;
  }

  const bool signs;
  os::Poller poller;
  Node self{poller, 1, test::listen_on_loopback(), signed_listener()};
  std::optional<Node> peer{std::in_place, poller, 2, test::listen_on_loopback(), signed_listener()};
  const PeerStatus& status = self.mesh.add(peer->address, Clock::now());
  bool is_peer_paused = false;
};

TEST_F(MeshOnLoopback, APausedPeerStillAnswersThoughMessagesPileUp) {
  is_peer_paused = true;
  const Time end = Clock::now() + 2 * timeout;
  const wire::Bytes large = encode(Report{.cause = Cause{.detail = std::string(50'000, 'x')}});
  ASSERT_TRUE(run_until([&] {
    self.mesh.send(2, large, Clock::now());
    return status.is_unreachable() || Clock::now() >= end;
  }));
  EXPECT_FALSE(status.is_unreachable());
  is_peer_paused = false;
  EXPECT_TRUE(run_until([&] { return self.repeats_asked > 1; }));
}

TEST_F(MeshOnLoopback, AnOrderlyCloseShowsThatThePeerHasGone) {
  peer->network.die();
  peer.reset();
  ASSERT_TRUE(run_until([&] { return status.is_unreachable() || status.is_gone; }));
  EXPECT_TRUE(status.is_gone);
}

TEST_F(MeshOnLoopback, SoDoesAFarewell) {
  peer->mesh.send(1, encode(Farewell{}), Clock::now());
  EXPECT_TRUE(run_until([&] { return status.is_gone; }));
}

TEST_F(MeshOnLoopback, AfterAResetItCallsAgainAndAsksForARepeat) {
  ASSERT_EQ(self.repeats_asked, 1);
  peer->mesh.forget(1);
  ASSERT_TRUE(run_until([&] { return self.repeats_asked == 2 && status.is_connected; }));
  self.mesh.send(2, encode(Report{}), Clock::now());
  EXPECT_TRUE(run_until([&] { return peer->reports_heard == 1; }));
}

TEST_F(MeshOnLoopback, AResetAndRefusalsAreOnlySilence) {
  peer.reset();
  expect_unreachable_after_the_timeout();
}

TEST_F(MeshOnLoopback, ASilentStrangerAtThePortDoesNotAnswerForThePeer) {
  const os::Address address = *os::Address::parse(peer->address.ip, peer->address.port);
  peer.reset();
  const os::Socket stranger = os::Socket::listen(address).value();
  expect_unreachable_after_the_timeout();
}

TEST_F(MeshOnLoopback, NorDoesAnotherAgentOfTheJob) {
  const os::Address address = *os::Address::parse(peer->address.ip, peer->address.port);
  peer.reset();
  peer.emplace(poller, 3, os::Socket::listen(address).value());
  expect_unreachable_after_the_timeout();
}

TEST_F(MeshOnLoopback, ADeafPeerThatRepeatsItselfDoesNotAnswer) {
  // Only the connection that the peer dialled is left, and its end there hears nothing.
  for (int socket = STDERR_FILENO + 1; socket < 64; ++socket) {
    sockaddr_in own{};
    socklen_t bytes = sizeof own;
    if (::getsockname(socket, reinterpret_cast<sockaddr*>(&own), &bytes) != 0) continue;
    if (own.sin_family == AF_INET && ntohs(own.sin_port) != self.address.port)
      test::hear_only(socket, test::no_port);
  }
  peer->mesh.send(1, encode(Report{}), Clock::now());
  is_peer_paused = true;
  ASSERT_TRUE(run_until([&] { return self.reports_heard == 1; }));
  const Time cut_at = Clock::now();
  ASSERT_TRUE(
      run_until([&] { return status.is_unreachable() || status.answered_at > cut_at + 100ms; }));
  EXPECT_TRUE(status.is_unreachable());
}

TEST_F(MeshOnLoopback, ACutIsFoundAfterTheTimeout) {
  for (int socket = STDERR_FILENO + 1; socket < 64; ++socket) {
    int protocol = 0;
    socklen_t bytes = sizeof protocol;
    ::getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &bytes);
    if (protocol == IPPROTO_TCP) test::hear_only(socket, test::no_port);
  }
  expect_unreachable_after_the_timeout();
}

TEST_F(MeshOnLoopback, ACloseIsNotBelievedOfAPeerThatIsRunning) {
  close_the_peers_connection();
  expect_an_answer_for(1s);
  EXPECT_TRUE(run_until([&] { return status.is_connected || status.is_gone; }));
  EXPECT_FALSE(status.is_gone);
}

TEST_F(MeshOnLoopback, NorOfOneThatIsPaused) {
  is_peer_paused = true;
  close_the_peers_connection();
  expect_an_answer_for(1s);
}

TEST_F(MeshOnLoopback, AStrangerAtThePortDoesNotHideAnExit) {
  const os::Address address = *os::Address::parse(peer->address.ip, peer->address.port);
  peer->network.die();
  peer.reset();
  const os::Socket stranger = os::Socket::listen(address).value();
  ASSERT_TRUE(run_until([&] { return status.is_unreachable() || status.is_gone; }));
  EXPECT_TRUE(status.is_gone);
}

TEST_F(MeshOnLoopback, APeerThatWasWronglyTakenForGoneIsSpokenToAgain) {
  is_peer_paused = true;
  for (const int socket : sockets(End::dialled_to, peer->address.port)) reset(socket);
  close_the_peers_connection();
  ASSERT_TRUE(run_until([&] { return status.is_gone; }));
  is_peer_paused = false;
  ASSERT_TRUE(run_until([&] { return status.is_connected && status.is_told; }));
  self.mesh.send(2, encode(Report{}), Clock::now());
  EXPECT_TRUE(run_until([&] { return peer->reports_heard == 1; }));
}

TEST_F(MeshOnLoopback, APausedPeerWithNoRoomAnswersThoughItCannotBeCalled) {
  is_peer_paused = true;
  deafen(sockets(End::listener, peer->address.port));
  const wire::Bytes large = encode(Report{.cause = Cause{.detail = std::string(50'000, 'x')}});
  for (int count = 0; count < 100; ++count) self.mesh.send(2, large, Clock::now());
  expect_an_answer_for(2 * timeout);
  EXPECT_FALSE(status.is_told);
}

TEST_F(MeshOnLoopback, TheKernelProbesWheneverItIsAskedTo) {
  const os::Socket listener = test::listen_on_loopback();
  const std::uint16_t port = listener.own_address().port();
  const auto call = self.network.dial({3, "127.0.0.1", port});
  ASSERT_TRUE(run_until([&] {
    call->receive();
    return call->state() == Connection::State::greeting && call->carries_data();
  }));
  const std::vector<int> dialled = sockets(End::dialled_to, port);
  deafen(dialled);
  const Time start = Clock::now();
  call->keep_alive(1s);
  EXPECT_TRUE(run_until([&] {
    call->probe_now();
    tcp_info info{};
    socklen_t bytes = sizeof info;
    ::getsockopt(dialled.front(), IPPROTO_TCP, TCP_INFO, &info, &bytes);
    return info.tcpi_probes > (Clock::now() - start) / 1s + 2;
  }));
}

TEST_F(MeshOnLoopback, APathThatPassesOnlyEmptyPacketsIsNoPause) {
  take_no_data(sockets(End::listener, peer->address.port));
  take_no_data(sockets(End::listener, self.address.port));
  take_no_data(sockets(End::any_connection));
  const Time start = Clock::now();
  self.mesh.send(2, encode(Report{}), start);
  ASSERT_TRUE(
      run_until([&] { return status.is_unreachable() || Clock::now() > start + 4 * timeout; }));
  EXPECT_TRUE(status.is_unreachable());
  EXPECT_GE(Clock::now() - start, timeout);
}

TEST_F(MeshOnLoopback, NewsGetsThroughAPathThatPassesNothingLargerThanTheHandshake) {
  constexpr std::uint32_t answer_to_a_challenge_bytes = 48;
  take_at_most(answer_to_a_challenge_bytes, sockets(End::listener, peer->address.port));
  take_at_most(answer_to_a_challenge_bytes, sockets(End::listener, self.address.port));
  take_at_most(answer_to_a_challenge_bytes, sockets(End::any_connection));
  self.news = encode(Report{.cause = Cause{.detail = std::string(2000, 'x')}});
  self.mesh.send(2, *self.news, Clock::now());
  EXPECT_TRUE(run_until([&] { return peer->reports_heard > 0; }));
}

TEST_F(MeshOnLoopback, APausedPeerTakesDataOnANewCallThoughTheOldConnectionTakesNone) {
  is_peer_paused = true;
  take_no_data(sockets(End::any_connection));
  self.mesh.send(2, encode(Report{}), Clock::now());
  expect_an_answer_for(3 * timeout);
  is_peer_paused = false;
  EXPECT_TRUE(run_until([&] { return self.repeats_asked > 1; }));
}

TEST_F(MeshOnLoopback, AndIsFoundToBePausedByAWriteToTheOtherConnection) {
  is_peer_paused = true;
  // Not its listener, so the old connection alone is dead.
  deafen(sockets(End::dialled_to, peer->address.port));
  const Time start = Clock::now();
  ASSERT_TRUE(run_until(
      [&] { return self.mesh.is_paused(2, start, Clock::now()) || status.is_unreachable(); }));
  EXPECT_FALSE(status.is_unreachable());
  is_peer_paused = false;
  EXPECT_TRUE(run_until([&] { return self.repeats_asked > 1; }));
  EXPECT_FALSE(status.is_unreachable());
}

TEST_F(MeshOnLoopback, ADeadPeerWhoseCloseIsLostDoesNotPassForPausedBesideAStranger) {
  const os::Address address = *os::Address::parse(peer->address.ip, peer->address.port);
  drop_closes(sockets(End::any_connection));
  deafen(sockets(End::dialled_to, peer->address.port));
  peer->network.die();
  peer.reset();
  const os::Socket stranger = os::Socket::listen(address).value();
  const Time start = Clock::now();
  ASSERT_TRUE(run_until(
      [&] { return self.mesh.is_paused(2, start, Clock::now()) || status.is_unreachable(); }));
  EXPECT_TRUE(status.is_unreachable());
}

TEST_F(MeshOnLoopback, NorDoesOneThatHadNoRoomWhenItDied) {
  is_peer_paused = true;
  const Time end = Clock::now() + 3 * timeout;
  const wire::Bytes large = encode(Report{.cause = Cause{.detail = std::string(50'000, 'x')}});
  ASSERT_TRUE(run_until([&] {
    self.mesh.send(2, large, Clock::now());
    return Clock::now() >= end;
  }));
  drop_closes(sockets(End::any_connection));
  deafen(sockets(End::dialled_to, peer->address.port));
  peer->network.die();
  peer.reset();
  const Time start = Clock::now();
  ASSERT_TRUE(run_until([&] {
    return self.mesh.is_paused(2, start, Clock::now()) || status.is_unreachable() || status.is_gone;
  }));
  EXPECT_TRUE(status.is_unreachable() || status.is_gone) << "it passes for paused";
}

TEST(Signing, APathThatPassesNoSignedCallLeavesThePlainOnes) {
  os::Poller poller;
  Node self{poller, 1, test::listen_on_loopback(), test::listen_on_loopback()};
  Node peer{poller, 2};
  // It answers as the peer would if the signature had been stripped, or not at all.
  const os::Socket unsigned_listener = test::listen_on_loopback();
  peer.address.signed_port = unsigned_listener.own_address().port();
  const PeerStatus& status = self.mesh.add(peer.address, Clock::now());
  EXPECT_TRUE(test::eventually(poller, [&] {
    self.step();
    peer.step();
    return status.is_connected || status.is_unreachable();
  }));
  EXPECT_TRUE(status.is_connected);
}

TEST(Signing, WorksWithBothVersionsOfIp) {
  if (!can_sign()) GTEST_SKIP() << "this kernel can't sign";
  for (const auto& [own_ip, dialled_ip] :
       {std::pair{"0.0.0.0", "127.0.0.1"}, {"::1", "::1"}, {"::", "::1"}, {"::", "127.0.0.1"}}) {
    std::optional<os::Socket> listener;
    try {
      listener = os::Socket::listen(*os::Address::parse(own_ip, 0));
      os::Socket::listen(*os::Address::parse(dialled_ip, 0));
    } catch (const Error&) {
      GTEST_SKIP() << "this host has no IPv6";
    }
    os::Poller poller;
    Node self{poller, 1};
    Node peer{poller, 2, test::listen_on_loopback(), std::move(listener)};
    const auto call = self.network.dial_signed({2, dialled_ip, 0, peer.address.signed_port});
    ASSERT_TRUE(call);
    EXPECT_TRUE(test::eventually(poller,
                                 [&] {
                                   peer.step();
                                   call->receive();
                                   return call->state() == Connection::State::open;
                                 }))
        << own_ip << " called at " << dialled_ip;
  }
}

class SignedMesh : public MeshOnLoopback {
 protected:
  SignedMesh() : MeshOnLoopback(/*both_sign=*/true) {}

  void SetUp() override {
    if (!can_sign()) GTEST_SKIP() << "this kernel can't sign";
    ASSERT_TRUE(run_until([&] {
      return status.is_connected && status.is_told && peer->mesh.status_of(1).is_told &&
             has_only_signed_calls(self) && has_only_signed_calls(*peer);
    }));
  }

  static bool has_only_signed_calls(const Node& node) {
    return sockets(End::dialled_to, node.address.port).empty() &&
           !sockets(End::dialled_to, node.address.signed_port).empty();
  }

  os::Address signed_address() const {
    return *os::Address::parse(peer->address.ip, peer->address.signed_port);
  }
};

TEST_F(SignedMesh, APausedPeerOutlastsAReset) {
  is_peer_paused = true;
  for (const int socket : sockets(End::any_connection)) reset(socket);
  expect_an_answer_for(2 * timeout);
  is_peer_paused = false;
  EXPECT_TRUE(run_until([&] { return status.is_connected && status.is_told; }));
}

TEST_F(SignedMesh, AndConnectionsThatAreDroppedInSilence) {
  is_peer_paused = true;
  deafen(sockets(End::any_connection));
  expect_an_answer_for(2 * timeout);
  is_peer_paused = false;
  bool is_accused = false;
  EXPECT_TRUE(run_until([&] {
    const PeerStatus& theirs = peer->mesh.status_of(1);
    is_accused |= theirs.is_unreachable();
    return status.is_told && theirs.is_told && theirs.answered_at > Clock::now() - 1s;
  }));
  EXPECT_FALSE(is_accused);
}

// If the peer's queue is full, the kernel's next retry is the only way to reach it.
TEST_F(SignedMesh, RetriesOnTheOldConnectionNeverGrowFarApart) {
  const std::vector<int> dialled = sockets(End::dialled_to, peer->address.signed_port);
  ASSERT_EQ(dialled.size(), 1U);
  constexpr int longest_retry_ms = 44;
  tcp_info facts{};
  socklen_t size = sizeof(int);
  if (::getsockopt(dialled[0], IPPROTO_TCP, longest_retry_ms, &facts, &size) != 0)
    GTEST_SKIP() << "this needs Linux 6.15";
  is_peer_paused = true;
  deafen(sockets(End::listener, peer->address.signed_port));
  deafen(dialled);
  self.mesh.send(2, encode(Ping{}), Clock::now());
  const Time end = Clock::now() + 4s;
  ASSERT_TRUE(run_until([&] { return Clock::now() >= end; }));
  size = sizeof facts;
  ASSERT_EQ(::getsockopt(dialled[0], IPPROTO_TCP, TCP_INFO, &facts, &size), 0);
  EXPECT_GT(facts.tcpi_retransmits, 0);
  EXPECT_LE(std::chrono::microseconds{facts.tcpi_rto}, 1100ms);
}

// While its own interface is down, the kernel counts its tries, whatever time the socket allows.
TEST_F(SignedMesh, NorDoTheyUseUpTheKernelsTriesBeforeTheTimeout) {
  const std::vector<int> dialled = sockets(End::dialled_to, peer->address.signed_port);
  ASSERT_EQ(dialled.size(), 1U);
  constexpr int longest_retry_ms = 44;
  constexpr int usual_tries = 15;
  for (const Duration patience : std::vector<Duration>{4s, 15s, 19900ms, 29900ms, 60s, 300s}) {
    self.mesh.set_timeout(patience);
    int limit_ms = 0;
    socklen_t size = sizeof limit_ms;
    if (::getsockopt(dialled[0], IPPROTO_TCP, longest_retry_ms, &limit_ms, &size) != 0)
      GTEST_SKIP() << "this needs Linux 6.15";
    int total_ms = 0;
    for (int i = 0; i < usual_tries; ++i) total_ms += std::min(200 << i, limit_ms);
    EXPECT_GT(total_ms, patience / 1ms);
  }
}

TEST_F(SignedMesh, AnOrderlyCloseShowsThatThePeerHasGone) {
  peer->network.die();
  peer.reset();
  ASSERT_TRUE(run_until([&] { return status.is_unreachable() || status.is_gone; }));
  EXPECT_TRUE(status.is_gone);
}

TEST_F(SignedMesh, StrangersAtThePortsDoNotAnswerForThePeer) {
  const os::Address address = signed_address();
  const os::Address plain_address = address.with_port(peer->address.port);
  peer.reset();
  const os::Socket stranger = os::Socket::listen(address).value();
  os::Socket plain_stranger = os::Socket::listen(plain_address).value();
  expect_unreachable_after_the_timeout();
  EXPECT_FALSE(plain_stranger.accept()) << "it fell back on a plain call";
}

TEST_F(SignedMesh, NorDoesAPausedAgentOfTheJob) {
  const os::Address address = signed_address();
  peer.reset();
  peer.emplace(poller, 3, test::listen_on_loopback(), os::Socket::listen(address));
  is_peer_paused = true;
  expect_unreachable_after_the_timeout();
}

}  // namespace
}  // namespace relay
