// One process's record of how far each conveyor's epochs have got. It is the only place where the
// endgame meets membership. Part of it lies in memory that the node's agent shares, so that the
// agent can halt and read it even while the process is stopped, or after it has died.
//
// P6 rests on one rule: an epoch is done only after every process has voted for it, and a halted
// ledger takes no more votes and accepts no more `done` from the endgame. So what the agent reads
// as it halts one stays true: `done` is a floor, and `possible` is a ceiling, for the whole job.
// Between the two, a ruling may choose `done` for an epoch that is known to be `complete`.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "os/clock.hpp"
#include "roster/shared_flag.hpp"
#include "roster/verdict.hpp"

namespace relay {

/// Conveyors are numbered in the order they were made, and their epochs from 1.
using ConveyorId = std::uint32_t;
using Epoch = std::uint64_t;

/// An epoch for each conveyor. Those past the end have 0.
using EpochByConveyor = std::vector<Epoch>;

// Both return whether `epochs` changed.
bool raise_to(EpochByConveyor& epochs, const EpochByConveyor& floor);
bool lower_to(EpochByConveyor& epochs, const EpochByConveyor& ceiling);

/// What the application's thread is up to.
struct Attendance {
  /// When it last called advance(), or until when it is waiting in Relay. With a pause limit, other
  /// work in Relay counts too.
  std::atomic<Time> last_call{};
};

/// For `relay run`, which must not call a job finished on the word of a wrapper's exit code.
struct Conduct {
  std::atomic<int> process_id = 0;
  /// Epochs of its latest generation that it began, and has not been told are done.
  std::atomic<int> unfinished = 0;
  /// All that it began in that generation.
  std::atomic<Epoch> epochs_begun = 0;
  /// It has left the job, or called exit().
  SharedFlag has_chosen_to_end;
  /// What it has given to exit() or returned from main(), or else zero.
  std::atomic<int> exit_code = 0;
  /// In any generation. See RegroupNews::has_progressed.
  SharedFlag has_seen_progress;
  /// The same in this generation.
  SharedFlag has_progressed;
  /// It has handed over and left, because its host had notice.
  SharedFlag is_drained;
  /// It has lacked memory, descriptors or threads in its last generation, and the job may go on.
  SharedFlag has_starved;
  /// It did not finish a generation, and only leavers came to the next.
  SharedFlag has_left_work_undone;
  /// The last generation that it regrouped into after a loss.
  std::atomic<int> generation_after_loss = 0;
  /// The last in which its program got work done, or handed over to others that go on.
  std::atomic<int> working_generation = 0;
};

/// How much suggests that a process has another build of the program than the job.
enum class Misfit : std::uint8_t {
  nothing,
  /// It has been through no restore.
  untried,
  /// Its last conveyor has a label that the job had never used.
  strange
};

/// How a process stands towards a regroup, and what its agent wants of the next.
struct RecoveryFlags {
  static constexpr int any_number = std::numeric_limits<int>::max();

  /// Outside run_with_recovery(), a program that keeps state or has regrouped may do so by itself.
  bool may_regroup(int generation) const {
    return !would_give_up && (will_recover || has_checkpoints || generation > 0);
  }

  // The process writes these.
  SharedFlag has_checkpoints;
  /// It is in run_with_recovery(), which has regroups left.
  SharedFlag will_recover;
  /// It is in there, and has none left.
  SharedFlag would_give_up;
  /// It has returned from there, and has neither restored nor regrouped since.
  SharedFlag is_past_recovery;
  /// It is in a regroup, or in the hand-over with which a generation begins.
  SharedFlag is_regrouping;
  /// It would leave only newcomers behind, and stays until they have been through a restore.
  SharedFlag tries_its_heirs;
  /// How many of this generation's nodes its commits are sure to outlive.
  std::atomic<int> spare_nodes = 0;
  /// It is a newcomer that has been through no restore or hand-over, and has finished no phase.
  SharedFlag holds_nothing;
  std::atomic<Misfit> misfit = Misfit::nothing;
  /// What a silent host gets while the job can do without it. Zero for the whole timeout.
  std::atomic<Duration> short_timeout{};
  /// How long a host with notice waits for the next commit. Zero if none is in sight.
  std::atomic<Duration> notice_wait{};
  /// That commit is expected between these two.
  std::atomic<Time> commit_due{};
  std::atomic<Time> commit_overdue{never};

