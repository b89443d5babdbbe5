// A control plane that runs out of descriptors, loses its agent, or is given nonsense. Nothing may
// escape step(), since the control thread could only abort.
#include "job/control_plane.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 5s;

/// Rank 0 of two on one node. Its agent and rank 1 say only what a test makes them say.
class ControlPlaneTest : public testing::Test {
 protected:
  explicit ControlPlaneTest(Duration jobs_timeout = timeout, bool is_member_from_the_start = false)
      : is_member(is_member_from_the_start),
        switchboard{Secret{"sesame"}, {.timeout = jobs_timeout}} {}

  static Member member(Rank rank) { return {.incarnation = random_number(), .launch_rank = rank}; }

  ControlPlane::Parts parts() {
    std::vector<os::Socket> listeners;
    listeners.push_back(os::Socket::listen(address).value());
    Reception reception{poller, test::listen_locally(), switchboard.secret, {test::somebody}};
    auto channel = Channel::dial(poller, reception.address(), switchboard.secret, test::somebody);
    channel->send(wire::encode(0));
    EXPECT_TRUE(test::eventually(poller, [&] {
      channel->receive();
      for (Caller& caller : reception.step(Clock::now())) agent = std::move(caller.channel);
      return agent != nullptr;
    }));
    channel->leave_poller();
    return {roster.members[0],
            std::move(listeners),
            {std::move(channel), /*is_side_process=*/true},
            memory,
            doorbell,
            observer,
            is_member};
  }

  /// Local sockets deliver at once, so a few rounds bring any exchange to rest. Returns the last
  /// thing that the caller was told.
  std::optional<Message> run(Channel* caller = nullptr, int rounds = 10) {
    std::optional<Message> answer;
    for (int round = 0; round < rounds; ++round, now += 100ms) {
      poller.wait(0s);
      plane.step(now);
      shortage = std::exchange(switchboard.shortage, std::nullopt);
      if (auto message = caller ? caller->receive_as<Message>() : std::nullopt) answer = message;
      while (const auto said = agent ? agent->receive_as<bootstrap::ToAgent>() : std::nullopt) {
        const auto& message = std::get<FromProcess>(*said);
        const auto* const query = std::get_if<QueueQuery>(&message);
        if (const auto* const unanswered = std::get_if<UnansweredCall>(&message)) {
          EXPECT_TRUE(has_ordered_link);
          EXPECT_EQ(unanswered->peer, 1);
          ++unanswered_calls;
        } else if (query == nullptr) {
          told_to_agent.push_back(message);
        } else if (is_queue_full) {
          const QueueState state{query->rank, *is_queue_full, times_emptied};
          agent->send(wire::encode(bootstrap::FromAgent{ToProcess{state}}));
          if (is_peer_running) ++times_emptied;
        }
      }
    }
    return answer;
  }

  void hear(const ToProcess& message) {
    agent->send(wire::encode(bootstrap::FromAgent{message}));
    run();
  }

  std::unique_ptr<Channel> call(Purpose purpose, std::uint64_t roster_id) {
    const std::uint64_t callee = roster.members[0].incarnation;
    auto caller = Channel::dial(poller, address, switchboard.secret, {purpose, callee});
    tell(*caller, Hello{roster.members[1].incarnation, callee, roster_id});
    return caller;
  }

  void order_link() {
    has_ordered_link = true;
    plane.link_broker().order(0, 0, {{.id = {0, 1}}}, now);
  }

  bool is_member;
  Roster roster = Roster::first(1, {member(0), member(1)});
  const os::Address address = local_address_of(roster.members[0].incarnation);
  Switchboard switchboard;
  os::Poller& poller = switchboard.poller;
  Doorbell doorbell;
  std::shared_ptr<SharedLedger> memory = std::make_shared<SharedLedger>();
  Observer observer{memory->header().attendance};
  std::unique_ptr<Channel> agent;
  std::vector<FromProcess> told_to_agent;
  bool has_ordered_link = false;
  /// Each mention of one holds back the agents' ruling.
  int unanswered_calls = 0;
  /// What the agent says if it is asked. Nothing, if rank 1's is paused.
  std::optional<bool> is_queue_full = false;
  /// Whether rank 1 answers that agent.
  bool is_peer_running = false;
  std::uint64_t times_emptied = 0;
  ControlPlane plane{switchboard, parts(), [] {}};
  Time now = Clock::now();
  /// What the last step left for an errand to be thrown.
  std::optional<std::string> shortage;
};

