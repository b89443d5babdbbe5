// What is said at start-up. Each node's agent has one channel to the meeting point, and each
// process has one to its node's agent.
//
//   process            agent                    meeting point
//                      Announcement      ->
//                                        <-     Placement, once every node has announced itself
//   Enrolment    ->    Enrolments        ->
//   Formed       <-                      <-     Charter, once every process has enrolled
//   Regrouped, Failed, Intent
//
// A StartFailure may take the place of either answer. An agent that has lost the meeting point
// while its job runs calls again:
//
//                      Announcement      ->     with a RunningJob
//                                        <-     CharterWanted, unless it knows as much
//                      Charter           ->
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "membership/roster.hpp"
#include "os/text.hpp"
#include "rendezvous/packed_roster.hpp"
#include "rendezvous/seating.hpp"

namespace relay::rendezvous {

/// What a launcher says of the job that its processes are still in.
struct RunningJob {
  std::uint64_t run_id = 0;
  int generation = 0;

  static auto fields(auto& self) { return std::tie(self.run_id, self.generation); }
};

struct Announcement {
  int node_rank = 0;
  int node_count = 1;
  int process_count = 1;
  int spare_count = 0;
  std::string host;
  /// Equal for launchers whose processes compete for the same cores.
  std::uint64_t cores_key = 0;
  /// Nothing from a launcher that has just started.
  std::optional<RunningJob> job;

  static auto fields(auto& self) {
    return std::tie(self.node_rank, self.node_count, self.process_count, self.spare_count,
                    self.host, self.cores_key, self.job);
  }
};

/// Those since the last such message. It is empty if only a spare has begun to wait.
struct Enrolments {
  std::vector<Member> members;

  static auto fields(auto& self) { return std::tie(self.members); }
};

/// A process ended before the job formed.
struct Absence {
  Rank launch_rank = 0;
  /// Such as "exited with code 3".
  std::string how;

  static auto fields(auto& self) { return std::tie(self.launch_rank, self.how); }
};

/// The sender's start-up timeout has passed.
struct GivingUp {
  static auto fields(auto&) { return std::tie(); }
};

/// All that a meeting point needs to give restarted launchers their places back.
struct Charter {
  Seating seating;
  PackedRoster roster;

  static auto fields(auto& self) { return std::tie(self.seating, self.roster); }
};

struct CharterWanted {
  static auto fields(auto&) { return std::tie(); }
};

/// The job ended well on the sender's node, so the next launcher in its place is of another job.
struct Farewell {
  static auto fields(auto&) { return std::tie(); }
};

struct StartFailure {
  std::string message;
  /// Launch ranks, ascending. There are none before the placement.
  std::vector<Rank> missing;

  static auto fields(auto& self) { return std::tie(self.message, self.missing); }
};

/// The whole sentence, for people.
inline std::string explain(const StartFailure& failure) {
  const std::string names =
      failure.missing.empty() ? "" : concat(", for lack of ", list_named("rank", failure.missing));
  return concat("the job did not start", names, ": ", failure.message);
}

using ToMeeting = std::variant<Announcement, Enrolments, Absence, GivingUp, Farewell, Charter>;
using FromMeeting = std::variant<Placement, Charter, StartFailure, CharterWanted, Farewell>;

struct Enrolment {
  /// From the process's ticket.
  int serial = 0;
  std::uint64_t incarnation = 0;
  std::string ip;
  std::uint16_t port = 0;

  static auto fields(auto& self) {
    return std::tie(self.serial, self.incarnation, self.ip, self.port);
  }
};

/// Comes with the descriptor of a SharedRoster.
struct Formed {
  Member member;
  std::size_t roster_bytes = 0;

  static auto fields(auto& self) { return std::tie(self.member, self.roster_bytes); }
};

/// Comes with the descriptor of a SharedRoster, unless roster_bytes is zero.
struct Regrouped {
  int generation = 0;
  std::size_t roster_bytes = 0;

  static auto fields(auto& self) { return std::tie(self.generation, self.roster_bytes); }
};

struct Failed {
  int generation = 0;

  static auto fields(auto& self) { return std::tie(self.generation); }
};

/// A process has begun to regroup; or it has been refused, or is leaving.
struct Intent {
  bool is_carrying_on = false;

  static auto fields(auto& self) { return std::tie(self.is_carrying_on); }
};

using ToAgent = std::variant<Enrolment, Regrouped, Failed, Intent>;
using FromAgent = std::variant<Formed, StartFailure>;

}  // namespace relay::rendezvous
