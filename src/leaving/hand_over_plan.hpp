// Who gives which shards to whom before some processes leave, or after some have come. The commit
// that a restore would choose gets all its copies among those that stay, so a loss that follows
// costs no more than ever. Rank 0 decides, from what every process says that it holds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "leaving/hand_over.hpp"
#include "state/identity.hpp"
#include "state/inventory.hpp"
#include "state/placement.hpp"
#include "state/repair_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// What an heir must know of a Store that its program has yet to restore.
struct StoreTerms {
  std::int64_t number = 0;
  int copies = 0;
  bool may_start_afresh = false;
  bool is_finished = false;
  std::string directory = {};
  std::string name = {};

  static auto fields(auto& self) {
    return std::tie(self.number, self.copies, self.may_start_afresh, self.is_finished,
                    self.directory, self.name);
  }
};

struct Holdings {
  struct Standing {
    StoreTerms terms;
    /// It would be an error to lose the Store.
    bool is_needed = false;
    DirectoryProof proof = DirectoryProof::none;

    static auto fields(auto& self) { return std::tie(self.terms, self.is_needed, self.proof); }
  };

  StoreReport report;
  bool has_no_room = false;
  bool may_stay = false;
  /// Newcomers alone would not restore: the job lacks a quorum, or the program has made a
  /// Checkpoints since its first restore.
  bool needs_a_veteran = false;
  /// The lineage of Custody::furthest, or 0.
  std::uint64_t furthest = 0;
  /// Both have one for each of its Stores.
  std::vector<Inventory> inventories = {};
  std::vector<Standing> standings = {};
  /// As in Custody.
  std::vector<std::uint64_t> labels = {};
  bool is_slow = false;
  /// See ProgramPlace::demand().
  std::uint64_t place = 0;

  static auto fields(auto& self) {
    return std::tie(self.is_slow, self.report, self.has_no_room, self.may_stay,
                    self.needs_a_veteran, self.furthest, self.inventories, self.standings,
                    self.labels, self.place);
  }
};

/// What all are told about one Store.
struct Estate {
  std::uint64_t lineage = 0;
  StoreTerms terms = {};
  /// Unless it is nobody, it renames the directory's claim, by which newcomers prove theirs.
  Rank claimer = nobody;
  Claim fresh_claim = no_claim;
  std::vector<Claim> claims = {};
  /// The most that anyone knows, since the leavers may be the only ones.
  std::optional<std::uint64_t> confirmed_phases = {};
  Manifest first_state = {};
  /// Of the commit that is handed over, if any is whole.
  Manifest manifest = {};
  bool is_confirmed = false;
  RepairTerms repair = {};

  static auto fields(auto& self) {
    return std::tie(self.lineage, self.terms, self.claimer, self.fresh_claim, self.claims,
                    self.confirmed_phases, self.first_state, self.manifest, self.is_confirmed,
                    self.repair);
  }
};

struct HandOverPlan {
  /// What all are told.
  struct Will {
    HandOver::Outcome outcome = HandOver::Outcome::done;
    StoreNews news = {};
    /// One for each Store that the job may restore again.
    std::vector<Estate> estates = {};
    std::vector<Rank> leavers = {};
    bool has_any_declined = false;
    /// The most that any has in its Custody.
    std::vector<std::uint64_t> labels = {};
    /// A newcomer must be in one of these, if there are any.
    std::vector<std::uint64_t> places = {};
    bool may_leavers_stay = false;

    static auto fields(auto& self) {
      return std::tie(self.outcome, self.news, self.estates, self.leavers, self.has_any_declined,
                      self.labels, self.places, self.may_leavers_stay);
    }
  };

  Will will;
};

/// The caller draws the fresh claims.
HandOverPlan plan_hand_over(std::span<const Holdings> by_rank, const MergedReports& merged,
                            const Sites& sites);

}  // namespace relay::state
