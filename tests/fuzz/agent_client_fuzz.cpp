// A process starts up with an agent that gives any answers: that of a launcher, or else, if the
// first step says so, a side process. It ends up enrolled, or with a StartupError.
#include "job/agent_client.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "channel/reception.hpp"
#include "os/lifeline.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

using namespace bootstrap;

enum Action { as_launcher, as_side_process, action_count };

/// The listener stays open, or the process would start a real agent.
void answer(os::Poller& poller, Reception& reception, const Script& script) {
  std::vector<Caller> callers;
  while (callers.empty()) {
    poller.wait_until(reception.deadline());
    callers = reception.step(Clock::now());
  }
  Channel& channel = *callers.front().channel;
  for (const Step& step : script) {
    // After an answer that does not decode, the process only sleeps and calls again.
    if (wire::decode<FromAgent>(step.bytes)) channel.send(step.bytes);
  }
  channel.send(wire::encode(FromAgent{StartFailure{"that is all"}}));
}

Group::Broadcast broadcast_of(const Invitation& invitation) {
  return [text = invitation.to_text()](std::span<std::byte> bytes) {
    std::ranges::copy(std::as_bytes(std::span{text}), bytes.begin());
  };
}

/// Without one, the process would tie itself to each agent below, and die as that goes.
os::Lifeline inherit_a_slack_lifeline() {
  os::Lifeline lifeline;
  lifeline.tie_own_group();
  lifeline.untie();
  // Nor may it seem to have left the lifeline's group.
  ::fcntl(lifeline.ends().back(), F_SETOWN, -::getpgrp());
  return lifeline;
}

}  // namespace

std::vector<Script> seeds() {
  const Step enrolled = step_of(as_launcher, FromAgent{Enrolled{sample_member(1, 2)}});
  const Ticket ticket{1, 2, "agent", 0, secret_text, 7, "127.0.0.1", 2};
  return {{enrolled},
          {step_of(as_side_process, FromAgent{Reached{}}), step_of(0, FromAgent{ticket}), enrolled},
          {step_of(as_launcher, FromAgent{StartFailure{"no", {1, 2}}})}};
}

void play(Script script) {
  static const os::Lifeline lifeline = inherit_a_slack_lifeline();
  const bool is_side_process = script.front().choose(action_count) == as_side_process;
  const Invitation invitation{"host", 1, random_secret()};
  const Ticket ticket{.agent = agents_socket_for(invitation.secret),
                      .secret = invitation.secret,
                      .suggested_ip = "127.0.0.1"};
  ticket.put_in_environment();
  const Secret secret{ticket.secret};
  os::Poller poller;
  Reception reception{poller,
                      os::Socket::listen(os::Address::local(ticket.agent)).value(),
                      is_side_process ? secret : secret.narrowed(ticket.run_id),
                      {agent_at(ticket.agent)}};
  const std::jthread agent{[&] { answer(poller, reception, script); }};
  try {
    std::optional<Group> group;
    if (is_side_process) group = {1, 2, broadcast_of(invitation)};
    AgentClient client{{}, group};
    require(client.crowding() >= 1, "a process has a share of a core");
    client.enrol(1, "127.0.0.1", 9, {30s}, SharedLedger{});
  } catch (const StartupError&) {
    // The other sound outcome.
  }
}

}  // namespace relay::fuzz
