// Three launchers that hold the secret say anything to a meeting point for two. Whatever it answers
// makes sense.
#include <algorithm>
#include <array>
#include <optional>

#include "peers.hpp"
#include "rendezvous/meeting_point.hpp"

namespace relay::fuzz {
namespace {

using namespace rendezvous;

constexpr int launcher_count = 3;
/// Added to a launcher's number: it hangs up and calls again first.
constexpr int afresh = launcher_count;

void check(const FromMeeting& answer) {
  if (const auto* const packed = std::get_if<PackedRoster>(&answer)) {
    const std::optional<Roster> roster = packed->unpack();
    require(roster.has_value(), "the roster is well formed");
    require_usable(*roster);
    for (Rank rank = 0; rank < roster->size(); ++rank) {
      require(roster->members[rank].launch_rank == rank, "everyone has enrolled, in its own place");
    }
  } else if (const auto* const placement = std::get_if<Placement>(&answer)) {
    require(placement->first_rank >= 0 && placement->first_rank < placement->job_size &&
                placement->job_size <= max_processes,
            "a node's ranks are within the job");
  } else {
    require(std::ranges::is_sorted(std::get<StartFailure>(answer).missing), "the missing ascend");
  }
}

Step announce(int launcher, int node_rank) {
  return step_of(launcher, ToMeeting{Announcement{node_rank, 2, 1, 0, "host"}});
}

Step enrol(int launcher) {
  return step_of(launcher, ToMeeting{Enrolments{{sample_member(launcher, 1)}}});
}

}  // namespace

std::vector<Script> seeds() {
  return {{announce(0, 0), announce(1, 1), enrol(0), enrol(1), announce(1 + afresh, 1),
           step_of(1, ToMeeting{Farewell{}}), announce(2, 0)},
          {announce(0, 0), announce(1, 1), enrol(0), step_of(1, ToMeeting{Absence{1, "exited"}})},
          {announce(0, 0), step_of(0, ToMeeting{GivingUp{}})}};
}

void play(Script script) {
  static const Secret secret{secret_text};
  os::Poller poller;
  MeetingPoint point{poller, listen_locally(), secret, 2};
  std::array<std::unique_ptr<Channel>, launcher_count> launchers;

  for (Step& step : script) {
    std::unique_ptr<Channel>& speaker = launchers[step.choose(launcher_count)];
    if (step.choose(2) != 0 || !speaker) speaker = Channel::dial(poller, point.address(), secret);
    speaker->send(step.bytes);
    for (int round = 0; round < rounds_to_rest; ++round) {
      poller.wait(0s);
      point.step(Time{1h});
      for (const auto& launcher : launchers) {
        while (const auto answer = launcher ? launcher->receive() : std::nullopt) {
          check(wire::decode<FromMeeting>(*answer).value());
        }
      }
    }
  }
}

}  // namespace relay::fuzz
