// Two processes on different hosts, with two more hosts that can bridge the path between them. The
// tests play the link at each end, and the ends' agents.
#include "job/link_keeper.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "../sockets.hpp"
#include "agent/bridge.hpp"
#include "job/control_plane.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 2s;
constexpr AgentId first_third = 102;
const Secret secret{"sesame"};

/// A process has a second listener, which only the thirds know of. So its first can be cut off.
struct Process {
  ControlPlane::Parts parts(const Member& self) {
    Reception reception{switchboard.poller, test::listen_locally(), secret, {test::somebody}};
    auto channel = Channel::dial(switchboard.poller, reception.address(), secret, test::somebody);
    channel->send(wire::encode(0));
    EXPECT_TRUE(test::eventually(switchboard.poller, [&] {
      channel->receive();
      for (Caller& caller : reception.step(Clock::now())) agent = std::move(caller.channel);
      return agent != nullptr;
    }));
    channel->leave_poller();
    std::vector<os::Socket> listeners;
    listeners.push_back(std::move(front));
    listeners.push_back(std::move(back));
    return {self, std::move(listeners), {std::move(channel), true}, memory, doorbell, observer};
  }

  void hear(const ToProcess& message) const {
    agent->send(wire::encode(bootstrap::FromAgent{message}));
  }
  Ledger& ledger() { return plane->generation()->ledger; }
  void cut_off() const { test::hear_only(front_number, test::no_port); }
  /// The packets of a handshake are smaller than a Hello.
  static void drop_hellos(int listener) { drop_packets_over(100, listener); }
  static void drop_packets_over(std::uint32_t bytes, int listener) {
    std::array<sock_filter, 4> steps{
        {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, bytes, 1, 0),
         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
    const sock_fprog filter{steps.size(), steps.data()};
    ASSERT_EQ(::setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
  void heal() const {
    const int unused = 0;
    ::setsockopt(front_number, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
  }

  os::Socket front = test::listen_on_loopback();
  os::Socket back = test::listen_on_loopback();
  const int front_number = front.descriptor().number();
  const int back_number = back.descriptor().number();
  Switchboard switchboard{secret, {.timeout = timeout}};
  Doorbell doorbell;
  std::shared_ptr<SharedLedger> memory = std::make_shared<SharedLedger>();
  Observer observer{memory->header().attendance};
  std::unique_ptr<Channel> agent;
  std::optional<ControlPlane> plane;
  bool is_paused = false;
  bool is_computing = false;
  bool is_agent_paused = false;
  std::uint64_t times_emptied = 0;
  std::vector<DeadLink> dead_links;

  std::optional<LinkParts> link;
  /// The last that the link took, and how many it has.
  std::optional<NewConnection> connection;
  int taken = 0;
};

struct Third {
  Third(os::Poller& poller, AgentId agent, os::Socket listener = test::listen_on_loopback())
      : id(agent),
        listener_number(listener.descriptor().number()),
        reception(poller, std::move(listener), secret, {{Purpose::detour, agent}}) {}

  AgentId id;
  int listener_number;
  Reception reception;
  std::optional<Bridge> bridge{std::in_place};
  bool is_paused = false;
};

class LinkKeeperTest : public testing::Test {
 protected:
  explicit LinkKeeperTest(int third_count = 2) {
    std::vector<Member> members;
    std::vector<AgentAddress> agents;
    for (Rank rank = 0; rank < 2 + third_count; ++rank) {
      const AgentId agent = first_third - 2 + rank;
      if (rank >= 2) thirds.emplace_back(poller, agent);
      members.push_back({.incarnation = random_number(),
                         .launch_rank = rank,
                         .node_key = agent,
                         .ip = "127.0.0.1",
                         .port = rank < 2 ? ends[rank].front.own_address().port() : std::uint16_t{},
                         .agent = agent});
      agents.push_back({agent, "127.0.0.1",
                        rank < 2 ? std::uint16_t{} : thirds.back().reception.address().port()});
    }
    thirds_roster = Roster::first(1, members, agents);
    const PackedRoster roster{thirds_roster};
    for (Rank rank = 0; rank < 2; ++rank) {
      Process& end = ends[rank];
      thirds_roster.members[rank].port = end.back.own_address().port();
      end.plane.emplace(end.switchboard, end.parts(members[rank]), [] {});
      end.hear(roster);
    }
    EXPECT_TRUE(
        comes_true([&] { return parent.plane->generation() && child.plane->generation(); }));
  }

  void step() {
    const Time now = Clock::now() + time_skipped;
    for (Third& third : thirds) {
      if (third.is_paused) continue;
      for (Caller& caller : third.reception.step(now))
        third.bridge->serve(std::move(caller), &thirds_roster);
    }
    for (Process& end : ends) {
      if (end.is_paused || !end.plane) continue;
      end.switchboard.poller.wait(0s);
      end.plane->step(now);
      play_agent(end, &end == &parent ? child : parent);
      if (is_linking && !end.link) {
        if (auto parts = end.plane->link_broker().collect(now))
          end.link = std::move(parts->begin()->second);
      }
      if (end.is_computing) continue;
      if (!end.link || !end.link->redialer || !end.link->redialer->has_news()) continue;
      if (std::optional<NewConnection> next = end.link->redialer->take()) {
        end.connection = std::move(next);
        ++end.taken;
      }
    }
  }

  static void play_agent(Process& end, Process& peer) {
    while (const auto said = end.agent->receive_as<bootstrap::ToAgent>()) {
      const auto& message = std::get<FromProcess>(*said);
      if (const auto* const dead = std::get_if<DeadLink>(&message)) end.dead_links.push_back(*dead);
      const auto* const query = std::get_if<QueueQuery>(&message);
      if (query == nullptr || peer.is_agent_paused) continue;
      end.hear(QueueState{query->rank, false, peer.times_emptied, peer.memory->read().done});
      if (!peer.is_paused) ++peer.times_emptied;
    }
  }

  template <typename Condition>
  bool comes_true(Condition condition) {
    return test::eventually(poller, [&] {
      step();
      return condition();
    });
  }

  /// The processes' clock runs fast meanwhile.
  void let_pass(Duration span) {
    for (const Duration end = time_skipped + span; time_skipped < end; time_skipped += 20ms) {
      poller.wait(1ms);
      step();
    }
  }

  void order_link(bool can_resume = true) {
    for (Rank rank = 0; rank < 2; ++rank) {
      Ledger& ledger = ends[rank].ledger();
      ledger.await(ledger.add_conveyor(), 1);
      ends[rank].plane->link_broker().order(
          0, 0, {{.id = {LinkId::tree, 1 - rank}, .can_resume = can_resume}},
          Clock::now() + time_skipped);
    }
    is_linking = true;
  }

  void make_link() {
    order_link();
    ASSERT_TRUE(comes_true([&] { return parent.link && child.link; }));
  }

  /// Whether the connections that the two last took are one and the same.
  bool are_joined() {
    if (!parent.connection || !child.connection) return false;
    const std::uint64_t mark = parent.connection->sequences.sending.checksum_of_block({});
    if (mark != child.connection->sequences.receiving.checksum_of_block({})) return false;
    std::array<std::byte, 1> byte{};
    parent.connection->socket.send(byte);
    return child.connection->socket.receive(byte).result == os::Transfer::Result::moved;
  }

  bool are_joined_by(bool is_detour) {
    return are_joined() && parent.connection->is_detour == is_detour &&
           child.connection->is_detour == is_detour;
  }

  void make_detour() {
    make_link();
    parent.cut_off();
    child.link->redialer->ask();
    ASSERT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
  }

  void finish_at_parent() {
    ASSERT_TRUE(child.ledger().vote(0, 1));
    ASSERT_TRUE(parent.ledger().finish(0, 1));
  }

  bool is_child_done() { return child.ledger().status(0, 1) == Status::done; }

  os::Poller poller;
  std::list<Third> thirds;
  Roster thirds_roster;
  std::array<Process, 2> ends;
  Process& parent = ends[0];
  Process& child = ends[1];
  bool is_linking = false;
  Duration time_skipped{};
};

/// The link that it makes carries items, and so its connection may be kept.
class KeptConnectionTest : public LinkKeeperTest {
 protected:
  KeptConnectionTest() {
    make_next_link();
    first_port = port();
  }

  void order_next_link(Process& end, std::uint64_t plan = 0) {
    const ConveyorId conveyor = end.ledger().add_conveyor();
    end.plane->link_broker().order(conveyor, plan, {{.id = {0, &end == &parent ? 1 : 0}}},
                                   Clock::now() + time_skipped);
  }

  void make_next_link() {
    for (Process& end : ends) order_next_link(end);
    await_link();
  }

  /// Without `is_linking`, since that takes whatever there is, even if nothing was ordered.
  void await_link() {
    ASSERT_TRUE(comes_true([&] {
      for (Process& end : ends) {
        if (end.link) continue;
        if (auto parts = end.plane->link_broker().collect(Clock::now() + time_skipped))
          end.link = std::move(parts->begin()->second);
      }
      return parent.link && child.link;
    }));
  }

  /// It leaves some bytes on their way.
  void end_link(Process& end) {
    const std::array<std::byte, 1000> old_frames{};
    end.link->socket().send(old_frames);
    end.link->redialer->give_back(std::move(end.link->socket()));
    end.link.reset();
    step();
  }

  std::uint16_t port() { return parent.link->socket().own_address().port(); }

  void expect_a_clean_connection() {
    for (int from = 0; from < 2; ++from) {
      std::array<std::byte, 2> bytes{std::byte{7}};
      ends[from].link->socket().send(std::span{bytes}.first(1));
      bytes = {};
      EXPECT_TRUE(
          comes_true([&] { return ends[1 - from].link->socket().receive(bytes).bytes > 0; }));
      EXPECT_EQ(bytes, (std::array{std::byte{7}, std::byte{}}));
    }
  }

  std::uint16_t first_port = 0;
};

TEST_F(KeptConnectionTest, ServesLinkAfterLinkUnderNewKeysWithoutACall) {
  child.cut_off();
  const int descriptor = child.link->socket().descriptor().number();
  for (int round = 0; round < 3; ++round) {
    FrameHeader old_header;
    parent.link->sequences.sending.seal(old_header, {});
    for (Process& end : ends) end_link(end);
    make_next_link();
    EXPECT_EQ(port(), first_port);
    EXPECT_EQ(child.link->socket().descriptor().number(), descriptor);
    EXPECT_FALSE(child.link->sequences.receiving.check_header(old_header));
    expect_a_clean_connection();
  }
}

TEST_F(KeptConnectionTest, ServesTheNextGenerationOnlyOnceBothEndsAreInIt) {
  for (Process& end : ends) end_link(end);
  const PackedRoster next{parent.plane->generation()->roster.to_roster().after({})};
  const auto enter = [&](Process& end) {
    end.hear(next);
    ASSERT_TRUE(comes_true([&] { return end.plane->generation()->roster.generation == 1; }));
    order_next_link(end);
  };
  enter(parent);
  let_pass(100ms);
  EXPECT_FALSE(parent.plane->link_broker().collect(Clock::now()));
  enter(child);
  await_link();
  EXPECT_EQ(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, OutlastsAGenerationThatFailsBeforeItsLinkIsMade) {
  for (Process& end : ends) end_link(end);
  child.cut_off();
  order_next_link(parent);
  ASSERT_TRUE(comes_true([&] { return parent.plane->link_broker().is_ready(); }));
  for (Process& end : ends) end.ledger().raise_alarm({Reason::regrouping, ""});
  step();
  const PackedRoster next{parent.plane->generation()->roster.to_roster().after({})};
  for (const Process& end : ends) end.hear(next);
  ASSERT_TRUE(comes_true([&] {
    return parent.plane->generation()->roster.generation == 1 &&
           child.plane->generation()->roster.generation == 1;
  }));
  make_next_link();
  EXPECT_EQ(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, ACallFollowsIfThePeerHasClosedIt) {
  end_link(parent);
  child.link.reset();
  make_next_link();
  EXPECT_NE(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, ACallFollowsIfThePeersOldLinkStillHasIt) {
  end_link(parent);
  const std::optional<LinkParts> old_link = std::exchange(child.link, std::nullopt);
  make_next_link();
  EXPECT_NE(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, ACallFollowsIfItHasFallenSilent) {
  test::hear_only(child.link->socket().descriptor().number(), test::no_port);
  for (Process& end : ends) end_link(end);
  make_next_link();
  EXPECT_NE(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, APausedPeerIsNeverReportedAndThenAcceptsIt) {
  for (Process& end : ends) end_link(end);
  child.is_paused = true;
  for (Process& end : ends) order_next_link(end);
  let_pass(5 * timeout);
  EXPECT_TRUE(parent.dead_links.empty());
  child.is_paused = false;
  await_link();
  EXPECT_EQ(port(), first_port);
  expect_a_clean_connection();
}

TEST_F(KeptConnectionTest, IsClosedOnceItHasLongBeenIdle) {
  end_link(parent);
  time_skipped += KeptConnections::longest_idleness;
  EXPECT_TRUE(comes_true([&] {
    std::array<std::byte, 1000> room{};
    const os::Transfer::Result result = child.link->socket().receive(room).result;
    return result == os::Transfer::Result::finished || result == os::Transfer::Result::broken;
  }));
}

TEST_F(KeptConnectionTest, PlansThatDifferAreStillMisuse) {
  for (Process& end : ends) end_link(end);
  child.cut_off();
  order_next_link(parent, /*plan=*/1);
  order_next_link(child, /*plan=*/2);
  EXPECT_TRUE(comes_true([&] { return child.ledger().is_halted(); }));
}

TEST_F(LinkKeeperTest, EitherEndGetsBothANewConnection) {
  make_link();
  for (int round = 1; round <= 2; ++round) {
    ends[round % 2].link->redialer->ask();
    ASSERT_TRUE(comes_true([&] { return parent.taken == round && are_joined_by(false); }));
    let_pass(5s);
  }
  EXPECT_EQ(child.taken, 2);
}

TEST_F(LinkKeeperTest, ACallerLearnsThatThePeerNeverTookUpTheLastConnection) {
  make_link();
  const auto finds_peer_away = [&] {
    let_pass(5s);
    const int taken = child.taken;
    child.link->redialer->ask();
    EXPECT_TRUE(comes_true([&] { return child.taken > taken; }));
    return child.connection.value().is_peer_away;
  };
  parent.is_computing = true;
  EXPECT_FALSE(finds_peer_away());
  EXPECT_TRUE(finds_peer_away());
  parent.is_computing = false;
  EXPECT_FALSE(finds_peer_away());
}

TEST_F(LinkKeeperTest, CallsThatCrossSettleOnOneConnection) {
  make_link();
  for (int head_start = 0; head_start < 12; ++head_start) {
    const int taken = parent.taken;
    ends[head_start % 2].link->redialer->ask();
    for (int turn = 0; turn < head_start / 2; ++turn, time_skipped += 5ms) step();
    ends[1 - head_start % 2].link->redialer->ask();
    ASSERT_TRUE(comes_true([&] { return parent.taken > taken && are_joined(); }));
    let_pass(500ms);
    EXPECT_TRUE(comes_true([&] { return are_joined(); }));
  }
}

TEST_F(LinkKeeperTest, BothEndsHaveTheSameKeysThoughTheFirstAcceptanceWasLost) {
  order_link();
  ASSERT_TRUE(comes_true([&] {
    parent.is_paused = true;
    step();
    parent.is_paused = false;
    return child.link.has_value();
  }));
  ASSERT_FALSE(parent.link);
  // The acceptance lies unread, and is taken from under the parent.
  for (int number = 0; number < 256; ++number) {
    sockaddr_storage peer{};
    socklen_t length = sizeof peer;
    const os::Address called = child.link->connection->socket().own_address();
    if (::getpeername(number, reinterpret_cast<sockaddr*>(&peer), &length) != 0 ||
        length != called.length() || std::memcmp(&peer, called.data(), length) != 0)
      continue;
    std::array<std::byte, 256> room{};
    ASSERT_GT(::recv(number, room.data(), room.size(), 0), 0);
  }
  child.link->connection->socket() = {};
  ASSERT_TRUE(comes_true([&] { return parent.link.has_value(); }));

  FrameHeader header;
  parent.link->sequences.sending.seal(header, {});
  EXPECT_TRUE(child.link->sequences.receiving.check_header(header));
  EXPECT_FALSE(parent.link->sequences.receiving.check_header(header));
  parent.link->redialer->ask();
  EXPECT_TRUE(comes_true([&] { return are_joined(); }));
}

TEST_F(LinkKeeperTest, APausedPeerIsNeverReportedAndGetsOneCall) {
  make_link();
  parent.is_paused = true;
  child.link->redialer->ask();
  let_pass(10 * timeout);
  EXPECT_TRUE(child.dead_links.empty());
  parent.is_paused = false;
  ASSERT_TRUE(comes_true([&] { return are_joined(); }));
  EXPECT_EQ(parent.taken, 1);
}

TEST_F(LinkKeeperTest, APausedPeerBehindADeadPathIsNeverReported) {
  make_link();
  parent.cut_off();
  parent.is_paused = true;
  child.link->redialer->ask();
  let_pass(10 * timeout);
  EXPECT_TRUE(child.dead_links.empty());
  parent.is_paused = false;
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
}

TEST_F(LinkKeeperTest, ACallThatIsCalledOffEnds) {
  make_link();
  for (Third& third : thirds) third.is_paused = true;
  parent.cut_off();
  child.link->redialer->ask();
  let_pass(1s);
  child.link->redialer->call_off();
  let_pass(100ms);
  parent.heal();
  let_pass(2 * timeout);
  EXPECT_EQ(child.taken, 0);
}

TEST_F(LinkKeeperTest, APeerThatHasLetGoSaysSoAndThatTheEpochIsDone) {
  make_link();
  finish_at_parent();
  parent.link->redialer.reset();
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return child.link->redialer->has_peer_let_go(); }));
  EXPECT_TRUE(is_child_done());
  EXPECT_EQ(child.memory->read().done, EpochByConveyor{1});
}

TEST_F(LinkKeeperTest, DoneArrivesFromAParentThatFinishesAfterTheNewConnectionStands) {
  make_link();
  parent.is_agent_paused = true;
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return are_joined(); }));
  finish_at_parent();
  EXPECT_TRUE(comes_true([&] { return is_child_done(); }));
}

TEST_F(LinkKeeperTest, DoneArrivesFromAPausedParent) {
  make_link();
  finish_at_parent();
  parent.is_paused = true;
  child.link->redialer->ask();
  EXPECT_TRUE(comes_true([&] { return is_child_done(); }));
}

TEST_F(LinkKeeperTest, DoneArrivesThoughTheLinkHasSeenNoTrouble) {
  make_link();
  finish_at_parent();
  let_pass(3 * timeout);
  EXPECT_TRUE(comes_true([&] { return is_child_done(); }));
  EXPECT_EQ(child.taken, 0);
}

TEST_F(LinkKeeperTest, AnEpochThatTheParentHasNotFinishedIsNotDone) {
  make_link();
  ASSERT_TRUE(child.ledger().vote(0, 1));
  ASSERT_TRUE(parent.ledger().vote(0, 1));
  child.link->redialer->ask();
  let_pass(2 * timeout);
  EXPECT_FALSE(is_child_done());
}

TEST_F(LinkKeeperTest, AFirstConnectionTakesADetour) {
  child.cut_off();
  make_link();
  EXPECT_TRUE(parent.link->is_detour);
  EXPECT_TRUE(child.link->is_detour);
  EXPECT_EQ(child.plane->link_broker().detoured_peers().ranks(), std::vector<Rank>{0});
}

TEST_F(LinkKeeperTest, ALinkThatCannotResumeTakesNone) {
  child.cut_off();
  order_link(/*can_resume=*/false);
  let_pass(2 * timeout);
  EXPECT_TRUE(comes_true([&] { return !parent.dead_links.empty(); }));
  EXPECT_FALSE(parent.link);
}

TEST_F(LinkKeeperTest, AQuestionTakesADetour) {
  parent.cut_off();
  const Generation& generation = *child.plane->generation();
  Question question{child.switchboard, generation, 0, AskDone{generation.roster.id}, Clock::now()};
  std::optional<Message> answer;
  ASSERT_TRUE(comes_true([&] {
    answer = question.step(Clock::now());
    return question.is_over();
  }));
  EXPECT_TRUE(std::holds_alternative<DoneReport>(answer.value()));
}

TEST_F(LinkKeeperTest, ADetourStaysUntilThePathHeals) {
  make_detour();
  let_pass(3 * timeout);
  EXPECT_TRUE(child.dead_links.empty());
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
  parent.heal();
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/false); }));
  EXPECT_TRUE(child.plane->link_broker().detoured_peers().empty());
}

