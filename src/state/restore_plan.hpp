// Which commit a restore brings back, and who deals out each of its shards. Rank 0 decides, from
// what every process says that it holds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "state/directory.hpp"
#include "state/store.hpp"

namespace relay::state {

/// A Store without the bytes.
struct Inventory {
  struct Commit {
    Manifest manifest;
    Rank origin = 0;
    std::vector<ShardId> shards;
    std::optional<Progress> salvaged;

    static auto fields(auto& self) {
      return std::tie(self.manifest, self.origin, self.shards, self.salvaged);
    }
  };

  std::vector<Commit> commits;
  std::optional<std::uint64_t> confirmed_phases;

  static auto fields(auto& self) { return std::tie(self.commits, self.confirmed_phases); }
};

Inventory take_inventory(const Store& store);

enum class Source : std::uint8_t { nothing, memory, disk };

struct RestorePlan {
  struct Task {
    ShardId shard = 0;
    Extent extent;  ///< If it is on disk.
  };

  /// What all are told.
  struct Choice {
    Source source = Source::nothing;
    Manifest manifest;
    std::uint64_t writer = 0;  ///< If it is on disk.
    /// For the commits of this job.
    std::uint64_t next_serial = 0;
    std::uint64_t next_writer = 0;

    static auto fields(auto& self) {
      return std::tie(self.source, self.manifest, self.writer, self.next_serial, self.next_writer);
    }
  };

  Choice choice;
  std::vector<std::vector<Task>> tasks_by_rank;
};

/// Takes the newest commit that is whole in memory, or else the directory's. Throws Error if that
/// would undo a phase that has been confirmed, unless the program may start afresh.
RestorePlan plan_restore(std::span<const Inventory> by_rank,
                         const std::optional<Directory>& directory, bool may_start_afresh);

}  // namespace relay::state
