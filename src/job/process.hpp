// This process's part in a job, through all its generations: it joins, makes links, regroups and
// leaves. It belongs to the application's thread.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "job/control_thread.hpp"
#include "job/custody.hpp"
#include "job/recovery_tracker.hpp"
#include "job/waiter.hpp"
#include "relay/base/options.hpp"

namespace relay {

class Process {
 public:
  /// Without a group, the job is that of whatever launched this process.
  explicit Process(const JobOptions& options, const std::optional<Group>& group = std::nullopt);
  ~Process();

  /// Waits until this process is a member of a job. Call once.
  std::shared_ptr<Generation> join();
  /// The two halves of join(). The second takes time only in a spare or a replacement.
  bootstrap::Enrolled enrol();
  std::shared_ptr<Generation> await_admission(const bootstrap::Enrolled& enrolled);
  std::shared_ptr<Generation> regroup(Generation& generation, const RegroupOptions& options,
                                      RegroupNews news = {});
  /// Null if this process has no part in the job any more.
  std::shared_ptr<Generation> latest_generation();
  void leave(Leave notice = {});
  /// Whether this is a forked child's copy, which has no control thread and no part in the job.
  bool is_inherited() const;

  /// Waits until a new conveyor's links are connected. Nothing if the generation fails first.
  /// For `meanwhile`, see ControlThread::run().
  std::optional<std::map<LinkId, LinkParts>> connect_links(
      Generation& generation, ConveyorId conveyor, std::uint64_t plan,
      const std::vector<LinkOrder>& links, const std::function<Duration()>& meanwhile);
  /// One doorbell serves all the links to a neighbour, so these parts may go unused.
  std::shared_ptr<const Doorbell> doorbell_of(const Member& neighbour, LinkParts& parts);

  /// An epoch has begun (1), or the application has been told that it is done (-1).
  void count_unfinished(Generation& generation, int change);
  /// A hand-over that a newcomer has taken part in is no work of its program.
  void forget_work() { conduct().working_generation = 0; }
  /// The epochs of a restore make up for a loss only if the program says that no phase is left.
  void note_phases_left(const Generation& generation, bool are_any);
  /// A commit or a phase of run_with_recovery() does so whatever follows.
  void note_phase_done();
  /// Fails the generation, or the next if this one has already failed and the job would go on.
  void abort(Generation& generation, const Cause& cause);
  /// The application has been told that this generation failed.
  void note_failure(const Generation& generation);
  /// Whether it has no open epoch, and no failure that the job has yet to make up for.
  bool has_finished();
  /// Tells the launcher.
  void note_progress();
  void note_drained() { conduct().is_drained = true; }
  void note_starved() { conduct().has_starved = true; }
  void report_failed_hand_over(const std::string& why);
  /// See Partners.
  void report_partners(Generation& generation, RankSet partners);
  /// See ControlPlane::report_lack().
  bool report_lack(Generation& generation, const char* resource, const std::string& message);
  /// Again in each generation, in case the ruling was made without it.
  void report_for_good(Generation& generation, const Shortage& shortage);
  /// For a newcomer in another place than the job: see ProgramPlace.
  void drop_out_as_a_stray(Generation& generation);
  /// Reports an error that is a lack. Any other aborts the generation.
  void abort_for(Generation& generation, const std::exception& error);

  void show_life();
  /// Null without a pause limit.
  std::atomic<bool>* work_flag() { return pause_limit_ ? &has_worked_ : nullptr; }

  int first_generation() const { return first_generation_; }
  std::vector<std::uint64_t>& claims_heard() { return claims_heard_; }
  state::Custody& custody() { return custody_; }
  RecoveryTracker& recovery() { return recovery_; }
  const AgentClient& agent() const { return agent_; }
  int core_sharers() const { return agent_.core_sharers(); }
  Waiter& waiter() { return waiter_; }
  insight::Logbook& logbook() { return observer_.logbook(); }
  const Timeouts& timeouts() const { return timeouts_; }

 private:
  Conduct& conduct() { return ledger_memory_->header().conduct; }
  /// Tells the launcher that earlier losses are made up for, unless this is only a hand-over.
  void note_work();
  bool report_through(Generation& generation, const std::function<bool(ControlPlane&)>& report);

  JobOptions options_;
  Timeouts timeouts_;
  /// The job's, which need not be the one that this process asked for.
  std::optional<Duration> pause_limit_;
  int process_id_;
  AgentClient agent_;
  Doorbell doorbell_;
  std::shared_ptr<SharedLedger> ledger_memory_ = std::make_shared<SharedLedger>();
  Waiter waiter_;
  Observer observer_{ledger_memory_->header().attendance};
  std::map<std::uint64_t, std::weak_ptr<const Doorbell>> neighbours_doorbells_;
  int latest_generation_ = -1;
  int last_failure_reported_ = -1;
  int first_generation_ = 0;
  /// Conduct::working_generation as of the last regroup or finished phase.
  int earlier_working_generation_ = 0;
  /// It has come to its latest generation in order to leave, and others go on.
  bool has_successors_ = false;
  std::vector<std::uint64_t> claims_heard_;
  state::Custody custody_;
  RecoveryTracker recovery_{ledger_memory_->header().recovery, custody_};
  std::optional<Shortage> lasting_shortage_;
  std::atomic<bool> has_worked_ = false;
  /// Null before joining and after leaving.
  std::unique_ptr<ControlThread> control_;
};

}  // namespace relay