class NewMember : public ControlPlaneTest {
 protected:
  NewMember() : ControlPlaneTest(timeout, /*is_member_from_the_start=*/true) {}
};

TEST_F(NewMember, LetsACallerWaitForItsRoster) {
  const auto caller = call(Purpose::link, roster.id);
  EXPECT_FALSE(run(caller.get()));
  const os::Descriptor image = SharedRoster::share(roster);
  agent->send(wire::encode(bootstrap::FromAgent{bootstrap::RosterImage{}}), {image.number()});
  EXPECT_FALSE(run(caller.get()));
  EXPECT_EQ(caller->state(), Channel::State::open);
}

TEST_F(ControlPlaneTest, HavingNoDescriptorToCallANeighbourFailsTheJob) {
  hear(PackedRoster{roster});
  order_link();
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run();
  }
  const Cause cause = std::get<Cause>(told_to_agent.at(0));
  EXPECT_EQ(cause.reason, Reason::aborted);
  EXPECT_THAT(cause.detail, testing::ContainsRegex("rank 0 .*ulimit -n"));
}

TEST_F(ControlPlaneTest, ThatIsOnlyItsOwnLossIfTheJobWouldGoOn) {
  memory->header().recovery.will_recover = true;
  hear(PackedRoster{roster});
  order_link();
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run();
  }
  ASSERT_TRUE(std::holds_alternative<Shortage>(told_to_agent.at(0)));
  EXPECT_EQ(std::get<Cause>(told_to_agent.at(1)), (Cause{Reason::lost, "ran out of descriptors"}));
}

TEST_F(ControlPlaneTest, ACallerThatThereIsNoRoomForWaitsAndHarmsNoEpoch) {
  hear(PackedRoster{roster});
  const os::Socket stranger = test::connect_to(address);
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    run();
  }
  EXPECT_FALSE(plane.generation()->ledger.is_halted());
  EXPECT_TRUE(shortage);
}

TEST_F(ControlPlaneTest, AMemberWithNoUsableAddressIsReportedOnceAfterTheTimeout) {
  roster.members[1].node_key = 1;
  roster.members[1].ip = "375.0.2.1";
  hear(PackedRoster{roster});
  order_link();
  for (const Time end = now + timeout; now < end;) run();
  EXPECT_TRUE(told_to_agent.empty());
  EXPECT_GT(unanswered_calls, 1);
  for (const Time end = now + timeout; now < end;) run();
  ASSERT_EQ(told_to_agent.size(), 1U);
  EXPECT_EQ(std::get<DeadLink>(told_to_agent[0]).peer, 1);
  unanswered_calls = 0;
  run();
  EXPECT_EQ(unanswered_calls, 0);
}

TEST_F(ControlPlaneTest, ACallThatMayHaveMetAFullQueueIsNoDeadLink) {
  roster.members[1].node_key = 1;
  roster.members[1].ip = "375.0.2.1";
  hear(PackedRoster{roster});
  order_link();
  for (const std::optional<bool> answer : {std::optional{true}, std::optional<bool>{}}) {
    is_queue_full = answer;
    for (const Time end = now + 4 * timeout; now < end;) {
      unanswered_calls = 0;
      run();
    }
    EXPECT_TRUE(told_to_agent.empty());
    EXPECT_EQ(unanswered_calls, 0);
  }
  // Both have woken, and the queue has only just been emptied.
  is_queue_full = false;
  hear(QueueState{1, false});
  run();
  EXPECT_TRUE(told_to_agent.empty());
  for (const Time end = now + timeout / 2; now < end;) run();
  EXPECT_EQ(std::get<DeadLink>(told_to_agent.at(0)).peer, 1);
}

