// What is said at start-up, under any launcher. Each agent has one channel to the rendezvous, and
// each process has one to its agent.
//
//   process            agent                    rendezvous
//                      Announcement      ->
//   Arrival *    ->    Arrival           ->
//   Ticket *     <-                      <-     Placement, once all are there
//                      AgentAddress      ->
//                                        <-     Directory, once all agents listen
//                      Unreached         ->     once it has called them all, if some don't answer
//                      Connected         ->     once it has connections with them all
//   Enrolment    ->    Enrolments        ->
//   Enrolled     <-                      <-     JobDescriptor, once every process has enrolled
//
// * `relay run` needs neither: it announces how many processes it has, and starts them with their
// tickets. A StartFailure may take the place of any answer, and OtherJob that of the first. With
// --min-nodes, "all" may become all but a few (host_selection.hpp), which get a StartFailure. A
// `relay run` that has lost the rendezvous while its job runs calls again:
//
//                      Announcement      ->     with a RunningJob
//                                        <-     DescriptorWanted, unless it knows as much
//                      JobDescriptor     ->
//
// If the channel breaks before the job has formed, the agent calls again, and each end repeats all
// that it has said.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "bootstrap/job_identity.hpp"
#include "bootstrap/rank_layout.hpp"
#include "bootstrap/ticket.hpp"
#include "membership/messages.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {

/// What a launcher says of the job that its processes are still in.
struct RunningJob {
  std::uint64_t run_id = 0;
  int generation = 0;

  static auto fields(auto& self) { return std::tie(self.run_id, self.generation); }
};

/// Under another launcher only the host counts, and the ranks come as arrivals.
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
  JobIdentity identity;
  /// --rejoin.
  bool may_rejoin = false;
  /// Its host knows that the name has started a job, so it must not help to start another.
  bool is_name_spent = false;
  /// RendezvousClient fills this in.
  std::uint64_t kernel_key = 0;
  /// --min-nodes, or zero.
  int min_nodes = 0;
  /// --join: it starts no job, and any launcher of the running one may answer. See entrance.hpp.
  bool is_joining = false;
  /// These two are as in RankLayout.
  std::vector<std::string> settings{};
  std::string rendezvous{};
  /// Its directory of commits shows that the name has started no job. See DirectoryRecord.
  bool is_first_start = false;
  /// That shows that it has. If the job is over, this launcher may help to start the next.
  bool is_rerun = false;
  /// From node rank 0 of a rerun: the hosts beyond --nodes that are still in the earlier job.
  int added_hosts = 0;
  /// RendezvousClient fills these in: a random number that all its calls have, and whether this one
  /// counts on the seat of an earlier one.
  std::uint64_t caller = 0;
  bool has_a_seat = false;

  RankLayout::Share share() const { return {process_count, spare_count, cores_key, kernel_key}; }
  static auto fields(auto& self) {
    return std::tie(self.node_rank, self.node_count, self.process_count, self.spare_count,
                    self.host, self.cores_key, self.job, self.identity, self.may_rejoin,
                    self.is_name_spent, self.kernel_key, self.min_nodes, self.is_joining,
                    self.settings, self.rendezvous, self.is_first_start, self.is_rerun,
                    self.added_hosts, self.caller, self.has_a_seat);
  }
};

/// A process that another launcher has started, and the place that it was given.
struct Arrival {
  Rank rank = 0;
  int job_size = 1;
  std::uint64_t cores_key = 0;
  /// A fingerprint. Empty in a group, whose members the program has chosen.
  std::string command{};

  static auto fields(auto& self) {
    return std::tie(self.rank, self.job_size, self.cores_key, self.command);
  }
};

struct Directory {
  std::vector<AgentAddress> agents;

  static auto fields(auto& self) { return std::tie(self.agents); }
};

/// Those of the directory that the sender has no connection with yet. Each replaces the last.
struct Unreached {
  std::vector<AgentId> agents;

  static auto fields(auto& self) { return std::tie(self.agents); }
};

/// Those since the last such message. It is empty if only a spare has begun to wait.
struct Enrolments {
  std::vector<Member> members;
  /// That of all their enrolments.
  std::string command{};
  /// The shortest of them.
  std::optional<std::uint32_t> pause_limit_ms{};
  /// Those that no earlier process of this agent had.
  LoadedFiles files{};

  static auto fields(auto& self) {
    return std::tie(self.members, self.command, self.pause_limit_ms, self.files);
  }
};

