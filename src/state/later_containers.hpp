// The containers that a program makes after its restore. In a commit they follow the receipts.
//
// A restore can't deal out one that has not been made yet. Its shards wait in the processes that
// would have dealt them, and a commit meanwhile carries them along unread.
// See journal/2024-containers-of-later-stages.md.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <vector>

#include "state/dealer.hpp"
#include "state/piece_maker.hpp"

namespace relay::state {

/// Containers are known by their places in a commit.
class LaterContainers {
 public:
  using PartsByNumber = std::map<std::size_t, const detail::KeptPart*>;

  /// Stands for one that the program has not made yet, or has destroyed.
  static const detail::KeptPart& stand_in();

  /// Of the first.
  void set_place(std::size_t place) { first_place_ = place; }
  std::size_t size() const { return slots_.size(); }
  std::vector<LaterContainer> records() const;
  void append_parts(std::vector<const detail::KeptPart*>& parts) const;

  /// For a restore. Those that have not been made must then be given their shards.
  void take_up(const RestorePlan::Choice& choice);
  bool is_unmade(std::size_t container) const;
  void set_aside(Dealer::Task task) { waiting_.push_back(std::move(task)); }

  /// Returns the parts that are not among these. Any of these that is missing has been destroyed.
  PartsByNumber find_others(PartsByNumber existing);
  /// Returns its place. Throws MisuseError if the commit has another there.
  std::size_t add(std::size_t number, const detail::KeptPart& part);
  /// Some epochs, if the commit has any of those that have been added since the last call.
  void fill(Exchange& exchange, Store& store, Parts parts, const detail::PartitionMap& owners);

  /// An epoch, if any is waiting. By container: the pieces that the next commit must have for it.
  std::map<std::size_t, std::vector<CarriedPiece>> carry(Exchange& exchange) const;
  void note_commit();
  /// Whether a restore could bring all back to what they held when they were added or committed.
  bool can_be_restored() const;

 private:
  struct Slot {
    LaterContainer record;
    /// Null unless it exists.
    const detail::KeptPart* part = nullptr;
    /// Of its chute.
    std::size_t number = 0;
    /// The commit has it, and it has not been filled from that.
    bool awaits_filling = false;
    /// It was added with entries that no commit has.
    bool has_uncommitted_start = false;
  };

  std::size_t first_place_ = 0;
  std::vector<Slot> slots_;
  /// How many of them the program has made.
  std::size_t made_ = 0;
  /// Of the restore, and its tasks for those that await filling.
  RestorePlan::Choice choice_;
  std::vector<Dealer::Task> waiting_;
};

}  // namespace relay::state