/// Rank 1 is on another node, and each test says what becomes of the calls that reach it.
class TurnedAway : public ControlPlaneTest {
 protected:
  explicit TurnedAway(Duration jobs_timeout = timeout) : ControlPlaneTest(jobs_timeout) {}

  void SetUp() override {
    roster.members[1].node_key = 1;
    roster.members[1].ip = "127.0.0.1";
    roster.members[1].port = peers_address.port();
    hear(PackedRoster{roster});
    order_link();
  }

  /// Returns whether the link was reported dead within that time.
  template <typename Peer>
  bool is_reported_within(Duration span, Peer peer) {
    for (const Time end = now + span; now < end && told_to_agent.empty();) {
      peer();
      poller.wait(1ms);
      run(nullptr, 1);
    }
    return !told_to_agent.empty() && std::get<DeadLink>(told_to_agent.front()).peer == 1;
  }

  /// Whether a call has been in the queue for a whole step. An earlier reset passes for a refusal.
  bool has_caller_seen_it_connect() {
    if (std::exchange(was_waiting, false)) return true;
    was_waiting = ::poll(&queue, 1, 0) == 1;
    return false;
  }

  bool is_reported_while_reset_for(Duration span) {
    return is_reported_within(span, [&] {
      if (has_caller_seen_it_connect()) listener.accept().value().reset_on_close();
    });
  }

  Reception open_reception(std::uint64_t incarnation) {
    return {poller, std::move(listener), switchboard.secret, callees_of_process(incarnation)};
  }

  os::Socket listener = test::listen_on_loopback();
  const os::Address peers_address = listener.own_address();
  pollfd queue{listener.descriptor().number(), POLLIN, 0};
  bool was_waiting = false;
};

TEST_F(TurnedAway, ByResetsIsADeadLinkAfterTheTimeout) {
  EXPECT_FALSE(is_reported_while_reset_for(timeout));
  EXPECT_TRUE(is_reported_while_reset_for(2s));
}

TEST_F(TurnedAway, ByAnotherProcessIsADeadLink) {
  Reception other = open_reception(roster.members[1].incarnation + 1);
  EXPECT_TRUE(is_reported_within(2 * timeout, [&] { other.step(now); }));
}

TEST_F(TurnedAway, ByDroppedBytesIsADeadLink) {
  std::vector<std::unique_ptr<Channel>> deaf;
  EXPECT_TRUE(is_reported_within(4 * timeout, [&] {
    while (auto connection = listener.accept()) {
      test::hear_only(connection->descriptor().number(), test::no_port);
      deaf.push_back(Channel::accept(poller, std::move(*connection), switchboard.secret, {}));
    }
    // The kernel's retries take real time.
    std::this_thread::sleep_for(100ms);
  }));
}

TEST_F(TurnedAway, ForAWhileAndThenHeldByAPausedPeerIsNoDeadLink) {
  EXPECT_FALSE(is_reported_while_reset_for(timeout - 500ms));
  EXPECT_FALSE(is_reported_within(10 * timeout, [] {}));
  EXPECT_FALSE(is_reported_while_reset_for(100ms));
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
}

TEST_F(TurnedAway, ForAWhileInTheMiddleOfAPauseIsNoDeadLink) {
  EXPECT_FALSE(is_reported_within(2 * timeout, [] {}));
  EXPECT_EQ(unanswered_calls, 0);
  EXPECT_FALSE(is_reported_while_reset_for(timeout - 500ms));
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  unanswered_calls = 0;
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  EXPECT_EQ(unanswered_calls, 0);
  // The pause is no excuse for a fault that lasts.
  EXPECT_FALSE(is_reported_while_reset_for(timeout));
  EXPECT_TRUE(is_reported_while_reset_for(2s));
}

TEST_F(TurnedAway, NowAndThenDuringAPauseIsNoDeadLink) {
  for (const Duration gap : {2 * timeout, timeout / 2}) {
    for (int reset = 0; reset < 8; ++reset) {
      ASSERT_FALSE(is_reported_within(gap, [] {}));
      listener.accept().value().reset_on_close();
    }
  }
}

