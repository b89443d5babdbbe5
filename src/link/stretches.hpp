// A block whose records come in long stretches of one tag, without its tags:
//
//   how many stretches   2 bytes, little-endian, with the top bit set
//   for each stretch     its records in 2 bytes, and its tag
//   the items            in their order, as they are or in the form of packing.hpp
//
// That takes no sort, so unlike the form of runs.hpp it pays on any network.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "link/link.hpp"

namespace relay {

class Stretches {
 public:
  /// Nothing if they are too short, which a few records show, or if they would save too little.
  static std::optional<Stretches> find(std::span<const std::byte> records, const Cargo& sizes);
  /// Leaves the items at the back of those records, with room for the table before them.
  std::span<std::byte> strip_tags(std::span<std::byte> records) const;
  /// Writes the table just before the items, which may have been packed since. Returns both.
  std::span<std::byte> put_table_before(std::span<std::byte> items) const;

  /// Whether a payload without tags is in this form, and not in that of runs.hpp.
  static bool is_form_of(std::span<const std::byte> payload);
  /// Nothing unless the payload begins with a table of 1 to `max_records` items.
  static std::optional<Stretches> read(std::span<const std::byte> payload, const Cargo& sizes,
                                       std::size_t max_records);
  std::size_t table_bytes() const;
  std::size_t count() const { return count_; }
  /// Writes records from `front` on. If `items` is in the same buffer, it must be further on by at
  /// least the size of all tags.
  std::span<const std::byte> restore(const std::byte* items, std::byte* front) const;

 private:
  struct Stretch {
    std::uint16_t records;
    detail::Tag tag;
  };

  explicit Stretches(const Cargo& sizes)
      : item_bytes_(sizes.item_bytes), tag_bytes_(sizes.record_bytes - sizes.item_bytes) {}

  std::size_t entry_bytes() const { return sizeof(Stretch::records) + tag_bytes_; }

  std::size_t item_bytes_;
  std::size_t tag_bytes_;
  std::size_t count_ = 0;
  std::size_t size_ = 0;
  std::array<Stretch, 128> stretches_;
};

}  // namespace relay
