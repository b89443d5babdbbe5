#include "job/wait.hpp"

#include <algorithm>
#include <map>
#include <string>

#include "os/text.hpp"

namespace relay {
namespace {

struct Need {
  Rank rank = 0;
  /// Nothing if it is the conveyor that is being made.
  std::optional<Stance> stance;
};

bool holds_up(const Wait& other, const Stance& awaited) {
  if (awaited.conveyor >= other.conveyors_made - (other.is_making ? 1 : 0)) return true;
  const auto theirs = std::ranges::find(other.stances, awaited.conveyor, &Stance::conveyor);
  // One that was destroyed too early shows as a broken link.
  if (theirs == other.stances.end() || theirs->epochs_done > awaited.epochs_done) return false;
  if (theirs->has_voted && theirs->epochs_done == awaited.epochs_done) return false;
  return !theirs->is_advanced && (awaited.is_closed || !theirs->is_tended);
}

std::optional<Need> need_of(const Wait& wait, std::span<const Wait> waits) {
  for (const Rank peer : wait.awaited_peers) {
    if (peer >= 0 && peer < std::ssize(waits) && waits[peer].conveyors_made < wait.conveyors_made)
      return Need{peer, std::nullopt};
  }
  // One container is enough to hold up a phase, but a loop may go on when any of its epochs does.
  std::optional<Need> of_phase;
  std::optional<Need> of_epoch;
  bool awaits_phase = false;
  for (const Stance& stance : wait.stances) {
    if (!stance.is_awaited) continue;
    awaits_phase = awaits_phase || stance.is_containers;
    const auto other =
        std::ranges::find_if(waits, [&](const Wait& any) { return holds_up(any, stance); });
    if (other != waits.end()) {
      (stance.is_containers ? of_phase : of_epoch) =
          Need{static_cast<Rank>(other - waits.begin()), stance};
    } else if (!stance.is_containers) {
      return std::nullopt;
    }
  }
  return awaits_phase ? of_phase : of_epoch;
}

/// Every byte that was sent has reached its host, and no link will send more by itself.
bool is_network_empty(std::span<const Wait> waits) {
  std::map<ConveyorId, std::uint64_t> balances;
  for (const Wait& wait : waits) {
    for (const Stance& stance : wait.stances) {
      if (!stance.network_balance) return false;
      balances[stance.conveyor] += *stance.network_balance;
    }
  }
  return std::ranges::all_of(balances, [](const auto& entry) { return entry.second == 0; });
}

bool may_network_wake_any(std::span<const Wait> waits) {
  if (is_network_empty(waits)) return false;
  std::map<ConveyorId, std::uint64_t> on_their_way;
  for (const Wait& wait : waits) {
    for (const Stance& stance : wait.stances)
      on_their_way[stance.conveyor] += stance.pushed - stance.pulled;
  }
  for (const Wait& wait : waits) {
    for (const Stance& stance : wait.stances) {
      if (!stance.is_awaited) continue;
      // Word of more room may be on its way.
      if (wait.awaits_items && !stance.is_closed) return true;
      // A container's handler may do anything.
      const bool heeds_items = wait.awaits_items || stance.is_containers;
      if (heeds_items && on_their_way[stance.conveyor] != 0) return true;
    }
  }
  return false;
}

std::string describe(Rank rank, const Wait& wait, const Need& need) {
  const std::string what =
      !need.stance                  ? concat("to make conveyor ", wait.conveyors_made - 1)
      : !need.stance->is_containers ? concat("in an epoch of conveyor ", need.stance->conveyor)
      : need.stance->is_closed      ? "to finish a phase"
                                    : "to take its updates, which overflow_bytes may limit";
  return concat("rank ", rank, " waits for rank ", need.rank, ' ', what);
}

}  // namespace

bool Wait::is_held_up() const {
  return (is_making || std::ranges::any_of(stances, &Stance::is_awaited)) &&
         (is_blocked || std::ranges::any_of(stances, &Stance::is_containers));
}

std::optional<std::string> describe_waits(std::span<const Wait> waits) {
  for (Rank first = 0; first < std::ssize(waits); ++first) {
    const std::optional<Need> need = need_of(waits[first], waits);
    if (!need) continue;
    const Rank second = need->rank;
    const std::optional<Need> next = need_of(waits[second], waits);
    return concat(describe(first, waits[first], *need), ", and ",
                  next ? describe(second, waits[second], *next)
                       : concat("rank ", second, " only advances other conveyors"));
  }
  return std::nullopt;
}

std::optional<Cause> find_finish_in_an_epoch(std::span<const Wait> waits) {
  for (Rank rank = 0; rank < std::ssize(waits); ++rank) {
    const std::optional<Need> need = need_of(waits[rank], waits);
    if (!need || !need->stance || need->stance->is_containers || !need->stance->is_closed) continue;
    // Another thread of a script may be about to end that epoch.
    if (!waits[need->rank].is_blocked) continue;
    const std::vector<Stance>& theirs = waits[need->rank].stances;
    const auto is_that_epoch = [&](const Stance& stance) {
      return stance.conveyor == need->stance->conveyor && stance.is_unfinished;
    };
    const auto is_finishing = [](const Stance& stance) {
      return stance.is_containers && stance.is_awaited && stance.is_closed;
    };
    if (std::ranges::none_of(theirs, is_that_epoch) || std::ranges::none_of(theirs, is_finishing))
      continue;
    return Cause{Reason::misuse, concat("the processes wait for each other: ",
                                        describe(rank, waits[rank], *need), ", inside which rank ",
                                        need->rank, " has called finish(). End the epoch first")};
  }
  return std::nullopt;
}

std::optional<Cause> find_deadlock(std::span<const Wait> waits, bool has_network) {
  if (!std::ranges::all_of(waits, &Wait::is_blocked)) return std::nullopt;
  if (has_network && may_network_wake_any(waits)) return std::nullopt;
  std::vector<Need> needs;
  for (const Wait& wait : waits) {
    const std::optional<Need> need = need_of(wait, waits);
    if (!need) return std::nullopt;
    needs.push_back(*need);
  }
  // So many steps lead into a circle.
  Rank first = 0;
  for (std::size_t step = 0; step < needs.size(); ++step) first = needs[first].rank;
  const Rank second = needs[first].rank;
  return Cause{
      Reason::misuse,
      concat("the processes wait for each other: ", describe(first, waits[first], needs[first]),
             ", and ", describe(second, waits[second], needs[second]),
             ". Make the same conveyors and containers, and end their epochs and phases, "
             "in the same order in every process")};
}

}  // namespace relay
