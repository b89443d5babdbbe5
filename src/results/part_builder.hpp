// Puts one part of a container together from the sections of its chain, as a restore would.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "results/records.hpp"

namespace relay::results {

/// Only the changes are indexed, so a part without any is just copied. They are merged in whenever
/// they take a share of the part's memory, and the old entries are freed as that goes along.
class PartBuilder {
 public:
  /// It makes room for a part of about that many plain bytes.
  PartBuilder(const RecordLayout& layout, std::size_t plain_bytes);

  /// In the order of the chain. Throws Error if the bytes are not whole records.
  void add(bool is_of_first_piece, Section kind, std::string_view plain);
  detail::Columns finish() &&;

 private:
  static constexpr std::size_t none = ~std::size_t{0};

  struct Change {
    /// Where its key and value are in `changed_bytes_`.
    std::size_t offset = 0;
    std::size_t value_bytes = 0;
    /// The next change of the same key.
    std::size_t next = none;
    Section kind = Section::changed;
    /// It is its key's first, and has not been applied.
    bool is_due = false;
  };

  /// With a part of its key's hash, so that few searches look at a change in vain.
  struct Slot {
    std::uint64_t tag : 16 = 0;
    std::uint64_t is_used : 1 = 0;
    std::uint64_t first_change : 47 = 0;
  };

  template <typename T>
  using LargeVector = std::vector<T, detail::HugePageAllocator<T>>;

  std::string_view key_of(const Change& change) const;
  /// The slot that has the key's first change, or the free one for it.
  Slot& slot_of(std::string_view key, std::uint64_t hash);
  /// Calls visit(place, slot) for the places below `count`, each with the slot of key_at(place).
  void for_each_slot(std::size_t count, auto key_at, auto visit);
  void index_changes();
  void merge_changes();
  /// The key's value so far lies in `columns`, from `start` to the end. It may be empty.
  void apply_changes(std::size_t first, std::size_t start, detail::Columns& columns);

  RecordLayout layout_;
  detail::Columns entries_;
  detail::Bytes changed_bytes_;
  LargeVector<Change> changes_;
  /// A hash table of places in `changes_`.
  LargeVector<Slot> slots_;
};

}  // namespace relay::results