TEST_F(KeptConnectionTest, LinksThatAreSoonOverFindOutThatThePathHasHealed) {
  const auto takes_detour = [&] {
    for (Process& end : ends) end.link.reset();
    let_pass(200ms);
    make_next_link();
    return parent.link->is_detour;
  };
  child.cut_off();
  ASSERT_TRUE(takes_detour());
  child.heal();
  int links = 0;
  while (links < 100 && takes_detour()) ++links;
  EXPECT_LT(links, 100);
}

// Or the third would go on taking the path for dead, and refuse to be drained.
TEST_F(LinkKeeperTest, ADetourEndsWithTheFaultThoughBothProgramsCompute) {
  const auto is_bridged = [&] {
    return std::ranges::any_of(
        thirds, [](const Third& third) { return !third.bridge->paths_served(never).empty(); });
  };
  make_detour();
  ASSERT_TRUE(comes_true(is_bridged));
  parent.is_computing = child.is_computing = true;
  parent.heal();
  EXPECT_TRUE(comes_true([&] { return !is_bridged(); }));
  parent.is_computing = child.is_computing = false;
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/false); }));
}

TEST_F(LinkKeeperTest, APausedThirdIsChangedUnasked) {
  thirds.back().is_paused = true;
  make_detour();
  const int taken = child.taken;
  thirds.back().is_paused = false;
  thirds.front().is_paused = true;
  ASSERT_TRUE(comes_true([&] { return child.taken > taken; }));
  thirds.front().bridge.reset();
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
}

