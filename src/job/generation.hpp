// One generation of a job, as the application's thread and the control thread both see it. Only the
// ledger and the wait board ever change for both, and each has a lock of its own.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "job/wait_board.hpp"
#include "relay/base/detail/thread_guard.hpp"
#include "roster/ledger.hpp"
#include "roster/shared_roster.hpp"

namespace relay {

class Lookout;
class Station;

class Generation {
 public:
  Generation(SharedRoster members, Rank own_rank, std::shared_ptr<LedgerMemory> memory,
             std::function<void()> on_cause)
      : roster(std::move(members)),
        shape(roster.shape()),
        self(own_rank),
        ledger(*memory, on_cause),
        wait_board(on_cause, /*calls_the_roll=*/own_rank == 0),
        wake_control_thread(std::move(on_cause)),
        ledger_memory_(std::move(memory)),
        own_entry_(roster.members[own_rank]) {}

  const Member& own_entry() const { return own_entry_; }
  /// To follow the news that this process is out. The others hear only the kind of its shortage.
  std::string own_shortage() const { return is_starved ? ": " + shortage : ""; }

  const SharedRoster roster;
  const Shape shape;
  const Rank self;
  Ledger ledger;
  WaitBoard wait_board;
  const std::function<void()> wake_control_thread;
  detail::ThreadGuard thread_guard;

  // For the application's thread alone, so that a call that waits can see to the rest.
  std::vector<Station*> stations;
  /// Made with the first conveyor.
  std::shared_ptr<Lookout> lookout;
  /// Has the stations leave their connections to the next generation.
  std::function<void()> part_with_connections = [] {};
  /// As the agent was last told.
  RankSet partners;
  /// Set if this process has handed over at a commit and left: what to tell the program.
  std::optional<Failure> departure;
  /// See RegroupNews::has_progressed.
  bool has_progressed = false;
  /// This process has reported a shortage, and its later errors only follow from that.
  std::atomic<bool> is_starved = false;
  /// What was refused, and what to do about it. Written once, before `is_starved`.
  std::string shortage;
  /// The program has been given `failed`, or the Failure. Any thread may ask for that.
  std::atomic<bool> has_told_failure = false;

 private:
  std::shared_ptr<LedgerMemory> ledger_memory_;
  Member own_entry_;
};

}  // namespace relay
