// Three agents that hold the secret say anything to a rendezvous for two launchers, or for two
// processes of another launcher. Whatever it answers makes sense.
#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "bootstrap/rendezvous_server.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

using namespace bootstrap;

constexpr int launcher_count = 3;
/// Added to a launcher's number: it hangs up and calls again first.
constexpr int afresh = launcher_count;
/// Added to that of the first step: the ranks come as arrivals.
constexpr int with_arrivals = 42 * afresh;

/// A roster that a survivor handed in may be of any generation, in any order.
void check(const FromServer& answer, const std::set<std::uint64_t>& runs_handed_in) {
  if (const auto* const descriptor = std::get_if<JobDescriptor>(&answer)) {
    require(descriptor->layout.is_well_formed(), "the layout is well formed");
    const std::optional<Roster> roster = descriptor->roster.unpack();
    require(roster.has_value(), "the roster is well formed");
    require_usable(*roster);
    const bool is_fresh = !runs_handed_in.contains(descriptor->layout.run_id);
    for (Rank rank = 0; is_fresh && rank < roster->size(); ++rank) {
      require(roster->members[rank].launch_rank == rank, "everyone has enrolled, in its own place");
    }
  } else if (const auto* const placement = std::get_if<Placement>(&answer)) {
    require(placement->first_rank >= 0 && placement->first_rank < placement->job_size &&
                placement->job_size <= max_processes,
            "a node's ranks are within the job");
  } else if (const auto* const failure = std::get_if<StartFailure>(&answer)) {
    require(std::ranges::is_sorted(failure->missing), "the missing ascend");
  }
}

Step announce(int launcher, int node_rank, std::optional<RunningJob> job = std::nullopt) {
  return step_of(launcher, ToServer{Announcement{node_rank, 2, 1, 0, "host", 0, job, {}, true}});
}

Step listen(int launcher) {
  return step_of(launcher, ToServer{sample_address(launcher + 1)});
}

Step connect(int launcher) {
  return step_of(launcher, ToServer{Connected{}});
}

Step arrive(int launcher) {
  return step_of(launcher, ToServer{Arrival{launcher, 2}});
}

Step enrol(int launcher) {
  return step_of(launcher, ToServer{Enrolments{{sample_member(launcher, 1)}}});
}

}  // namespace

std::vector<Script> seeds() {
  const Step descriptor = step_of(
      1, ToServer{JobDescriptor{{7, "::1", {{1}, {1}}}, PackedRoster{sample_roster(2, 1)}}});
  return {{announce(0, 0), announce(1, 1, RunningJob{7, 0}), descriptor,
           announce(1 + afresh, 1, RunningJob{7, 1}), descriptor, announce(2, 1)},
          {announce(1, 1, RunningJob{7, 0}), announce(1 + afresh, 1), announce(0, 0), listen(0),
           listen(1), enrol(0), enrol(1), connect(0), connect(1)},
          {announce(with_arrivals, 0), announce(1, 0), arrive(0), arrive(1), listen(0), listen(1),
           enrol(0), enrol(1), connect(0), connect(1)},
          {announce(0, 0), announce(1, 1), listen(0), listen(1), enrol(0), enrol(1), connect(0),
           connect(1), announce(1 + afresh, 1), step_of(1, ToServer{EndedWell{}}), announce(2, 0)},
          {announce(0, 0), announce(1, 1), listen(0), enrol(0),
           step_of(1, ToServer{Absence{1, "exited"}})},
          {announce(0, 0), step_of(0, ToServer{GivingUp{}})}};
}

void play(Script script) {
  static const Secret secret{secret_text};
  os::Poller poller;
  using Expecting = RendezvousServer::Expecting;
  const bool has_arrivals = script.front().action >= with_arrivals;
  RendezvousServer server{poller, listen_locally(), secret,
                          has_arrivals ? Expecting{.job_size = 2} : Expecting{.node_count = 2}};
  std::array<std::unique_ptr<Channel>, launcher_count> launchers;
  Time now{1h};
  std::set<std::uint64_t> runs_handed_in;

  for (Step& step : script) {
    std::unique_ptr<Channel>& speaker = launchers[step.choose(launcher_count)];
    if (step.choose(2) != 0 || !speaker) {
      speaker = Channel::dial(poller, server.address(), secret, {Purpose::rendezvous});
    }
    speaker->send(step.bytes);
    const auto said = wire::decode<ToServer>(step.bytes);
    if (const auto* const descriptor = said ? std::get_if<JobDescriptor>(&*said) : nullptr) {
      runs_handed_in.insert(descriptor->layout.run_id);
    }
    for (int round = 0; round < rounds_to_rest; ++round) {
      poller.wait(0s);
      now += 50ms;
      server.step(now);
      for (const auto& launcher : launchers) {
        while (const auto answer = launcher ? launcher->receive() : std::nullopt) {
          check(wire::decode<FromServer>(*answer).value(), runs_handed_in);
        }
      }
    }
  }
}

}  // namespace relay::fuzz
