// Which of the job's Stores a restore is of. A process that has restored that Checkpoints before
// knows. A newcomer goes by the order in which the program makes them.
// See journal/800-which-store-is-it.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "job/custody.hpp"
#include "state/store.hpp"

namespace relay::state {

/// What one process knows of the job's Stores.
struct StoreReport {
  int first_generation = 0;
  bool is_new = false;
  bool is_leaving = false;
  UsedNumbers used = {};
  /// Lineages of the Checkpoints that its program still has, and of those that it has destroyed.
  std::vector<std::uint64_t> kept = {};
  std::vector<std::uint64_t> destroyed = {};

  static auto fields(auto& self) {
    return std::tie(self.first_generation, self.is_new, self.is_leaving, self.used, self.kept,
                    self.destroyed);
  }
};

/// What all know after a restore or a hand-over.
struct StoreNews {
  UsedNumbers used = {};
  /// Lineages that the job will not restore again.
  std::vector<std::uint64_t> retired = {};

  static auto fields(auto& self) { return std::tie(self.used, self.retired); }
};

/// `made` counts this process's Checkpoints.
StoreReport report_stores(const Custody& custody, int first_generation, std::int64_t made);
StoreNews merge_reports(std::span<const StoreReport> by_rank);
void take_news(Custody& custody, const StoreNews& news);

struct Identity {
  /// The surest comes last.
  enum class Kind : std::uint64_t { unknown, inherited, unused, restored };

  Kind kind = Kind::unknown;
  /// Of the unknown and the unused, it is 0 until rank 0 has drawn one.
  std::uint64_t lineage = 0;
  std::int64_t number = 0;
};

/// What this process alone can tell.
Identity identify(const Custody& custody, const Store& store, int first_generation,
                  std::int64_t made);

/// Returns the rank that knows best. Throws MisuseError if two are sure of different Stores.
Rank choose_witness(std::span<const Identity> by_rank, std::span<const StoreReport> reports);

/// For a newcomer, whose program may be at another stage than the job. Throws MisuseError if so.
void require_same_number(const Store& store, const Identity& agreed);

/// Makes the Store the one that all have agreed on, with what this process has inherited of it.
/// Throws MisuseError if that is another of its Checkpoints.
void match(Custody& custody, const std::shared_ptr<Store>& store, const Identity& agreed);

}  // namespace relay::state
