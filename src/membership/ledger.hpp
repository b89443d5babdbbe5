// One process's record of how far each conveyor's epochs have got. It is the only place where the
// endgame, on the application's thread, meets membership, on the control thread.
//
// P6 rests on one rule: an epoch is done only after every process has voted for it, and a halted
// ledger takes no more votes and accepts no more `done` from the endgame. So what a ledger says
// when it halts stays true: `done` is a floor, and `possible` is a ceiling, for the whole job.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "membership/verdict.hpp"

namespace relay {

/// Conveyors are numbered in the order they were made, and their epochs from 1.
using ConveyorId = std::uint32_t;
using Epoch = std::uint64_t;

/// An epoch for each conveyor. Those past the end have 0.
using EpochByConveyor = std::vector<Epoch>;

// Both return whether `epochs` changed.
bool raise_to(EpochByConveyor& epochs, const EpochByConveyor& floor);
bool lower_to(EpochByConveyor& epochs, const EpochByConveyor& ceiling);

class Ledger {
 public:
  /// `on_cause` is called, from either thread, when there is a new cause for membership to take.
  explicit Ledger(std::function<void()> on_cause = [] {}) : on_cause_(std::move(on_cause)) {}

  // For conveyors.

  ConveyorId add_conveyor();
  /// This process now depends on all the others reaching this epoch; 0 for "on nothing".
  void await(ConveyorId conveyor, Epoch epoch);
  /// False if halted.
  [[nodiscard]] bool vote(ConveyorId conveyor, Epoch epoch);
  /// The wave that was voted in has failed.
  void withdraw_vote(ConveyorId conveyor);
  /// The endgame says that the epoch is done. False if halted.
  [[nodiscard]] bool finish(ConveyorId conveyor, Epoch epoch);
  /// Halts, and has the whole job fail.
  void raise_alarm(Cause cause);

  bool is_halted() const { return is_halted_.load(); }
  /// Until this is true, status() can tell nothing that the endgame does not know.
  bool has_news() const { return has_news_.load(); }
  Status status(ConveyorId conveyor, Epoch epoch) const;
  std::optional<Verdict> verdict() const;

  // For membership.

  std::optional<Cause> take_cause();
  void halt();
  EpochByConveyor done() const;
  EpochByConveyor possible() const;
  void learn_done(const EpochByConveyor& done);
  /// A process has left, knowing this much to be done. Any later epoch raises the alarm.
  void note_leaver(const EpochByConveyor& done);
  /// From now on, epochs above `possible` have failed.
  void rule(const Verdict& verdict, const EpochByConveyor& possible);

 private:
  /// These need the lock.
  void record_cause(Cause cause);
  void check_against_leavers(ConveyorId conveyor);

  std::function<void()> on_cause_;
  // Sequentially consistent, as the doorbell that follows a change of either requires.
  std::atomic<bool> is_halted_ = false;
  std::atomic<bool> has_news_ = false;

  mutable std::mutex mutex_;
  EpochByConveyor awaited_;
  EpochByConveyor voted_;
  EpochByConveyor done_;
  std::optional<EpochByConveyor> done_by_all_leavers_;
  std::optional<Cause> cause_;
  std::optional<Verdict> verdict_;
  EpochByConveyor ruled_possible_;
};

}  // namespace relay