TEST_F(LinkKeeperTest, AThirdThatHasGoneIsPassedOver) {
  make_detour();
  for (int round = 0; round < 2; ++round) {
    const int taken = child.taken;
    if (round == 1) thirds.pop_front();
    child.link->redialer->ask();
    EXPECT_TRUE(comes_true([&] { return child.taken > taken && are_joined_by(true); }));
  }
}

TEST_F(LinkKeeperTest, NobodyIsReportedWhileOnlyAPausedThirdCouldBridge) {
  make_link();
  thirds.pop_front();
  thirds.back().is_paused = true;
  parent.cut_off();
  child.link->redialer->ask();
  let_pass(2 * timeout);
  child.link->redialer->give_up();
  let_pass(4 * timeout);
  EXPECT_TRUE(child.dead_links.empty());
  thirds.back().is_paused = false;
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
  EXPECT_TRUE(child.dead_links.empty());
}

TEST_F(LinkKeeperTest, APeerThatNoRouteLeadsToIsReportedAfterTheTimeout) {
  make_link();
  parent.cut_off();
  test::hear_only(parent.back_number, test::no_port);
  const Time asked_at = Clock::now() + time_skipped;
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return !child.dead_links.empty(); }));
  EXPECT_GE(Clock::now() + time_skipped - asked_at, timeout);
  EXPECT_EQ(child.dead_links.front().peer, 0);
  EXPECT_FALSE(child.dead_links.front().is_refused);
}

