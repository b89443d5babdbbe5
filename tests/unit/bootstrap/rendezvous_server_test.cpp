// Agents that hold the secret but talk nonsense. tests/launcher/ has the well-behaved ones.
#include "bootstrap/rendezvous_server.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <array>

#include "../sockets.hpp"

namespace relay::bootstrap {
namespace {

Member member(Rank rank) {
  return {.incarnation = 7, .launch_rank = rank, .host = "host", .ip = "127.0.0.1", .agent = 1};
}

/// Of nodes of one process each.
class Meeting {
 public:
  explicit Meeting(os::Socket listener = test::listen_locally(), int node_count = 2)
      : server_{poller_, std::move(listener), secret_, {.node_count = node_count}} {}

  std::unique_ptr<Channel> announce(const Announcement& node) {
    auto channel = Channel::dial(poller_, server_.address(), secret_, {Purpose::rendezvous});
    channel->send(wire::encode(ToServer{node}));
    return channel;
  }

  std::unique_ptr<Channel> announce(int node_rank) {
    return announce({.node_rank = node_rank, .node_count = 2, .host = "host", .may_rejoin = true});
  }

  /// Nothing if the server hangs up. Keeps `other` going meanwhile, without reading it.
  std::optional<FromServer> answer_to(Channel& channel, Channel* other = nullptr) {
    std::optional<FromServer> answer;
    EXPECT_TRUE(test::eventually(poller_, [&] {
      server_.step(Clock::now());
      if (other != nullptr && other->state() != Channel::State::open) other->receive();
      answer = channel.receive_as<FromServer>();
      return answer || channel.is_closed();
    }));
    return answer;
  }

  void wait_until_heard(Channel& channel) {
    EXPECT_TRUE(test::eventually(poller_, [&] {
      channel.receive();
      const bool has_arrived = channel.state() == Channel::State::open && channel.is_flushed() &&
                               channel.socket().is_acknowledged();
      poller_.wait(0s);
      server_.step(Clock::now());
      return has_arrived;
    }));
  }

  /// Takes both nodes as far as the directory, and node 0 to the end.
  void enrol_node_zero() {
    nodes_ = {announce(0), announce(1)};
    ASSERT_TRUE(answer_to(*nodes_[0], nodes_[1].get()));
    tell(0, AgentAddress{2});
    tell(1, AgentAddress{1});
    ASSERT_TRUE(std::holds_alternative<Directory>(answer_to(*nodes_[0]).value()));
    Member first = member(0);
    first.agent = 2;
    tell(0, Enrolments{{first}});
    for (const int node : {0, 1}) tell(node, Connected{});
  }

  FromServer outcome_if_node_one_says(const ToServer& message) {
    tell(1, message);
    return answer_to(*nodes_[0]).value();
  }

  /// Closes its socket as the kernel would, with nothing unread. The job must have formed.
  void kill_node_one() {
    while (!std::holds_alternative<JobDescriptor>(answer_to(*nodes_[1]).value())) continue;
    nodes_[1]->leave_poller();
    std::move(*nodes_[1]).dismantle();
  }

 private:
  void tell(int node, const ToServer& message) { nodes_[node]->send(wire::encode(message)); }

  os::Poller poller_;
  Secret secret_{"sesame"};
  RendezvousServer server_;
  std::array<std::unique_ptr<Channel>, 2> nodes_;
};

TEST(RendezvousServer, HangsUpOnAnImpossibleAnnouncement) {
  Meeting meeting;
  for (const Announcement& node :
       std::vector<Announcement>{{.node_rank = -1, .node_count = 2},
                                 {.node_rank = 2, .node_count = 2},
                                 {.node_count = 2, .process_count = 0},
                                 {.node_count = 2, .process_count = max_processes + 1},
                                 {.node_count = 2, .spare_count = -1}}) {
    EXPECT_FALSE(meeting.answer_to(*meeting.announce(node)));
  }
}

TEST(RendezvousServer, TakesANodeThatTalksNonsenseForMissing) {
  Member without_address = member(1);
  without_address.ip = "nowhere";
  Member of_another_agent = member(1);
  of_another_agent.agent = 2;
  for (const ToServer& nonsense :
       std::vector<ToServer>{Enrolments{{member(-1)}}, Enrolments{{member(2)}},
                             Enrolments{{member(0)}}, Enrolments{{member(1), member(1)}},
                             Enrolments{{without_address}}, Enrolments{{of_another_agent}},
                             Absence{0}, Announcement{}, AgentAddress{1}, Arrival{1, 2}}) {
    Meeting meeting;
    meeting.enrol_node_zero();
    const FromServer answer = meeting.outcome_if_node_one_says(nonsense);
    EXPECT_EQ(std::get<StartFailure>(answer).missing, std::vector{1});
  }
}

TEST(RendezvousServer, FormsTheJobOfNodesThatTalkSense) {
  Meeting meeting;
  meeting.enrol_node_zero();
  const FromServer answer = meeting.outcome_if_node_one_says(Enrolments{{member(1)}});
  EXPECT_EQ(std::get<JobDescriptor>(answer).roster.unpack().value().members.back(), member(1));
}

os::Socket listener_that_gets_no_fin() {
  constexpr unsigned tcp_flags_offset = 13;
  constexpr unsigned fin = 1;
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, tcp_flags_offset),
                                    BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, fin, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0U)}};
  const sock_fprog filter{steps.size(), steps.data()};
  os::Socket listener = os::Socket::listen(os::Address::parse("127.0.0.1", 0).value()).value();
  EXPECT_EQ(::setsockopt(listener.descriptor().number(), SOL_SOCKET, SO_ATTACH_FILTER, &filter,
                         sizeof filter),
            0);
  return listener;
}

// After a cut the FIN may be minutes in coming, and until then the socket answers keepalives.
TEST(RendezvousServer, GivesAwayTheSeatOfADeadLauncherWhoseSocketLingers) {
  Meeting meeting{listener_that_gets_no_fin()};
  meeting.enrol_node_zero();
  meeting.outcome_if_node_one_says(Enrolments{{member(1)}});
  meeting.kill_node_one();
  EXPECT_TRUE(std::holds_alternative<Placement>(meeting.answer_to(*meeting.announce(1)).value()));
}

TEST(RendezvousServer, KeepsTheSeatOfAPausedLauncher) {
  Meeting meeting{listener_that_gets_no_fin()};
  meeting.enrol_node_zero();
  meeting.outcome_if_node_one_says(Enrolments{{member(1)}});
  EXPECT_TRUE(
      std::holds_alternative<StartFailure>(meeting.answer_to(*meeting.announce(1)).value()));
}

// Its holder is seldom probed there, so a long silence proves nothing.
TEST(RendezvousServer, KeepsTheSeatOfALiveLauncherInALargeJob) {
  constexpr int node_count = 1000;
  Meeting meeting{test::listen_on_loopback(), node_count};
  const Announcement node{.node_rank = 1, .node_count = node_count, .host = "host"};
  const auto holder = meeting.announce(node);
  meeting.wait_until_heard(*holder);
  const auto answer = meeting.answer_to(*meeting.announce(node));
  EXPECT_TRUE(std::holds_alternative<StartFailure>(answer.value()));
}

}  // namespace
}  // namespace relay::bootstrap