TEST_F(TurnedAway, InSilenceThoughThePeerRunsIsADeadLinkAfterTheTimeout) {
  is_peer_running = true;
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  EXPECT_TRUE(is_reported_within(2s, [] {}));
}

TEST_F(TurnedAway, InSilenceAndThenByAResetIsADeadLinkToo) {
  is_peer_running = true;
  Time next_reset = now;
  EXPECT_TRUE(is_reported_within(timeout + 2s, [&] {
    if (now < next_reset) return;
    next_reset = now + 1500ms;
    while (auto connection = listener.accept()) connection->reset_on_close();
  }));
}

TEST_F(TurnedAway, InSilenceAfterTheChallengeIsADeadLinkToo) {
  is_peer_running = true;
  std::vector<std::unique_ptr<Channel>> unread;
  const auto challenge = [&] {
    while (auto connection = listener.accept())
      unread.push_back(Channel::accept(poller, std::move(*connection), switchboard.secret, {}));
    for (const auto& channel : unread) channel->socket().acknowledge_now();
  };
  EXPECT_FALSE(is_reported_within(timeout, challenge));
  EXPECT_TRUE(is_reported_within(timeout, challenge));
}

TEST_F(TurnedAway, InSilenceByAPeerThatRunsOnlyForMomentsOnlyDelays) {
  Reception peer = open_reception(roster.members[1].incarnation);
  std::vector<Caller> callers;
  for (int moment = 0; moment < 5; ++moment) {
    EXPECT_FALSE(is_reported_within(2 * timeout, [] {}));
    for (Caller& caller : peer.step(Time{})) callers.push_back(std::move(caller));
    ++times_emptied;
  }
  EXPECT_EQ(callers.size(), 1U);
}

TEST_F(TurnedAway, InSilenceCountsNoPauseOfThePeerOrOfItsAgent) {
  is_peer_running = true;
  EXPECT_FALSE(is_reported_within(timeout / 4, [] {}));
  is_peer_running = false;
  EXPECT_FALSE(is_reported_within(10 * timeout, [] {}));
  is_peer_running = true;
  is_queue_full.reset();
  EXPECT_FALSE(is_reported_within(10 * timeout, [] {}));
  is_queue_full = false;
  hear(QueueState{1, false, ++times_emptied});
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  EXPECT_TRUE(is_reported_within(timeout / 4, [] {}));
}

class TurnedAwayAt30s : public TurnedAway {
 protected:
  TurnedAwayAt30s() : TurnedAway(30s) {}
};

TEST_F(TurnedAwayAt30s, InSilenceFromTheEndOfAPauseHasTheWholeTimeout) {
  EXPECT_FALSE(is_reported_within(9s, [] {}));
  is_peer_running = true;
  ++times_emptied;
  EXPECT_FALSE(is_reported_within(30s, [] {}));
  EXPECT_TRUE(is_reported_within(4s, [] {}));
}

class TurnedAwayAmong500Nodes : public TurnedAwayAt30s {
 protected:
  TurnedAwayAmong500Nodes() {
    std::vector<Member> members = roster.members;
    for (Rank rank = 2; rank < 500; ++rank) members.emplace_back(member(rank)).node_key = rank;
    roster = Roster::first(roster.id, std::move(members));
  }
};

TEST_F(TurnedAwayAmong500Nodes, ASlowHandshakeTroublesNoAgentAndSilenceIsStillADeadLink) {
  is_peer_running = true;
  EXPECT_FALSE(is_reported_within(1500ms, [] {}));
  EXPECT_EQ(times_emptied, 0U);
  EXPECT_FALSE(is_reported_within(28500ms, [] {}));
  EXPECT_TRUE(is_reported_within(4s, [] {}));
}

TEST_F(TurnedAway, InSilenceBeforeAPauseIsNotHeldAgainstThePeerWhenTheJobHalts) {
  is_peer_running = true;
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  is_peer_running = false;
  EXPECT_FALSE(is_reported_within(timeout, [] {}));
  plane.generation()->ledger.raise_alarm({Reason::broken_link, "elsewhere"});
  run();
  for (const FromProcess& message : told_to_agent)
    EXPECT_FALSE(std::holds_alternative<DeadLink>(message));
}

