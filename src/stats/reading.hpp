// What one process says of itself when asked. Every count runs from the start of the process, so a
// rate is the difference between two readings.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "roster/ledger.hpp"
#include "stats/progress.hpp"

namespace relay::insight {

/// Since 1970 for a point in time. Hosts agree on those only as well as their clocks do.
using Microseconds = std::uint64_t;

constexpr double in_seconds(Microseconds time) {
  return static_cast<double>(time) / 1e6;
}

/// Over all of a process's conveyors.
struct Counts {
  std::uint64_t pushed = 0;
  std::uint64_t delivered = 0;
  std::uint64_t wire_bytes = 0;

  Counts& operator+=(const Counts& more) {
    pushed += more.pushed;
    delivered += more.delivered;
    wire_bytes += more.wire_bytes;
    return *this;
  }
  Counts operator-(const Counts& earlier) const {
    return {pushed - earlier.pushed, delivered - earlier.delivered,
            wire_bytes - earlier.wire_bytes};
  }
  static auto fields(auto& self) { return std::tie(self.pushed, self.delivered, self.wire_bytes); }
};

/// The sending side of one link.
struct Queue {
  int hop = 0;
  Rank peer = 0;
  /// For how long items have waited for room in it.
  Microseconds full = 0;

  static auto fields(auto& self) { return std::tie(self.hop, self.peer, self.full); }
};

enum class Phase : std::uint8_t { connecting, unused, open, closed, done, failed };

struct ConveyorReading {
  ConveyorId id = 0;
  Epoch epoch = 0;
  Phase phase = Phase::connecting;
  /// Only those that have ever been full.
  std::vector<Queue> queues;

  static auto fields(auto& self) { return std::tie(self.id, self.epoch, self.phase, self.queues); }
};

/// The failure of one generation.
struct Incident {
  int generation = 0;
  Microseconds noticed = 0;
  std::string message;
  /// Launch ranks.
  std::vector<Rank> lost;

  static auto fields(auto& self) {
    return std::tie(self.generation, self.noticed, self.message, self.lost);
  }
};

/// One connection with another node.
struct Transit {
  std::uint64_t connection = 0;
  Rank peer = 0;
  /// For how long it has had data on its way.
  Microseconds time = 0;
  /// That have arrived, in either direction.
  std::uint64_t bytes = 0;

  static auto fields(auto& self) {
    return std::tie(self.connection, self.peer, self.time, self.bytes);
  }
};

struct Reading {
  int generation = 0;
  /// Since the process joined.
  Microseconds age = 0;
  /// Since its application last called advance(), or waited in Relay.
  Microseconds away = 0;
  Counts counts;
  /// Those of this generation that exist now.
  std::vector<ConveyorReading> conveyors;
  std::optional<Incident> failure;
  /// What all its threads have had.
  Microseconds processor_time = 0;
  /// What its main thread has waited for a processor, has been stopped, or has lost to a
  /// hypervisor.
  Microseconds denied = 0;
  std::vector<Transit> transits;
  /// The peers that a link reaches through a third host.
  std::vector<Rank> detours{};
  /// These two are only in the answer to an enquiry.
  std::optional<ProgressReading> progress{};
  std::uint64_t resident_bytes = 0;

  static auto fields(auto& self) {
    return std::tie(self.generation, self.age, self.away, self.counts, self.conveyors, self.failure,
                    self.processor_time, self.denied, self.transits, self.detours, self.progress,
                    self.resident_bytes);
  }
};

}  // namespace relay::insight
