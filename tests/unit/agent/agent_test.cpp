// What an agent beside the processes tells them.
#include "agent/agent.hpp"

#include <gtest/gtest.h>

#include "../sockets.hpp"
#include "bootstrap/invitation.hpp"

namespace relay {
namespace {

using namespace bootstrap;

TEST(SideAgent, DoesNotSendTheSecret) {
  os::Poller poller;
  const std::string secret = random_secret();
  const std::string name = agents_socket_for(secret);
  Agent agent{poller,
              {.rendezvous = {.address = RendezvousAddress::on_this_host(),
                              .secret = secret,
                              .node = {.host = "alpha"},
                              .startup_timeout = [](int) { return 1h; },
                              .is_invited = true},
               .rendezvous_listener = test::listen_on_loopback(),
               .local_listener = os::Socket::listen(os::Address::local(name)),
               .job_size = 1},
              Clock::now()};
  const auto channel =
      Channel::dial(poller, os::Address::local(name), Secret{secret}, agent_at(name));
  channel->send(wire::encode(ToAgent{Arrival{0, 1, 0}}));

  std::optional<FromAgent> message;
  ASSERT_TRUE(test::eventually(poller, [&] {
    agent.step(Clock::now());
    message = channel->receive_as<FromAgent>();
    return message && std::holds_alternative<Ticket>(*message);
  }));
  EXPECT_EQ(std::get<Ticket>(*message).secret, "");
}

}  // namespace
}  // namespace relay
