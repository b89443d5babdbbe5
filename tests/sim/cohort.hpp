// One generation of the job as only the simulator sees it: all its processes at once, the links
// between them, and the record of what each was told.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "conveyor/plan.hpp"
#include "delivery_checker.hpp"
#include "fake_shared_link.hpp"
#include "fake_stream.hpp"
#include "membership/ledger.hpp"

namespace relay::sim {

struct EpochId {
  ConveyorId conveyor = 0;
  Epoch epoch = 0;

  auto operator<=>(const EpochId&) const = default;
};

struct Outcome {
  Status status = Status::working;
  Time begun_at;
  Time ended_at;
  /// When the application was last paused, until then.
  Time paused_until;
  /// If it failed.
  Verdict verdict;
};

struct MemberRecord {
  Body* body = nullptr;
  Time entered_at = never;
  Time alarmed_at = never;
  std::map<EpochId, Outcome> outcomes;
  /// Its connections were up before there was any trouble.
  bool was_connected = false;
  bool was_refused = false;
  /// As its view last stood.
  RankSet lost;
  /// Disputed refusers on which it had a watch of its own.
  RankSet disputed;
  /// When the last dispute that it knew of was taken back; `never` while one stands.
  Time doubted_until{};
  /// As its ledger stood when it halted.
  EpochByConveyor possible;
};

struct Cohort {
  Cohort(Roster members, int hops)
      : roster(std::move(members)),
        shape(roster.shape()),
        plan(shape, DeliveryChecker::max_item_bytes, {.memory_bytes = 1 << 30, .hops = hops}),
        records(roster.members.size()) {}

  Body& body_of(Rank rank) const { return *records[rank].body; }

  const Roster roster;
  const Shape shape;
  const Plan plan;
  /// By rank.
  std::vector<MemberRecord> records;
  /// By conveyor, hop, writer and reader.
  using Direction = std::tuple<ConveyorId, int, Rank, Rank>;
  std::map<Direction, Pipe> pipes;
  std::map<Direction, Wire> wires;
  std::map<EpochId, DeliveryChecker> deliveries;
};

/// Incarnations are process ids in disguise, since none may be zero.
inline std::uint64_t incarnation_of(int process) {
  return process + 1;
}

inline int process_of(const Member& member) {
  return static_cast<int>(member.incarnation) - 1;
}

}  // namespace relay::sim
