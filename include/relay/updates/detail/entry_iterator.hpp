// Iterators over the entries of a hash map's or a set's part.
#pragma once

#include <cstddef>
#include <iterator>
#include <type_traits>
#include <utility>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay {

/// Refers to an entry of a hash map: `for (const auto& [key, value] : map.local())`.
template <typename Key, typename Value>
struct MapEntry {
  const Key& key;
  Value& value;

  /// So that an iterator can return this for its own arrow.
  const MapEntry* operator->() const { return this; }
};

namespace detail {

/// `Value` is const for a const_iterator.
template <typename Key, typename Value, bool HasOnlyKeys = false>
class EntryIterator {
 public:
  using Table = HashTable<Key, std::remove_const_t<Value>>;
  using value_type = std::conditional_t<HasOnlyKeys, Key, MapEntry<Key, Value>>;
  using reference = std::conditional_t<HasOnlyKeys, const Key&, value_type>;
  using pointer = std::conditional_t<HasOnlyKeys, const Key*, value_type>;
  using difference_type = std::ptrdiff_t;
  using iterator_category = std::forward_iterator_tag;

  /// The end.
  EntryIterator() = default;
  EntryIterator(const Table& table, WalkGuard::Walk walk) : table_(&table), walk_(std::move(walk)) {
    move_to(table.first_entry());
  }

  reference operator*() const {
    if constexpr (HasOnlyKeys) {
      return *cursor_.key;
    } else {
      return {*cursor_.key, const_cast<Value&>(*cursor_.value)};
    }
  }
  pointer operator->() const {
    if constexpr (HasOnlyKeys) {
      return cursor_.key;
    } else {
      return **this;
    }
  }

  EntryIterator& operator++() {
    move_to(table_->entry_after(cursor_));
    return *this;
  }
  EntryIterator operator++(int) {  // NOLINT(cert-dcl21-cpp)
    EntryIterator before = *this;
    ++*this;
    return before;
  }

  bool operator==(const EntryIterator& other) const { return cursor_.key == other.cursor_.key; }

 private:
  void move_to(const typename Table::Cursor& cursor) {
    cursor_ = cursor;
    if (cursor.key == nullptr) walk_.reset();
  }

  const Table* table_ = nullptr;
  WalkGuard::Walk walk_;
  typename Table::Cursor cursor_;
};

}  // namespace detail
}  // namespace relay
