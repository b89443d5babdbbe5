// What is said at start-up. Each node's agent has one channel to the meeting point, and each
// process has one to its node's agent.
//
//   process            agent                    meeting point
//                      Announcement      ->
//                                        <-     Placement, once every node has announced itself
//   Enrolment    ->    Enrolments        ->
//   Formed       <-                      <-     Roster, once every process has enrolled
//   Regrouped, Failed
//
// A StartFailure may take the place of either answer.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "membership/roster.hpp"
#include "os/text.hpp"
#include "rendezvous/packed_roster.hpp"

namespace relay::rendezvous {

/// Bounds every count that is received, so that no sum of them overflows.
inline constexpr int max_processes = 1 << 20;

struct Announcement {
  int node_rank = 0;
  int node_count = 1;
  int process_count = 1;
  int spare_count = 0;
  std::string host;
  /// Equal for launchers whose processes compete for the same cores.
  std::uint64_t cores_key = 0;

  static auto fields(auto& self) {
    return std::tie(self.node_rank, self.node_count, self.process_count, self.spare_count,
                    self.host, self.cores_key);
  }
};

struct Placement {
  std::uint64_t run_id = 0;
  int job_size = 0;
  Rank first_rank = 0;
  Rank first_spare_rank = 0;
  /// The ranks below this go missing with the meeting point.
  int ranks_on_node_zero = 0;
  /// The processes of the job that share this node's cores, and how many come before its own.
  int core_sharers = 0;
  int earlier_core_sharers = 0;
  /// Where other hosts reached the meeting point. Empty if all came by loopback.
  std::string meeting_ip;
  /// The job formed with an earlier launcher in this place, so these processes must apply.
  bool is_late = false;

  static auto fields(auto& self) {
    return std::tie(self.run_id, self.job_size, self.first_rank, self.first_spare_rank,
                    self.ranks_on_node_zero, self.core_sharers, self.earlier_core_sharers,
                    self.meeting_ip, self.is_late);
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

/// The job ended well on this node, so the next launcher to call in its place is of another job.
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

using ToMeeting = std::variant<Announcement, Enrolments, Absence, GivingUp, Farewell>;
using FromMeeting = std::variant<Placement, PackedRoster, StartFailure>;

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

using ToAgent = std::variant<Enrolment, Regrouped, Failed>;
using FromAgent = std::variant<Formed, StartFailure>;

}  // namespace relay::rendezvous
