// A hash map that is spread over the job. An update of a key that is not yet there inserts it.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/buffered_table.hpp"
#include "relay/updates/detail/bulk_append.hpp"
#include "relay/updates/detail/bulk_count.hpp"
#include "relay/updates/detail/entry_iterator.hpp"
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
  using iterator = detail::EntryIterator<Key, Value>;
  using const_iterator = detail::EntryIterator<Key, const Value>;

  explicit HashMapPart(const Job& job, const detail::InitialValue<Value>& initial = {})
      : walk_guard_(job), owners_(detail::fresh_map(job.size())), initial_(initial) {}

  std::size_t size() const { return table_.settled().size(); }

  /// Of the table, without its buffer and what the values themselves allocate.
  std::size_t memory_bytes() const { return table_.settled().memory_bytes(); }

  /// The most that updates have taken so far while they waited: see UpdateOptions::buffer_bytes.
  std::size_t peak_buffer_bytes() const { return table_.peak_log_bytes(); }

  /// Makes room for this many entries in this process, so that the table need not grow meanwhile.
  /// It moves the entries, as an update may.
  void reserve(std::size_t entries) {
    walk_guard_.reject_if_in_use("reserve");
    table_.settled().reserve(entries);
  }

  /// Null unless this process owns the key and it has been updated. Valid until the next update.
  const Value* find(const Key& key) const { return table_.settled().find(key); }
  Value* find(const Key& key) { return const_cast<Value*>(std::as_const(*this).find(key)); }
  bool contains(const Key& key) const { return find(key) != nullptr; }

  /// Calls visit(key, value) for each entry, in no particular order. It may change the value, and
  /// update any container. Updates that arrive for this part meanwhile wait for the walk's end.
  void for_each(std::invocable<const Key&, Value&> auto visit) {
    const auto walk = walk_guard_.walk();
    table_.settled().for_each(visit);
  }
  void for_each(auto visit) const {
    const auto walk = walk_guard_.walk();
    table_.settled().for_each(visit);
  }

  /// An entry has a `key` and a `value`. As long as an iterator points at one, the part is walked.
  iterator begin() { return first_entry<iterator>(); }
  const_iterator begin() const { return first_entry<const_iterator>(); }
  iterator end() { return {}; }
  const_iterator end() const { return {}; }

  // These three involve no other process. In a walk or the operation they throw MisuseError.

  /// Returns whether this part had the key.
  bool erase(const Key& key) {
    walk_guard_.reject_if_in_use("erase");
    const bool had_key = table_.settled().erase(key);
    if (had_key) walk_guard_.note_erasure();
    return had_key;
  }
  /// A walk that erases each entry for which is_doomed(key, value), and returns how many.
  std::size_t erase_if(std::predicate<const Key&, Value&> auto is_doomed) {
    walk_guard_.reject_if_in_use("erase_if");
    const auto walk = walk_guard_.walk();
    return table_.settled().erase_if([&](const Key& key, Value& value) {
      const bool erases = is_doomed(key, value);
      if (erases) walk_guard_.note_erasure();
      return erases;
    });
  }
  /// It frees the table's memory too.
  void clear() {
    walk_guard_.reject_if_in_use("clear");
    if (size() > 0) walk_guard_.note_erasure();
    table_.settled() = {};
  }

  // For Container and Gather.
  using Buffered = detail::BufferedTable<
      detail::HashTable<Key, Value>,
      std::conditional_t<detail::is_countable<Key, Value>, detail::BulkCount<Key, Value>,
                         detail::BulkAppendFor<detail::HashTable<Key, Value>, Key, Value>>>;

  detail::WalkGuard& walk_guard() { return walk_guard_; }
  Buffered& buffered_table() { return table_; }
  const detail::InitialValue<Value>& initial() const { return initial_; }
  void reserve_share_of(std::uint64_t keys) {
    // Chance gives some processes more than the mean.
    const std::uint64_t mean = keys / owners_.map()->ranks() + 1;
    reserve(mean + 5 * static_cast<std::uint64_t>(std::sqrt(mean)));
  }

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
    return table_.unsettled().find_or_insert(key, starter());
  }
  [[gnu::always_inline]] Value& value_at(const Key& key, const detail::Whereabouts& whereabouts) {
    return table_.unsettled().find_or_insert(key, whereabouts, starter());
  }
  [[gnu::noinline]] void erase_at(const Key key) { table_.settled().erase(key); }

  /// Applies the updates that wait, so that whereabouts hold until the next update.
  void settle() const { table_.settled(); }
  const Value* answer_at(const Key& key) const { return find(key); }
  [[gnu::always_inline]] const Value* answer_at(const Key& key,
                                                const detail::Whereabouts& whereabouts) const {
    return table_.unsettled().find(key, whereabouts);
  }

  // For a State.
  static const Key& key_of(const Key& local) { return local; }
  Rank ranks() const { return owners_.map()->ranks(); }
  /// An empty table keeps the room that was reserved.
  void drop_entries() {
    if (size() > 0) table_.settled() = {};
  }
  void follow(const detail::SharedPartitionMap& map) {
    owners_guard_.attach(map);
    owners_ = detail::HashOwners{map};
  }

 protected:
  template <typename Iterator>
  Iterator first_entry() const {
    return {table_.settled(), walk_guard_.walk()};
  }

 private:
  auto starter() const {
    return [this](Value& fresh) { initial_.start(fresh); };
  }

  detail::WalkGuard walk_guard_;
  detail::OwnersGuard owners_guard_;
  detail::HashOwners owners_;
  detail::InitialValue<Value> initial_;
  Buffered table_;
};

template <KeyType Key, typename Value, typename Operation = Add, Item Argument = Value>
class HashMap : public Container<HashMapPart<Key, Value>, Operation, Argument> {
 public:
  explicit HashMap(Updates& updates, const UpdateOptions& options = {}, Operation operation = {})
      : HashMap(updates, options, std::move(operation),
                detail::InitialValue<Value>::template default_for<Operation>()) {}

  /// Each value starts as `initial`, which must be the same in every process.
  template <typename Given>
  HashMap(Updates& updates, const Initial<Given>& initial, const UpdateOptions& options = {},
          Operation operation = {})
      : HashMap(updates, options, std::move(operation), detail::InitialValue<Value>{initial}) {}

  /// Makes room for this process's share of `keys`, which counts those of the whole job. It
  /// involves no other process, and the map still grows if more come.
  void reserve(std::uint64_t keys) { this->local().reserve_share_of(keys); }

 private:
  HashMap(Updates& updates, const UpdateOptions& options, Operation operation,
          const detail::InitialValue<Value>& initial)
      : HashMap::Container(updates, std::move(operation), options, initial) {}
};

/// Remote lists that are named by keys.
template <KeyType Key, Item Element>
using KeyedLists = HashMap<Key, std::vector<Element>, Append, Element>;

}  // namespace relay
