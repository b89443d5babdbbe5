// A job: the processes that were started together, and this process's place among them.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "relay/base/error.hpp"
#include "relay/base/group.hpp"
#include "relay/base/options.hpp"
#include "relay/base/outcome.hpp"
#include "relay/base/rank.hpp"

namespace relay {

class Generation;
class Process;
class Updates;

namespace python {
class Session;
}

namespace state {
class Keeper;
struct Custody;
struct JobAccess;
struct Store;
}  // namespace state

/// One thread at a time may use a job and its conveyors. Copies of a Job refer to the same job.
class Job {
 public:
  /// Waits until every process of the job has called join(). The launcher may be `relay run`, srun,
  /// Open MPI's mpirun or MPICH's mpiexec. A spare or a replacement waits here until a regroup
  /// admits it. Throws StartupError if the job does not form, and MisuseError without a launcher,
  /// unless RELAY_LAUNCHER=none or JobOptions::may_run_alone asks for a job of one.
  static Job join(const JobOptions& options = {});
  /// Makes a job of that group, whatever launched it, and keeps its ranks. A process may be in
  /// several such jobs at once.
  static Job join(const Group& group, const JobOptions& options = {});
  /// The same for an MPI_Comm, once <relay/mpi.hpp> is included.
  template <typename Communicator, typename = decltype(&GroupOf<Communicator>::make)>
  static Job join(Communicator communicator, const JobOptions& options = {}) {
    return join(GroupOf<Communicator>::make(communicator), options);
  }

  /// The rank that a launcher has given this process, if one has. It needs no job, so it can decide
  /// who reports an error that comes before join() or from it.
  static std::optional<Rank> rank_from_launcher();

  Rank rank() const;
  int size() const;

  /// Processes on one node talk through shared memory. Nodes are numbered from 0.
  int node_count() const;
  int node_of(Rank rank) const;
  const std::string& host_of(Rank rank) const;

  /// 0 for the job as launched, and one more after each regroup.
  int generation() const;
  /// The RELAY_RANK that a process was launched with, which no regroup changes. A replacement has
  /// that of the process it replaces. Ranks are in the order of launch ranks.
  Rank launch_rank(Rank rank) const;
  /// The launch ranks below RELAY_SIZE that this generation lacks, ascending. In generation 0 they
  /// are those that the job has started without, under --min-nodes or RELAY_MIN_NODES.
  std::vector<Rank> missing_ranks() const;
  /// The rank that a process had in the generation before, or nothing for a newcomer, and for
  /// everyone in generation 0.
  std::optional<Rank> previous_rank(Rank rank) const;
  /// The inverse: what became of a rank of the generation before. Nothing if it was lost.
  std::optional<Rank> rank_of_previous(Rank previous) const;

  /// Set once the survivors have settled that this job has failed. All its later epochs fail too.
  std::optional<Failure> failure() const;

  /// Fails the job in every process, with this message. Returns at once. The reason is `aborted`,
  /// `misuse` or `overflow`: the others are for Relay to find.
  void abort(const std::string& message, Reason reason = Reason::aborted);
  /// For a process that has been refused memory. Only this one is lost, as if it had been killed.
  /// If all processes call it, or the job would not regroup, it is abort(message, reason).
  void abort_for_memory(const std::string& message, Reason reason = Reason::aborted);

  /// Returns a new job of the survivors, and of any replacements and spares that are waiting.
  /// Every survivor must call it or leave, and it waits for those that are paused. Conveyors stay
  /// with the old job, so make new ones. Throws RegroupRefused on a minority side.
  /// On a host that has notice it hands over, leaves and throws that too, unless nobody takes over.
  [[nodiscard]] Job regroup(const RegroupOptions& options = {});

