// A run: some keys' lists, packed into bytes that never change.
//
// A row is a key, a count of eight bytes, and that many elements. That is also how a commit stores
// a list, so the rows are a piece of a commit as they lie. A hash index of the rows follows them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/shared_bytes.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

template <KeyType Key, typename Element>
class RunBuilder;

template <KeyType Key, typename Element>
class ListRun {
 public:
  static constexpr std::size_t header_bytes = sizeof(Key) + sizeof(std::uint64_t);
  /// Otherwise elements must be copied to be read.
  static constexpr bool is_aligned =
      header_bytes % alignof(Element) == 0 && alignof(Element) <= alignof(std::max_align_t);

  struct Row {
    Key key;
    /// The bytes of its elements.
    std::span<const std::byte> elements;
  };

  /// Of a row, only if is_aligned.
  static std::span<const Element> elements_in(std::span<const std::byte> bytes) {
    return {reinterpret_cast<const Element*>(bytes.data()), bytes.size() / sizeof(Element)};
  }
  /// Copies a row's elements to that place in a list.
  static void insert(std::vector<Element>& list, std::size_t place,
                     std::span<const std::byte> bytes) {
    if constexpr (is_aligned) {
      const std::span<const Element> elements = elements_in(bytes);
      list.insert(list.begin() + place, elements.begin(), elements.end());
    } else if (!bytes.empty()) {
      list.insert(list.begin() + place, bytes.size() / sizeof(Element), Element{});
      std::memcpy(&list[place], bytes.data(), bytes.size());
    }
  }

  std::size_t keys() const { return keys_; }
  std::size_t row_bytes() const { return rows_.size(); }
  std::size_t memory_bytes() const { return rows_.size() + index_.size_bytes(); }
  const std::shared_ptr<std::byte>& memory() const { return memory_; }
  SharedBytes bytes() const {
    return {memory_, {reinterpret_cast<const char*>(rows_.data()), rows_.size()}};
  }

  [[gnu::always_inline]] void for_each_row(auto&& visit) const {
    // Each row says where the next is, so the processor does not see far ahead by itself.
    constexpr std::size_t lead_bytes = 4096;
    constexpr std::size_t line_bytes = 64;
    const std::span<const std::byte> rows = rows_;
    for (std::size_t offset = 0, fetched = 0; offset < rows.size();) {
      const Row row = row_at(&rows[offset]);
      fetched = std::max(fetched, offset);
      for (; fetched < std::min(offset + lead_bytes, rows.size()); fetched += line_bytes) {
        __builtin_prefetch(&rows[fetched], /*for writing*/ 0, 2);
      }
      offset += header_bytes + row.elements.size();
      visit(row);
    }
  }

  /// `hash` is the key's, with the multiplier that the run was built with.
  std::optional<Row> find(const Key& key, std::uint64_t hash) const {
    for (std::size_t place = candidate(hash, home_of(hash)); index_[place] != 0;
         place = candidate(hash, place_after(place))) {
      const Row row = row_at(start_of(index_[place]));
      if (is_same_key(row.key, key)) return row;
    }
    return std::nullopt;
  }

  // The two steps by which what find() needs is fetched, with some time after each.
  [[gnu::always_inline]] void prefetch_index(std::uint64_t hash) const {
    __builtin_prefetch(&index_[home_of(hash)], /*for writing*/ 0, 2);
  }
  [[gnu::always_inline]] void prefetch_row(std::uint64_t hash) const {
    const std::uint64_t entry = index_[candidate(hash, home_of(hash))];
    if (entry == 0) return;
    __builtin_prefetch(start_of(entry), /*for writing*/ 0, 2);
    __builtin_prefetch(start_of(entry) + 63, /*for writing*/ 0, 2);
  }

 private:
  friend class RunBuilder<Key, Element>;

  /// An entry of the index is 0, or the top of a hash and below it where that row's header ends.
  static constexpr std::uint64_t offset_mask = (std::uint64_t{1} << 48) - 1;

  [[gnu::always_inline]] static Row row_at(const std::byte* start) {
    const auto count = read_unaligned<std::uint64_t>(start + sizeof(Key));
    return {read_unaligned<Key>(start), {start + header_bytes, count * sizeof(Element)}};
  }
  const std::byte* start_of(std::uint64_t entry) const {
    return rows_.data() + (entry & offset_mask) - header_bytes;
  }

  std::size_t home_of(std::uint64_t hash) const {
    return (hash & 0xffffffff) * index_.size() >> 32;
  }
  std::size_t place_after(std::size_t place) const {
    return place + 1 == index_.size() ? 0 : place + 1;
  }
  /// The first place from there on that is free, or may be that of the hash.
  std::size_t candidate(std::uint64_t hash, std::size_t place) const {
    while (index_[place] != 0 && (index_[place] ^ hash) > offset_mask) place = place_after(place);
    return place;
  }

  std::shared_ptr<std::byte> memory_;
  std::span<const std::byte> rows_;
  std::span<const std::uint64_t> index_;
  std::size_t keys_ = 0;
};

}  // namespace relay::detail
