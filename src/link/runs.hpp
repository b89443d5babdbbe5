// A block of records without its tags. The items are sorted by tag, and a table says how long each
// tag's run is:
//
//   the size of the table   2 bytes, little-endian
//   the table               lowest bit first: a 1 for each item, and a 0 to go on to the next tag
//   the items               as they are, or in the form of packing.hpp
//
// So a tag costs a bit an item and at most 34 bytes a block, however short the runs are. The sort
// is stable, and a tag names one sender and one target, so the items of each pair stay in order.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace relay {

/// Larger blocks keep their tags, since the sort works from a copy on the stack.
inline constexpr std::size_t max_sorted_bytes = 16 << 10;

/// Takes the tags out of records that each end in a tag of one byte.
class RunWriter {
 public:
  /// Leaves the sorted items at the back of `records`, with room for the table before them. If that
  /// would save too little, it changes nothing and returns nothing.
  static std::optional<RunWriter> sort(std::span<std::byte> records, std::size_t item_bytes);

  std::span<std::byte> items() const { return items_; }
  /// Writes the table just before the items, which may have been packed since. Returns both.
  std::span<std::byte> put_table_before(std::span<std::byte> items) const;

 private:
  RunWriter() = default;

  /// By tag: how many items have that tag or a lower one.
  std::array<std::uint16_t, 256> ends_{};
  std::size_t last_tag_ = 0;
  std::size_t table_bytes_ = 0;
  std::span<std::byte> items_;
};

/// Puts the tags back.
class RunReader {
 public:
  /// Returns false unless the payload begins with a table of 1 to `max_records` items.
  bool open(std::span<const std::byte> payload, std::size_t max_records);

  std::size_t count() const { return count_; }
  /// What follows the table. The table itself may be overwritten.
  std::span<const std::byte> items() const { return items_; }
  /// Writes records from `front` on. If `items` is in the same buffer, it must be at least count()
  /// bytes further on.
  std::span<const std::byte> restore(const std::byte* items, std::size_t item_bytes,
                                     std::byte* front) const;

 private:
  /// Left uninitialised, since most blocks need little of it.
  std::array<std::byte, max_sorted_bytes / 2> tags_;
  std::size_t count_ = 0;
  std::span<const std::byte> items_;
};

}  // namespace relay
