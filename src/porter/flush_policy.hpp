// Every rule for when items move on and when they wait for company. They all follow from one fact:
// how many processes share this one's core.
//
// With a core of its own a process is always awake, so items move in small steps, while they are
// still in the cache. On a shared core each turn costs a wake-up with cold caches, and that time is
// taken from the busy, so items pile up for a long one.
//
// The waits are the bound of P8. They apply only while more items are known to be coming. Once none
// are, a part-filled window leaves at once.
#pragma once

#include <algorithm>
#include <cstddef>

#include "os/clock.hpp"

namespace relay {

struct FlushPolicy {
  static FlushPolicy for_processes_per_core(int processes) {
    if (processes == 1) return {};
    const auto longest = std::clamp<Duration>(processes * 64ms, 100ms, 1s);
    return {.moves_in_batches = true,
            .wait_per_window = processes * 4ms,
            .longest_wait = longest,
            .batch_wait = 4 * longest,
            .lull_per_item = processes * 4ns,
            .most_empty_turns = 0};
  }

  /// How long a window may wait, if so many of its porter's are waiting. So early windows take a
  /// fixed share of the time, and one that waits alone is soon gone.
  /// The writers of a node take turns at its lanes, and a lane's block should last until the next.
  Duration wait_for_one_of(std::size_t windows, bool are_of_lanes = false) const {
    return std::min(wait_per_window * static_cast<Duration::rep>(windows),
                    are_of_lanes ? batch_wait : longest_wait);
  }

  /// A peer that has promised more may be paused, so that counts only for so long.
  Duration promise_lasts() const { return batch_wait + longest_wait; }

  /// Full blocks wait for others, a reader sleeps until it is pressed, a sender's turn lasts until
  /// it is refused, and bursts are as long as memory allows.
  bool moves_in_batches = false;
  Duration wait_per_window = 400us;
  /// Also how long a peer that does not move is waited for.
  Duration longest_wait = 100ms;
  /// How long a full block may wait for others to join it.
  Duration batch_wait = 100ms;
  /// The pause that a caller's stream outlasts, for each item that it has pushed. On a shared core
  /// it is about a tenth of the time that the items took.
  Duration lull_per_item = 1ns;
  /// The turns without a push that it outlasts. On a shared core one gives the core away.
  int most_empty_turns = 8;
};

}  // namespace relay