  // The agent writes these.
  /// Some host of the job has notice, so a resumable phase is to stop.
  SharedFlag is_any_host_leaving;
  /// Since when the agent has known that.
  std::atomic<Time> any_notice_at{never};
  /// The host is leaving, so the process is to hand over and leave instead of regrouping.
  SharedFlag has_notice;
  /// It has notice, and the job runs on until it can hand over at a commit.
  SharedFlag leaves_at_commit;
  /// It has notice, and holds the job back. So the others take from it only what they must.
  SharedFlag is_slow;
  /// The host has time to stay until its heirs have been through a restore.
  SharedFlag may_stay;
  /// Its notice is for a program that may not fit the job, so its leaving is no success.
  SharedFlag is_sent_away;
  /// A regroup would admit somebody.
  SharedFlag has_applicant;
  /// The agent has been in the job from its start, so its host has not been away.
  SharedFlag is_on_a_first_host;
};

/// What a process shares with its agent, through all generations. There is no lock, which a stopped
/// process would keep. Each side writes before it reads, and all of it is sequentially consistent:
/// the process writes a row and then reads the flag; the agent sets the flag and then reads rows.
class LedgerMemory {
 public:
  struct Header {
    SharedFlag is_halted;
    /// It has made a link that no third could bridge, as one over UCX is.
    SharedFlag needs_direct_paths;
    Attendance attendance;
    Conduct conduct;
    RecoveryFlags recovery;
  };
  struct Row {
    std::atomic<Epoch> voted = 0;
    std::atomic<Epoch> done = 0;
    /// The process knows that all have closed this epoch, and that every item is delivered.
    std::atomic<Epoch> complete = 0;
    /// The process has all its links for this conveyor.
    SharedFlag is_made;
  };
  struct Reading {
    EpochByConveyor done;
    EpochByConveyor possible;
    /// 1 for each conveyor that is made.
    EpochByConveyor made;
    EpochByConveyor complete;
  };

  virtual ~LedgerMemory() = default;

  virtual Header& header() = 0;
  /// For the process: a conveyor's row, which is added if need be.
  virtual Row& row(ConveyorId conveyor) = 0;

  // For the agent.

  /// The reading is final if the ledger was halted first, or if the process has gone.
  Reading read();
  /// For a new generation, while the process waits for it.
  void reset();

 private:
  /// All that the process has added by now.
  virtual std::span<Row> rows() = 0;
};

class Ledger {
 public:
  /// An exception destroys conveyors and combiners before anyone can see whether it is only a lack
  /// of memory. While this exists, such misuse halts the ledger at once, so no epoch can be done.
  /// But the agent hears of it only when this is destroyed or the program asks for an outcome, and
  /// only if no other alarm has been raised by then.
  class Unwinding {
   public:
    explicit Unwinding(Ledger& ledger);
    Unwinding(const Unwinding&) = delete;
    Unwinding& operator=(const Unwinding&) = delete;
    ~Unwinding();

   private:
    Ledger& ledger_;
  };

  struct Progress {
    Epoch awaited = 0;
    Epoch done = 0;
    /// For the awaited one. It is not known of a ledger that is halted.
    bool has_voted = false;
  };

  /// `memory` must outlive it. `on_cause` is called, from either thread, when there
  /// is a new cause or news of a link to take to the agent.
  explicit Ledger(
      LedgerMemory& memory, std::function<void()> on_cause = [] {})
      : memory_(memory), shared_halt_(memory.header().is_halted), on_cause_(std::move(on_cause)) {}