TEST_F(LinkKeeperTest, APathThatPassesOnlyHandshakesGivesWayToADetour) {
  make_link();
  Process::drop_hellos(parent.front_number);
  child.link->redialer->ask();
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
}

TEST_F(LinkKeeperTest, APathThatLosesLargePacketsGetsNoConnectionUntilItHeals) {
  make_link();
  Process::drop_packets_over(1000, parent.front_number);
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return child.taken > 0; }));
  let_pass(3 * timeout);
  EXPECT_EQ(child.plane->link_broker().detoured_peers().count(), 1);
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/true); }));
  parent.heal();
  EXPECT_TRUE(comes_true([&] { return are_joined_by(/*is_detour=*/false); }));
}

TEST_F(LinkKeeperTest, AnIdleLinkFollowsWhenAnotherCallToItsHostNeedsADetour) {
  make_link();
  parent.cut_off();
  const Generation& generation = *child.plane->generation();
  Question question{child.switchboard, generation, 0, Echo{}, Clock::now()};
  EXPECT_TRUE(comes_true([&] {
    if (!question.is_over()) question.step(Clock::now());
    return are_joined_by(/*is_detour=*/true);
  }));
}

TEST_F(LinkKeeperTest, APeerThatGetsOnlyHandshakesByEveryRouteIsReported) {
  make_link();
  Process::drop_hellos(parent.front_number);
  Process::drop_hellos(parent.back_number);
  child.link->redialer->ask();
  EXPECT_TRUE(comes_true([&] { return !child.dead_links.empty(); }));
  EXPECT_EQ(child.taken, 0);
}

