// Who gives which shards to whom before some processes leave. The commit that a restore would
// choose gets all its copies among those that stay, so a loss that follows costs no more than ever.
// Rank 0 decides, from what every process says that it holds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/repair_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

struct Holdings {
  bool is_leaving = false;
  /// It has been in no restore.
  bool is_new = false;
  /// One for each of its Stores.
  std::vector<Inventory> inventories = {};

  static auto fields(auto& self) {
    return std::tie(self.is_leaving, self.is_new, self.inventories);
  }
};

/// What all are told about one Store.
struct Estate {
  std::uint64_t lineage = 0;
  bool has_heirs = false;
  /// Nobody stays that has the Store, so the new processes keep it for their first restore.
  bool goes_to_newcomers = false;
  /// For those.
  Setup setup = {};
  std::vector<Claim> claims = {};
  /// The most that anyone knows, since the leavers may be the only ones.
  std::optional<std::uint64_t> confirmed_phases = {};
  Manifest first_state = {};
  /// Of the commit that is handed over, if any is whole.
  Manifest manifest = {};
  bool is_confirmed = false;
  /// Its serial is 0 unless a sequel is handed over too. That one then has the salvaged parts.
  Manifest sequel = {};

  static auto fields(auto& self) {
    return std::tie(self.lineage, self.has_heirs, self.goes_to_newcomers, self.setup, self.claims,
                    self.confirmed_phases, self.first_state, self.manifest, self.is_confirmed,
                    self.sequel);
  }
};

/// What one process is told about one Store.
struct Bequest {
  struct Transfer {
    ShardId shard = 0;
    std::int64_t heir = 0;
  };

  RepairOrders repair = {};
  RepairOrders repair_of_sequel = {};
  /// The shards of salvaged parts.
  std::vector<Transfer> to_send = {};
  /// The salvaged parts that this process will get.
  std::vector<Salvage> salvaged = {};

  static auto fields(auto& self) {
    return std::tie(self.repair, self.repair_of_sequel, self.to_send, self.salvaged);
  }
};

struct HandOverPlan {
  /// One for each Store that a leaver has.
  std::vector<Estate> estates;
  /// Each has one for each estate.
  std::vector<std::vector<Bequest>> by_rank;
};

HandOverPlan plan_hand_over(std::span<const Holdings> by_rank, std::span<const int> node_of_rank);

}  // namespace relay::state