  // For conveyors.

  ConveyorId add_conveyor();
  /// In between, this process depends on all the others making that conveyor.
  void begin_connecting(ConveyorId conveyor);
  void finish_connecting(ConveyorId conveyor);
  /// This process now depends on all the others reaching this epoch; 0 for "on nothing".
  void await(ConveyorId conveyor, Epoch epoch);
  /// False if halted. For `is_complete`, see LedgerMemory::Row.
  [[nodiscard]] bool vote(ConveyorId conveyor, Epoch epoch, bool is_complete = false);
  /// The wave that was voted in has failed.
  void withdraw_vote(ConveyorId conveyor);
  /// The endgame says that the epoch is done. False if halted.
  [[nodiscard]] bool finish(ConveyorId conveyor, Epoch epoch);
  /// Just before the alarm for that.
  void note_broken_link(Rank peer) { broken_link_ = peer; }
  /// Halts, and has the whole job fail.
  void raise_alarm(Cause cause);
  /// See Unwinding. If it returns false, it has done nothing, and the caller must raise the alarm.
  [[nodiscard]] bool withhold(const Cause& cause);
  void note_unbridgeable_link() { memory_.header().needs_direct_paths = true; }
  /// A link over UCX with that rank has carried nothing for the timeout, though its host answers.
  void note_silent_link(Rank peer);

  bool is_halted() const { return is_halted_.load() || shared_halt_.load(); }
  /// It is set once there is a verdict, or sooner.
  const std::atomic<bool>& halt_flag() const { return is_halted_; }
  /// Until this is true, status() can tell nothing that the endgame does not know.
  bool has_news() const { return has_news_.load() || is_halted(); }
  Status status(ConveyorId conveyor, Epoch epoch);
  /// Call it before the program waits for a verdict in any other way than by status().
  void raise_withheld();
  std::optional<Verdict> verdict() const;
  /// The first that this process has raised itself.
  std::optional<Cause> alarm() const;
  bool has_leavers() const;

  // For the thread that speaks with the agent.

  /// The peer of the last, or a negative number.
  Rank broken_link() const { return broken_link_; }
  std::optional<Cause> take_cause();
  Progress progress_of(ConveyorId conveyor) const;
  /// Another process's ledger has that epoch as done. It counts as `done` from the endgame would.
  void learn_done(ConveyorId conveyor, Epoch epoch);
  RankSet take_silent_links();
  /// Processes have left. All knew `done_by_all` to be done, so any later epoch raises the alarm.
  /// So does a conveyor that is not `made_by_all`.
  void note_leavers(const EpochByConveyor& done, const EpochByConveyor& done_by_all,
                    const EpochByConveyor& made_by_all = {});
  /// Halts. Epochs that are not `done` have failed. Only the first ruling counts.
  void rule(const Verdict& verdict, const EpochByConveyor& done);

 private:
  /// These need the lock.
  void record_cause(Cause cause);
  void check_against_leavers(ConveyorId conveyor);

  LedgerMemory& memory_;
  const SharedFlag& shared_halt_;
  std::function<void()> on_cause_;
  // Sequentially consistent, as the doorbell that follows a change of either requires.
  /// Unlike the shared flag, this stays set when the memory goes on to the next generation.
  std::atomic<bool> is_halted_ = false;
  std::atomic<bool> has_news_ = false;
  std::atomic<Rank> broken_link_ = -1;

  mutable std::mutex mutex_;
  EpochByConveyor awaited_;
  std::optional<ConveyorId> connecting_;
  EpochByConveyor done_;
  std::optional<EpochByConveyor> done_by_all_leavers_;
  EpochByConveyor made_by_all_leavers_;
  std::optional<Cause> cause_;
  std::optional<Cause> alarm_;
  std::optional<Cause> withheld_;
  std::atomic<int> unwinding_scopes_ = 0;
  RankSet silent_links_;
  std::optional<Verdict> verdict_;
};

}  // namespace relay