/// A process ended before the job formed.
struct Absence {
  Rank launch_rank = 0;
  /// Such as "exited with code 3".
  std::string how;

  static auto fields(auto& self) { return std::tie(self.launch_rank, self.how); }
};

/// All that a rendezvous needs to give restarted launchers their places back.
struct JobDescriptor {
  RankLayout layout;
  PackedRoster roster;

  static auto fields(auto& self) { return std::tie(self.layout, self.roster); }
};

using Connected = Signal<10>;
/// The sender's start-up timeout has passed.
using GivingUp = Signal<11>;
using DescriptorWanted = Signal<12>;
/// The job ended well on the sender's node, so no launcher may return in its place.
using EndedWell = Signal<13>;
/// Another launcher claims the seat. It needs no answer but the kernel's, which for the socket of a
/// dead launcher is a reset.
using SeatProbe = Signal<15>;

/// The job here has another name, or not the seat that the caller counts on. A launcher's own job
/// may yet come to this address.
using OtherJob = Signal<16>;

/// How long a seat is kept for an agent whose channel has broken. An exit can look the same.
inline constexpr std::chrono::seconds time_to_call_again{5};

/// For whoever meant it to be one job.
inline constexpr const char* advice_to_name_the_job =
    "If they are meant to be one job, give all its launchers the same --name or RELAY_JOB_NAME";
inline constexpr const char* advice_on_spent_names =
    "A name starts one job, once: give each job its own --name or RELAY_JOB_NAME";

inline constexpr const char* advice_on_reruns =
    "To start it again under that name, every launcher needs --resume=any, the same command, and "
    "the shared --checkpoint-dir that it had";

struct StartFailure {
  std::string message;
  /// Launch ranks, ascending. There may be none before the placement.
  std::vector<Rank> missing;
  /// The job starts all the same, without the receiver.
  bool is_left_out = false;
  /// Rank 0 does not hear of it, and so can't tell the user.
  bool is_local = false;

  static auto fields(auto& self) {
    return std::tie(self.message, self.missing, self.is_left_out, self.is_local);
  }
};

/// The whole sentence, for people.
inline std::string explain(const StartFailure& failure) {
  if (failure.is_left_out) return concat("the job starts without this host: ", failure.message);
  const std::string names =
      failure.missing.empty() ? "" : concat(", for lack of ", list_named("rank", failure.missing));
  return concat("the job did not start", names, ": ", failure.message);
}

using ToServer = std::variant<Announcement, Arrival, AgentAddress, Connected, Enrolments, Absence,
                              GivingUp, EndedWell, JobDescriptor, Unreached>;
using FromServer = std::variant<Placement, Directory, JobDescriptor, StartFailure, DescriptorWanted,
                                EndedWell, OtherJob, SeatProbe>;

/// Comes with the descriptor of the process's SharedLedger, and the ends of any Lifeline of its
/// own.
struct Enrolment {
  /// From the process's ticket.
  int serial = 0;
  std::uint64_t incarnation = 0;
  std::string ip;
  std::uint16_t port = 0;
  std::uint32_t timeout_ms = 0;
  std::optional<std::uint32_t> pause_limit_ms;
  /// A fingerprint, under `relay run`, whose own command may be a wrapper's. Others have arrived.
  std::string command{};
  /// Also only under `relay run`.
  LoadedFiles files{};

  static auto fields(auto& self) {
    return std::tie(self.serial, self.incarnation, self.ip, self.port, self.timeout_ms,
                    self.pause_limit_ms, self.command, self.files);
  }
};

/// The agent has reached the rendezvous, so the invitation is not that of an earlier job.
using Reached = Signal<14>;

/// The job has formed. A roster follows at once, or for an applicant once it is admitted.
struct Enrolled {
  Member member;
  /// For an applicant: the job's generation, as far as its agent knows.
  std::optional<int> applies_to;
  /// For launch rank 0 to log, since an agent may have no log: whom the job has started without.
  std::string warning{};

  static auto fields(auto& self) { return std::tie(self.member, self.applies_to, self.warning); }
};

/// Instead of a PackedRoster. It comes with the descriptor of a SharedRoster.
using RosterImage = Signal<30>;

using ToAgent = std::variant<Arrival, Enrolment, FromProcess>;
using FromAgent = std::variant<Reached, Ticket, Enrolled, StartFailure, ToProcess, RosterImage>;

}  // namespace relay::bootstrap