TEST_F(LinkKeeperTest, ADetourThatLosesFullPacketsGivesNoConnection) {
  make_link();
  parent.cut_off();
  child.cut_off();
  Process::drop_packets_over(1000, parent.back_number);
  Process::drop_packets_over(1000, child.back_number);
  child.link->redialer->ask();
  EXPECT_TRUE(comes_true([&] { return !child.dead_links.empty(); }));
  EXPECT_EQ(child.taken, 0);
}

TEST_F(LinkKeeperTest, APeerWhosePortLosesFullPacketsIsAskedToCall) {
  make_link();
  Process::drop_packets_over(1000, parent.front_number);
  Process::drop_packets_over(1000, parent.back_number);
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return are_joined(); }));
  EXPECT_EQ(child.connection->socket.own_address().port(),
            child.plane->generation()->own_entry().port);
  EXPECT_TRUE(child.dead_links.empty());
}

// Or a wait behind it could pass for a circle of handlers. See presence_check.hpp.
TEST_F(LinkKeeperTest, ALinkIsNotFreeWhileItLacksAConnectionOrItsThirdIsPaused) {
  const auto free_at = [&] { return child.plane->link_broker().were_links_free_at(Clock::now()); };
  make_link();
  child.link->redialer->ask();
  EXPECT_EQ(free_at(), Time{});
  parent.cut_off();
  const Time cut_at = Clock::now();
  ASSERT_TRUE(comes_true([&] { return are_joined_by(true) && free_at() > cut_at; }));
  for (Third& third : thirds) third.is_paused = true;
  const Time paused_at = Clock::now();
  let_pass(timeout);
  EXPECT_LT(free_at(), paused_at);
}

