// Three launchers that hold the secret say anything to a meeting point for two. Whatever it answers
// makes sense.
#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "peers.hpp"
#include "rendezvous/meeting_point.hpp"

namespace relay::fuzz {
namespace {

using namespace rendezvous;

constexpr int launcher_count = 3;
/// Added to a launcher's number: it hangs up and calls again first.
constexpr int afresh = launcher_count;

/// A roster that a survivor handed in may be of any generation, in any order.
void check(const FromMeeting& answer, const std::set<std::uint64_t>& runs_handed_in) {
  if (const auto* const charter = std::get_if<Charter>(&answer)) {
    require(charter->seating.is_well_formed(), "the seating is well formed");
    const std::optional<Roster> roster = charter->roster.unpack();
    require(roster.has_value(), "the roster is well formed");
    require_usable(*roster);
    const bool is_fresh = !runs_handed_in.contains(charter->seating.run_id);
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
  return step_of(launcher, ToMeeting{Announcement{node_rank, 2, 1, 0, "host", 0, job}});
}

Step enrol(int launcher) {
  return step_of(launcher, ToMeeting{Enrolments{{sample_member(launcher, 1)}}});
}

}  // namespace

std::vector<Script> seeds() {
  const Step charter =
      step_of(1, ToMeeting{Charter{{7, "::1", {{1}, {1}}}, PackedRoster{sample_roster(2, 1)}}});
  return {{announce(0, 0), announce(1, 1, RunningJob{7, 0}), charter,
           announce(1 + afresh, 1, RunningJob{7, 1}), charter, announce(2, 1)},
          {announce(1, 1, RunningJob{7, 0}), announce(1 + afresh, 1), announce(0, 0), enrol(0),
           enrol(1)},
          {announce(0, 0), announce(1, 1), enrol(0), enrol(1), announce(1 + afresh, 1),
           step_of(1, ToMeeting{Farewell{}}), announce(2, 0)},
          {announce(0, 0), announce(1, 1), enrol(0), step_of(1, ToMeeting{Absence{1, "exited"}})},
          {announce(0, 0), step_of(0, ToMeeting{GivingUp{}})}};
}

void play(Script script) {
  static const Secret secret{secret_text};
  os::Poller poller;
  MeetingPoint point{poller, listen_locally(), secret, 2};
  std::array<std::unique_ptr<Channel>, launcher_count> launchers;
  Time now{1h};
  std::set<std::uint64_t> runs_handed_in;

  for (Step& step : script) {
    std::unique_ptr<Channel>& speaker = launchers[step.choose(launcher_count)];
    if (step.choose(2) != 0 || !speaker) {
      speaker = Channel::dial(poller, point.address(), secret, {Purpose::rendezvous});
    }
    speaker->send(step.bytes);
    const auto said = wire::decode<ToMeeting>(step.bytes);
    if (const auto* const charter = said ? std::get_if<Charter>(&*said) : nullptr) {
      runs_handed_in.insert(charter->seating.run_id);
    }
    for (int round = 0; round < rounds_to_rest; ++round) {
      poller.wait(0s);
      now += 50ms;
      point.step(now);
      for (const auto& launcher : launchers) {
        while (const auto answer = launcher ? launcher->receive() : std::nullopt) {
          check(wire::decode<FromMeeting>(*answer).value(), runs_handed_in);
        }
      }
    }
  }
}

}  // namespace relay::fuzz
