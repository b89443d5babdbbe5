// A set of keys that is spread over the job: a hash map without values.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>

#include "relay/updates/fields.hpp"
#include "relay/updates/hash_map.hpp"

namespace relay {
namespace detail {

/// The value of a set's key. Commits record its name and version.
struct Present {};

}  // namespace detail

template <>
inline constexpr int layout_version<detail::Present> = 1;

/// One process's keys. It has the calls of a HashMapPart, and these leave out the value.
template <KeyType Key>
class HashSetPart : public HashMapPart<Key, detail::Present> {
  using Map = HashMapPart<Key, detail::Present>;

 public:
  using const_iterator = detail::EntryIterator<Key, const detail::Present, /*HasOnlyKeys=*/true>;
  using iterator = const_iterator;

  using Map::Map;

  void for_each(std::invocable<const Key&> auto visit) const {
    Map::for_each([&](const Key& key, detail::Present /*value*/) { visit(key); });
  }
  std::size_t erase_if(std::predicate<const Key&> auto is_doomed) {
    return Map::erase_if([&](const Key& key, detail::Present /*value*/) { return is_doomed(key); });
  }

  iterator begin() const { return this->template first_entry<iterator>(); }
  iterator end() const { return {}; }
};

/// insert(key) and erase(key) are applied in the order in which one process made them.
template <KeyType Key>
class HashSet : public Container<HashSetPart<Key>, Erasable<Assign>, detail::Present> {
 public:
  explicit HashSet(Updates& updates, const UpdateOptions& options = {})
      : HashSet::Container(updates, {}, options, {}) {}

  [[gnu::always_inline]] void insert(const Key& key) { this->update(key, {}); }

  /// As that of a HashMap.
  void reserve(std::uint64_t keys) { this->reserve_share_of(keys); }
};

}  // namespace relay