TEST_F(TurnedAway, InSilenceAnAttemptThatHadItsChallengeMayStillBeAnswered) {
  is_peer_running = true;
  std::vector<std::unique_ptr<Channel>> unread;
  EXPECT_FALSE(is_reported_within(timeout, [&] {
    while (auto connection = listener.accept()) {
      unread.push_back(Channel::accept(poller, std::move(*connection), switchboard.secret,
                                       callees_of_process(roster.members[1].incarnation)));
    }
    for (const auto& channel : unread) channel->socket().acknowledge_now();
  }));
  Channel& first = *unread.at(0);
  EXPECT_FALSE(is_reported_within(2 * timeout, [&] {
    if (first.receive()) tell(first, Accepted{});
  }));
  EXPECT_TRUE(plane.link_broker().collect(now));
}

TEST_F(TurnedAway, InSilenceForLessThanTheTimeoutOnlyDelays) {
  is_peer_running = true;
  std::vector<os::Socket> swallowed;
  EXPECT_FALSE(is_reported_within(timeout - 200ms, [&] {
    while (auto connection = listener.accept()) swallowed.push_back(std::move(*connection));
  }));
  Reception peer = open_reception(roster.members[1].incarnation);
  std::vector<Caller> callers;
  EXPECT_FALSE(is_reported_within(2 * timeout, [&] {
    for (Caller& caller : peer.step(now)) {
      tell(*caller.channel, Accepted{});
      callers.push_back(std::move(caller));
    }
  }));
  EXPECT_EQ(callers.size(), 1U);
  EXPECT_TRUE(plane.link_broker().collect(now));
}

TEST_F(TurnedAway, InSilenceTheFirstAttemptMayStillBeAnswered) {
  is_peer_running = true;
  EXPECT_FALSE(is_reported_within(timeout - 1s, [] {}));
  const auto first = Channel::accept(poller, listener.accept().value(), switchboard.secret,
                                     callees_of_process(roster.members[1].incarnation));
  EXPECT_FALSE(is_reported_within(2 * timeout, [&] {
    if (first->receive()) tell(*first, Accepted{});
  }));
  EXPECT_TRUE(plane.link_broker().collect(now));
}

TEST_F(TurnedAway, ByWhatMayBeAFullQueueIsNoDeadLink) {
  for (const std::optional<bool> answer : {std::optional{true}, std::optional<bool>{}}) {
    is_queue_full = answer;
    EXPECT_FALSE(is_reported_while_reset_for(4 * timeout));
  }
}

TEST_F(TurnedAway, UntilLaterIsNoDeadLink) {
  Reception peer = open_reception(roster.members[1].incarnation);
  EXPECT_FALSE(is_reported_within(10 * timeout, [&] {
    for (Caller& caller : peer.step(now)) {
      tell(*caller.channel, Later{});
      switchboard.hang_up(std::move(caller.channel), now);
    }
  }));
}

TEST_F(TurnedAway, ByAPeerThatPausesInEveryHandshakeIsNoDeadLink) {
  Reception peer = open_reception(roster.members[1].incarnation);
  for (int pause = 0; pause < 8; ++pause) {
    poller.wait(0s);
    peer.step(now);
    EXPECT_FALSE(is_reported_within(31s, [] {}));
  }
}

TEST_F(TurnedAway, ByACrowdIsNoDeadLink) {
  std::optional<test::LoweredLimit> small_room{std::in_place, RLIMIT_NOFILE, 16};
  Reception peer{poller, std::move(listener), switchboard.secret,
                 callees_of_process(roster.members[1].incarnation)};
  small_room.reset();
  Time peers_now = now;
  EXPECT_FALSE(is_reported_within(4 * timeout, [&] {
    if (!has_caller_seen_it_connect()) return;
    // The caller's round trip is so long that it has always made way before it can answer.
    std::vector<os::Socket> crowd;
    for (int stranger = 0; stranger < 8; ++stranger) {
      crowd.push_back(test::connect_to(peers_address));
      poller.wait(0s);
      peer.step(peers_now += 300ms);
    }
    while (::poll(&queue, 1, 0) == 1) peer.step(peers_now += 300ms);
  }));
}

