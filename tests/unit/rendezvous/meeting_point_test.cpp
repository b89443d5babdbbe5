// Agents that hold the secret but talk nonsense. tests/launcher/ has the well-behaved ones.
#include "rendezvous/meeting_point.hpp"

#include <gtest/gtest.h>

#include "../sockets.hpp"

namespace relay::rendezvous {
namespace {

Member member(Rank rank) {
  return {.incarnation = 7, .launch_rank = rank, .host = "host", .ip = "127.0.0.1"};
}

/// Two nodes of one process each.
class Meeting {
 public:
  std::unique_ptr<Channel> announce(const Announcement& node) {
    auto channel = Channel::dial(poller_, point_.address(), secret_, {Purpose::rendezvous});
    channel->send(wire::encode(ToMeeting{node}));
    return channel;
  }

  std::unique_ptr<Channel> announce(int node_rank) {
    return announce({.node_rank = node_rank, .node_count = 2, .host = "host"});
  }

  /// Nothing if the meeting point hangs up. Keeps `other` going meanwhile, without reading it.
  std::optional<FromMeeting> answer_to(Channel& channel, Channel* other = nullptr) {
    std::optional<FromMeeting> answer;
    EXPECT_TRUE(test::eventually(poller_, [&] {
      point_.step(Clock::now());
      if (other != nullptr && other->state() != Channel::State::open) other->receive();
      answer = channel.receive_as<FromMeeting>();
      return answer || channel.is_closed();
    }));
    return answer;
  }

 private:
  os::Poller poller_;
  Secret secret_{"sesame"};
  MeetingPoint point_{poller_, test::listen_locally(), secret_, 2};
};

TEST(MeetingPoint, HangsUpOnAnImpossibleAnnouncement) {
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

TEST(MeetingPoint, TakesANodeThatTalksNonsenseForMissing) {
  Member without_address = member(1);
  without_address.ip = "nowhere";
  for (const ToMeeting& nonsense :
       std::vector<ToMeeting>{Enrolments{{member(-1)}}, Enrolments{{member(2)}},
                              Enrolments{{member(0)}}, Enrolments{{member(1), member(1)}},
                              Enrolments{{without_address}}, Absence{0}, Announcement{}}) {
    Meeting meeting;
    const auto honest = meeting.announce(0);
    const auto confused = meeting.announce(1);
    ASSERT_TRUE(meeting.answer_to(*honest, confused.get()));
    confused->send(wire::encode(nonsense));
    honest->send(wire::encode(ToMeeting{Enrolments{{member(0)}}}));
    const auto answer = meeting.answer_to(*honest);
    ASSERT_TRUE(answer && std::holds_alternative<StartFailure>(*answer));
    EXPECT_EQ(std::get<StartFailure>(*answer).missing, std::vector{1});
  }
}

}  // namespace
}  // namespace relay::rendezvous
