// What a process says of itself when it has stood still, and how to tell from what all say
// that they wait for each other. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"
#include "roster/ledger.hpp"

namespace relay {

/// What a waiting process does about one of its conveyors.
struct Stance {
  ConveyorId conveyor = 0;
  Epoch epochs_done = 0;
  bool is_containers = false;
  /// It has begun an epoch, and has not been told that it is done.
  bool is_unfinished = false;
  bool is_advanced = false;
  /// It advances it, and has closed it or can't push.
  bool is_awaited = false;
  bool is_closed = false;
  /// It does not advance it, but passes its items on and has room to set its own aside.
  bool is_tended = false;
  /// It would set more aside if it were given relief.
  bool is_at_allowance = false;
  /// So the others may hear that the epoch is done without its help.
  bool has_voted = false;
  std::uint64_t pushed = 0;
  std::uint64_t pulled = 0;
  /// See Transit. Nothing if it was not looked at, or if more may leave by itself.
  std::optional<std::uint64_t> network_balance;

  bool operator==(const Stance&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.conveyor, self.epochs_done, self.is_containers, self.is_unfinished,
                    self.is_advanced, self.is_awaited, self.is_closed, self.is_tended,
                    self.is_at_allowance, self.has_voted, self.pushed, self.pulled,
                    self.network_balance);
  }
};

struct Wait {
  /// With the one that it is making, if any.
  ConveyorId conveyors_made = 0;
  bool is_making = false;
  /// The neighbours that must make that one too before it can go on.
  std::vector<Rank> awaited_peers;
  /// It is inside a call that waits, and not in a loop of the program's own.
  bool is_blocked = false;
  /// That call returns once items have moved, even if no epoch ends.
  bool awaits_items = false;
  /// Of the conveyors that it has now, in the order made.
  std::vector<Stance> stances;

  /// It has closed or can't push, and is in a call that waits or may be holding updates up.
  bool is_held_up() const;

  bool operator==(const Wait&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.conveyors_made, self.is_making, self.awaited_peers, self.is_blocked,
                    self.awaits_items, self.stances);
  }
};

/// By how much a process should raise its allowance for updates that it sets aside.
enum class Relief : std::uint8_t { none, a_step, doubling };

/// Takes every rank's wait, and says so if it is certain that none can end: each is inside a call,
/// and needs another to do what that one is not doing. A loop of the program's own may end at any
/// time. With a network between them, counts must show that nothing on it could wake anybody.
std::optional<Cause> find_deadlock(std::span<const Wait> waits, bool has_network);
/// Says so if a process is in finish() inside an epoch of the program's, whose end another awaits.
/// That one may yet leave a loop of its own, but no right program comes to this.
std::optional<Cause> find_finish_in_an_epoch(std::span<const Wait> waits);
/// For the log, where that is not certain: who waits for whom, and in what. Nothing if nobody does.
std::optional<std::string> describe_waits(std::span<const Wait> waits);

}  // namespace relay