TEST_F(ControlPlaneTest, SaysThatItsQueueIsEmptyOnlyOnceItHasTakenEveryCall) {
  hear(PackedRoster{roster});
  const os::Socket caller = test::connect_to(address);
  {
    const test::LoweredLimit limit{RLIMIT_NOFILE, 0};
    hear(QueueQuery{0});
  }
  EXPECT_TRUE(told_to_agent.empty());
  run();
  ASSERT_EQ(told_to_agent.size(), 1U);
  EXPECT_TRUE(std::holds_alternative<QueueEmptied>(told_to_agent[0]));
}

TEST_F(ControlPlaneTest, AConnectionServesOnlyThePurposeThatItWasMadeFor) {
  hear(PackedRoster{roster});
  for (const Purpose purpose :
       {Purpose::link, Purpose::status, Purpose::mesh, Purpose::enrolment}) {
    const auto caller = call(purpose, roster.id);
    run(caller.get());
    EXPECT_EQ(caller->is_closed(), purpose != Purpose::link);
  }
}

TEST_F(ControlPlaneTest, ACallerOfAnotherGenerationIsNotAccepted) {
  hear(PackedRoster{roster});
  EXPECT_TRUE(std::holds_alternative<Later>(run(call(Purpose::link, roster.id + 1).get()).value()));
}

TEST_F(ControlPlaneTest, InARegroupACallerOfTheNextGenerationNeedNotCallAgain) {
  hear(PackedRoster{roster});
  plane.ask_to_regroup({});
  const Roster next = roster.after({});
  const auto caller = call(Purpose::link, next.id);
  EXPECT_FALSE(run(caller.get(), 7));
  hear(PackedRoster{next});
  order_link();
  EXPECT_TRUE(std::holds_alternative<Accepted>(run(caller.get()).value()));
}

TEST_F(ControlPlaneTest, InARegroupThatLastsACallerIsPutOff) {
  hear(PackedRoster{roster});
  plane.ask_to_regroup({});
  const auto caller = call(Purpose::link, roster.id + 1);
  EXPECT_TRUE(std::holds_alternative<Later>(run(caller.get(), 20).value()));
}

TEST_F(ControlPlaneTest, IgnoresARosterWithoutItselfAndARulingOnStrangers) {
  hear(PackedRoster{roster.after({test::set_of({0})})});
  EXPECT_FALSE(plane.generation());
  hear(PackedRoster{roster});
  hear(Ruling{{crash_cause(), test::set_of({2})}});
  EXPECT_FALSE(plane.generation()->ledger.verdict());
}

TEST_F(ControlPlaneTest, LosesItsWholeNodeWithItsAgent) {
  hear(PackedRoster{roster});
  agent.reset();
  run();
  const Verdict verdict = plane.generation()->ledger.verdict().value();
  EXPECT_EQ(verdict.cause.reason, Reason::excluded);
  EXPECT_EQ(verdict.lost, test::set_of({0, 1}));
  EXPECT_TRUE(plane.refusal());
}

TEST_F(ControlPlaneTest, TellsOfAFailureBeforeItLeavesAndGivesItsAgentTimeToPassThatOn) {
  hear(PackedRoster{roster});
  plane.generation()->ledger.raise_alarm({Reason::aborted, "gave up"});
  plane.leave(now);
  run();
  EXPECT_EQ(std::get<Cause>(told_to_agent.at(0)).detail, "gave up");
  EXPECT_TRUE(std::holds_alternative<Leave>(told_to_agent.at(1)));
  EXPECT_FALSE(plane.has_left(now));
  EXPECT_TRUE(plane.has_left(now + switchboard.timeouts.for_one_connection()));
  agent.reset();
  run();
  EXPECT_TRUE(plane.has_left(now));
}

}  // namespace
}  // namespace relay