  /// Runs the phase until it returns `done`, and then returns nothing. After `lost`, `broken_link`
  /// or `regrouping`, this object becomes the job of the survivors and the phase runs again, so it
  /// must make its own conveyors. Returns the failure if it has another reason, if the regroups
  /// are used up without progress, or if one is refused. The message then says which.
  [[nodiscard]] std::optional<Failure> run_with_recovery(const std::function<Status(Job&)>& phase,
                                                         const RecoveryOptions& options = {});

  /// Hands on the outcomes that this process knows, and leaves in good order. To call it instead of
  /// regroup() is the only way to drop out without being in a list. Destroying the last Job and
  /// conveyor leaves in good order too, but any that go on are told that this process was lost.
  /// Exiting without either, by std::exit() for one, counts as a crash.
  /// If a Checkpoints holds commits only in memory, this first regroups with the others to hand
  /// them over. If nobody stays, or most that stay have no room, it leaves and throws Error. After
  /// a failure or within a phase, a process with a Checkpoints regroups first in any case.
  void leave();
  /// For an exit handler, which can't know how the program ended: leaves as destroying the job
  /// does.
  void leave_at_exit();

 private:
  friend class ConveyorBase;
  friend class Updates;
  friend class python::Session;
  friend class state::Keeper;
  friend struct state::JobAccess;
  friend void abort_for_exception(Job& job, const char* what);

  Job(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation);

  Failure await_failure();
  /// A generation may begin with a hand-over, which comes before all that the program does.
  static Job enter(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation);
  void hand_over();
  /// Becomes the next generation's job. On a host that has notice it tries to hand over there, and
  /// if it has left, returns what to tell the program.
  std::optional<Failure> regroup_or_leave(const RegroupOptions& options);
  /// Call before an abort, in a process that is new to a Store. It is then only lost.
  void drop_out(const std::string& message);
  /// As abort_for_memory().
  void abort_for_lack(const char* resource, const std::string& message,
                      Reason reason = Reason::aborted);
  /// Runs the program's code. If that throws for a lack, this process is lost, whatever the
  /// exception destroys on its way here. It is thrown on.
  void report_lack_in(const std::function<void()>& work, bool spares_a_sound_job);
  /// Fails the generation with `regrouping`, so that nobody is lost.
  void interrupt(const std::string& message);
  /// For calls that differ between processes. That may cost only the hosts that have last joined.
  void report_mismatch(const std::string& message);
  /// See RecoveryTracker for these five. The first takes RecoveryOptions::max_regroups, and what
  /// tells this call of run_with_recovery() from those that are written elsewhere.
  std::optional<int> set_max_regroups(std::optional<int> max_regroups, const std::string& site);
  void restore_max_regroups(std::optional<int> outer_limit);
  void note_secured(const state::Store& store);
  void note_hand_over(const std::vector<Rank>& leavers, bool has_any_declined);
  void note_commit();
  state::Custody& custody();
  /// Resets the count of regroups. All that stay in the job must call it alike.
  void note_progress();
  /// For a run_with_recovery() whose first attempt was in that generation.
  void note_call_done(bool is_outermost, int first_try_in);
  /// See Process::note_phases_left().
  void note_phases_left(bool are_any);
  /// The one in which this process came into the job.
  int first_generation() const;
  /// See Member::kernel_key.
  std::uint64_t kernel_of(Rank rank) const;
  /// Not on one node, nor on emulated nodes.
  bool has_several_addresses() const;
  /// See Ledger::halt_flag().
  const std::atomic<bool>& halt_flag() const;
  /// See Roster::lacks_quorum.
  bool lacks_quorum() const;
  /// The same on all sides of this run of the job, or 0 if it can have only one.
  std::uint64_t run_key() const;
  /// The claims on directories of commits that this process has heard of, in any generation.
  std::vector<std::uint64_t>& claims_heard();
  /// See detail::WorkFlag.
  std::atomic<bool>* work_flag() const;

  std::shared_ptr<Process> process_;
  std::shared_ptr<Generation> generation_;
};

}  // namespace relay
