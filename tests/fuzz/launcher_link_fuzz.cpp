// A process enrols with a launcher that gives any answer (the first step) with any bytes as the
// shared roster (the second). It ends up with a roster that it can use, or with a StartupError.

#include <thread>

#include "job/launcher_link.hpp"
#include "link/reception.hpp"
#include "os/text.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

using namespace rendezvous;

constexpr std::uint64_t incarnation = 1;

void answer_once(os::Socket listener, const Secret& secret, Callee agent, const Script& script) {
  os::Poller poller;
  Reception reception{poller, std::move(listener), secret, {agent}};
  std::vector<Caller> callers;
  while (callers.empty()) {
    poller.wait_until(reception.deadline());
    callers = reception.step(Clock::now());
  }
  const bool has_roster = script.size() > 1 && !script[1].bytes.empty();
  const os::Descriptor memory = has_roster ? memory_holding(script[1].bytes) : os::Descriptor{};
  callers.front().channel->send(script[0].bytes,
                                has_roster ? std::vector{memory.number()} : std::vector<int>{});
}

}  // namespace

std::vector<Script> seeds() {
  const Roster roster = sample_roster(4, 2);
  const Formed formed{roster.members.front(), wire::encode(roster).size()};
  return {{step_of(0, FromAgent{formed}), step_of(0, roster)},
          {step_of(0, FromAgent{StartFailure{"no", {1, 2}}})}};
}

void play(Script script) {
  // After an answer that does not decode, the process only sleeps and calls again.
  if (!wire::decode<FromAgent>(script.front().bytes)) return;

  const Ticket ticket{.agent = concat("relay-fuzz-", random_number()),
                      .secret = secret_text,
                      .suggested_ip = "127.0.0.1"};
  ticket.put_in_environment();
  LauncherLink link;
  std::thread launcher{answer_once, os::Socket::listen(os::Address::local(ticket.agent)).value(),
                       link.secret(), agent_at(ticket.agent), std::cref(script)};
  try {
    const Admission admission = link.enrol(incarnation, "127.0.0.1", 9);
    require_usable(admission.roster);
    require(link.self().incarnation == incarnation, "a process is told of itself");
  } catch (const StartupError&) {
    // The other sound outcome.
  }
  launcher.join();
}

}  // namespace relay::fuzz
