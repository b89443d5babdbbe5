// What the items in each of a process's queues wait for. See wait_tracer.hpp.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>

#include "relay/base/rank.hpp"
#include "roster/ledger.hpp"

namespace relay {

/// The arrivals on one link, or a container's overflow memory.
struct QueueId {
  static constexpr int overflow_memory = -1;
  /// For a wait that only the handler can end, whichever link it reads.
  static constexpr int handler = -2;

  Rank rank = 0;
  ConveyorId conveyor = 0;
  int hop = overflow_memory;
  /// The peer, or on a hop with lanes the exit.
  int inlet = 0;

  auto operator<=>(const QueueId&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.rank, self.conveyor, self.hop, self.inlet);
  }
};

/// With neither, the queue needs only time or the network.
struct QueueWait {
  /// The queue in which its first item needs room.
  std::optional<QueueId> next;
  /// Set if it waits for the process's program: how many items that has taken on this hop.
  std::optional<std::uint64_t> items_taken;
  /// A hall may be changing hands, or the answer for which a walk polls may be on its way.
  bool may_end_soon = false;
  /// Its handler waits for `next` only in case it should send there. It can be let through.
  bool is_precaution = false;

  static auto fields(auto& self) {
    return std::tie(self.next, self.items_taken, self.may_end_soon, self.is_precaution);
  }
};

using QueueSurvey = std::map<QueueId, QueueWait>;

}  // namespace relay
