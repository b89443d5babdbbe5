// A hash map that is spread over the job. An update of a key that is not yet there inserts it.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/counting_table.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_owners.hpp"
#include "relay/updates/detail/walk_guard.hpp"
#include "relay/updates/key.hpp"

namespace relay {

/// One process's entries. A key's owner is that of its home: see partition_map.hpp. Its slot
/// follows from a hash that is the table's own.
template <KeyType K, typename T>
class HashMapPart {
 public:
  using Key = K;
  using Value = T;

  explicit HashMapPart(const Job& job)
      : walk_guard_(job.size()), owners_(detail::fresh_map(job.size())) {}

  std::size_t size() const { return table_.settled().size(); }

  /// Of the table, without its buffer and what the values themselves allocate.
  std::size_t memory_bytes() const { return table_.settled().memory_bytes(); }

  /// The most that counts have taken so far while they waited: see UpdateOptions::buffer_bytes.
  std::size_t peak_buffer_bytes() const { return table_.peak_log_bytes(); }

  /// Makes room for this many entries in this process, so that the table need not grow meanwhile.
  /// It moves the entries, as an update may.
  void reserve(std::size_t entries) {
    walk_guard_.reject_reserve_if_in_use();
    table_.settled().reserve(entries);
  }

  /// Null unless this process owns the key and it has been updated. Valid until the next update.
  const Value* find(const Key& key) const { return table_.settled().find(key); }

  /// Calls visit(key, value) for each entry, in no particular order. Updates move the entries, so
  /// this map must get none meanwhile: one from `visit` throws MisuseError, and one that arrives
  /// while `visit` updates another container fails the phase.
  void for_each(std::invocable<const Key&, const Value&> auto visit) const {
    const detail::WalkGuard::Walk walk{walk_guard_};
    table_.settled().for_each(visit);
  }

  // For Container and Gather.
  detail::WalkGuard& walk_guard() { return walk_guard_; }
  auto& counting_table() requires detail::is_countable<Key, Value> { return table_; }

  [[gnu::always_inline]] detail::Place<Key> place_of(const Key& key) const {
    return {owners_.owner_of(key), key};
  }

  bool is_large() const { return table_.unsettled().is_large(); }
  [[gnu::always_inline]] detail::Whereabouts whereabouts_of(const Key& key) const {
    return table_.unsettled().whereabouts_of(key);
  }
  [[gnu::always_inline]] static void prefetch(const void* address) {
    detail::HashTable<Key, Value>::prefetch(address);
  }
  [[gnu::always_inline]] static void narrow_down(const Key& key, detail::Whereabouts& whereabouts) {
    detail::HashTable<Key, Value>::narrow_down(key, whereabouts);
  }

  [[gnu::always_inline]] Value& value_at(const Key& key) {
    return table_.unsettled().find_or_insert(key);
  }
  [[gnu::always_inline]] Value& value_at(const Key& key, const detail::Whereabouts& whereabouts) {
    return table_.unsettled().find_or_insert(key, whereabouts);
  }

  Value answer_at(const Key& key) const {
    const Value* const value = find(key);
    return value == nullptr ? Value{} : *value;
  }

  // For a State.
  static const Key& key_of(const Key& local) { return local; }
  /// An empty table keeps the room that was reserved.
  void drop_entries() {
    if (size() > 0) table_.settled() = {};
  }
  void follow(const detail::SharedPartitionMap& map) {
    owners_guard_.attach(map);
    owners_ = detail::HashOwners{map};
  }
  detail::Bytes save(std::size_t shard, std::size_t shards,
                     const detail::Allocate& allocate) const {
    return table_.settled().pack(shard, shards, allocate);
  }

 private:
  detail::WalkGuard walk_guard_;
  detail::OwnersGuard owners_guard_;
  detail::HashOwners owners_;
  detail::CountingTable<Key, Value> table_;
};

template <KeyType Key, typename Value, typename Operation = Add, Item Argument = Value>
class HashMap : public Container<HashMapPart<Key, Value>, Operation, Argument> {
 public:
  explicit HashMap(Updates& updates, const UpdateOptions& options = {}, Operation operation = {})
      : HashMap::Container(updates, std::move(operation), options), ranks_(updates.job().size()) {}

  /// Makes room for this process's share of `keys`, which counts those of the whole job. It
  /// involves no other process, and the map still grows if more come.
  void reserve(std::uint64_t keys) {
    // Chance gives some processes more than the mean.
    const std::uint64_t mean = keys / ranks_ + 1;
    this->local().reserve(mean + 5 * static_cast<std::uint64_t>(std::sqrt(mean)));
  }

 private:
  std::uint64_t ranks_;
};

/// Remote lists that are named by keys.
template <KeyType Key, Item Element>
using KeyedLists = HashMap<Key, std::vector<Element>, Append, Element>;

}  // namespace relay
