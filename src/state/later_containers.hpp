// The containers that a program makes after its restore. In a commit they follow the receipts.
//
// A restore can't deal out one that has not been made yet. Its shards wait among the
// RestoredShards, and a commit meanwhile carries them along unread.
// See journal/2024-containers-of-later-stages.md.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "state/store.hpp"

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
  /// For a commit that keeps the start of its phase, or for another.
  std::vector<LaterContainer> records(bool keeps_start) const;
  void append_parts(std::vector<const detail::KeptPart*>& parts) const;

  /// For a restore.
  void take_up(const std::vector<LaterContainer>& saved);
  bool is_unmade(std::size_t container) const;
  /// Whether it has been made since the phase's start. It may be any container.
  bool is_new_in_phase(std::size_t container) const;

  /// Returns the parts that are not among these. Any of these that is missing has been destroyed.
  PartsByNumber find_others(PartsByNumber existing);
  /// Returns its place. Throws MisuseError if the commit has another there.
  std::size_t add(std::size_t number, const detail::KeptPart& part);
  /// By container: whether it has been added since the last call, and the commit has it.
  std::vector<bool> take_unfilled();

  void note_commit(bool keeps_start);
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
};

}  // namespace relay::state