TEST_F(LinkKeeperTest, ACrashIsToldThoughItsAgentAndAThirdArePaused) {
  make_link();
  parent.is_agent_paused = thirds.front().is_paused = true;
  parent.plane.reset();
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return !child.dead_links.empty(); }));
  EXPECT_TRUE(child.dead_links.front().is_refused);
}

TEST_F(LinkKeeperTest, APeerThatExitsAfterTheEpochIsNotReported) {
  make_link();
  parent.plane.reset();
  child.link->redialer->ask();
  ASSERT_TRUE(child.ledger().finish(0, 1));
  let_pass(4 * timeout);
  EXPECT_TRUE(child.dead_links.empty());
}

TEST_F(LinkKeeperTest, DirectConnectionsThatKeepFailingGiveWayToADetour) {
  make_link();
  int taken = -1;
  ASSERT_TRUE(comes_true([&] {
    if (child.connection && child.connection->is_detour) return true;
    if (std::exchange(taken, child.taken) != child.taken) child.link->redialer->ask();
    return false;
  }));
}

TEST_F(LinkKeeperTest, GivingUpReportsThePeerOnce) {
  make_link();
  for (int call = 0; call < 2; ++call) {
    child.link->redialer->give_up();
    let_pass(100ms);
  }
  EXPECT_EQ(child.dead_links.size(), 1U);
}

class AmongManyThirds : public LinkKeeperTest {
 protected:
  AmongManyThirds() : LinkKeeperTest(/*third_count=*/40) {}
};

TEST_F(AmongManyThirds, TheOnlyOneThatCanBridgeIsTriedAgainBeforeAReport) {
  make_detour();
  const AgentId proven = child.switchboard.board.totals().third;
  for (const Third& third : thirds) {
    if (third.id != proven) test::hear_only(third.listener_number, test::no_port);
  }
  const int taken = child.taken;
  child.link->redialer->ask();
  ASSERT_TRUE(comes_true([&] { return child.taken > taken || !child.dead_links.empty(); }));
  EXPECT_TRUE(child.dead_links.empty());
}

}  // namespace
}  // namespace relay
