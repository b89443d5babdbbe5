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
#include "relay/updates/detail/entry_iterator.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_owners.hpp"
#include "relay/updates/detail/list_table.hpp"
#include "relay/updates/detail/walk_guard.hpp"
#include "relay/updates/key.hpp"
#include "relay/updates/list_view.hpp"
#include "relay/updates/message.hpp"

namespace relay {
namespace detail {

template <typename Key, typename Value>
struct TableFor {
  using Type = HashTable<Key, Value>;
};
template <typename Key, ListOfItems List>
struct TableFor<Key, List> {
  using Type = ListTable<Key, typename List::value_type>;
};

}  // namespace detail

/// One process's entries. A key's owner is that of its home: see partition_map.hpp. Its slot
/// follows from a hash that is the table's own.
template <KeyType K, typename T>
class HashMapPart {
  using Change = detail::WalkGuard::Change;

  static constexpr bool has_lists = detail::ListOfItems<T>;

 public:
  using Key = K;
  using Value = T;
  using iterator = detail::EntryIterator<Key, Value>;
  using const_iterator = detail::EntryIterator<Key, const Value>;

  explicit HashMapPart(const Job& job, const detail::InitialValue<Value>& initial = {})
      : walk_guard_(job), owners_(detail::fresh_map(job.size())), initial_(initial) {}

  std::size_t size() const {
    if constexpr (has_lists) table_.caught_up().unpack_if_cheaper();
    const auto size_of = [](const auto& form) { return form.size(); };
    return read(size_of, size_of);
  }

  /// Of the table, without its buffer and what the values themselves allocate. Packed lists count.
  std::size_t memory_bytes() const {
    const auto bytes_of = [](const auto& form) { return form.memory_bytes(); };
    return read(bytes_of, bytes_of);
  }

  /// The most that updates have taken so far while they waited: see UpdateOptions::buffer_bytes.
  std::size_t peak_buffer_bytes() const { return table_.peak_log_bytes(); }

  /// Makes room for this many entries in this process, so that the table need not grow meanwhile.
  /// It moves the entries, as an update may.
  void reserve(std::size_t entries) {
    const Change change{walk_guard_, "reserve"};
    if (!is_packed()) table_.settled().reserve(entries);
  }

  /// Null unless this process owns the key and it has been updated. Valid until the next update.
  const Value* find(const Key& key) const { return table_.settled().find(key); }
  Value* find(const Key& key) { return const_cast<Value*>(std::as_const(*this).find(key)); }
  bool contains(const Key& key) const {
    if constexpr (has_lists) {
      if (const auto* const runs = readable_runs()) return runs->contains(key);
    }
    return find(key) != nullptr;
  }

  // A large part packs its lists, and these two read them as they lie. Whatever gives a std::vector
  // or erases has them all unpacked, and they stay so until clear().

  /// A ListView, which is empty unless this process owns the key and it has been appended to.
  auto list(const Key& key) const requires has_lists {
    using View = ListView<typename Value::value_type>;
    if (const auto* const runs = readable_runs()) return runs->find(key);
    const Value* const found = find(key);
    return found != nullptr ? View{*found} : View{};
  }
  /// As for_each(), but visit(key, elements) gets a std::span that is valid during the call.
  void for_each_list(auto visit) const requires has_lists {
    using Elements = std::span<const typename Value::value_type>;
    const auto* const runs = readable_runs();
    if (runs == nullptr)
      return for_each([&](const Key& key, const Value& list) { visit(key, Elements{list}); });
    const auto walk = walk_guard_.walk();
    // Once a visit has had the lists unpacked, it may change them, and the runs have only the keys.
    runs->for_each([&, &table = table_.unsettled()](const Key& key, const Elements packed) {
      visit(key, table.is_packed() ? packed : Elements{*table.find(key)});
    });
  }

  /// Calls visit(key, value) for each entry, in no particular order. It may change the value, and
  /// update any container. Updates that arrive for this part meanwhile wait for the walk's end.
  void for_each(std::invocable<const Key&, Value&> auto visit) {
    auto& table = table_.settled();
    const auto walk = walk_guard_.walk();
    table.for_each(visit);
  }
  void for_each(auto visit) const {
    const auto& table = table_.settled();
    const auto walk = walk_guard_.walk();
    table.for_each(visit);
  }

  /// An entry has a `key` and a `value`. As long as an iterator points at one, the part is walked.
  iterator begin() { return first_entry<iterator>(); }
  const_iterator begin() const { return first_entry<const_iterator>(); }
  iterator end() { return {}; }
  const_iterator end() const { return {}; }

  // These three involve no other process. In a walk or the operation they throw MisuseError.

  /// Returns whether this part had the key.
  bool erase(const Key& key) {
    const Change change{walk_guard_, "erase"};
    const bool had_key = table_.settled().erase(key);
    if (had_key) walk_guard_.note_erasure();
    return had_key;
  }
  /// A walk that erases each entry for which is_doomed(key, value), and returns how many.
  std::size_t erase_if(std::predicate<const Key&, Value&> auto is_doomed) {
    // It ends here, since is_doomed() may update through a ThreadHandle.
    static_cast<void>(Change{walk_guard_, "erase_if"});
    auto& table = table_.settled();
    const auto walk = walk_guard_.walk();
    return table.erase_if([&](const Key& key, Value& value) {
      const bool erases = is_doomed(key, value);
      if (erases) walk_guard_.note_erasure();
      return erases;
    });
  }
  /// It frees the table's memory too.
  void clear() {
    const Change change{walk_guard_, "clear"};
    if (size() > 0) walk_guard_.note_erasure();
    table_.caught_up() = {};
  }

  // For Container and Gather.
  using Buffered = detail::BufferedTable<typename detail::TableFor<Key, Value>::Type>;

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
  void settle() const { table_.caught_up(); }
  /// Null unless the lists are packed.
  auto* readable_runs() const requires has_lists { return table_.caught_up().readable_runs(); }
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
    if (size() > 0) table_.caught_up() = {};
  }
  void follow(const detail::SharedPartitionMap& map) {
    walk_guard_.follow(map);
    owners_.follow(map);
  }
  bool is_packed() const {
    if constexpr (has_lists) return table_.caught_up().is_packed();
    return false;
  }
  // If is_packed(), these give the rows where they lie: see PackedLists.
  std::size_t packed_bytes() const {
    return with_runs([](auto& runs) { return runs.row_bytes(); });
  }
  std::vector<detail::SharedBytes> runs(std::size_t shard, std::size_t shards,
                                        detail::RunAge age) const {
    return with_runs([=](auto& runs) { return runs.runs(shard, shards, age); });
  }
  /// Call it when a commit has taken the lists.
  void seal_runs() const {
    with_runs([](auto& runs) { return runs.seal(), true; });
  }
  /// Whether there has been nothing but appends since then.
  bool has_only_grown() const {
    return with_runs([](auto& runs) { return runs.is_sealed(); });
  }

 protected:
  template <typename Iterator>
  Iterator first_entry() const {
    return {table_.settled(), walk_guard_.walk()};
  }

 private:
  /// Calls the one for the form that the entries have, which it does not change.
  auto read([[maybe_unused]] auto use_runs, auto use_table) const {
    const auto& table = table_.caught_up();
    if constexpr (has_lists) {
      return table.with_runs(use_runs, [&] { return use_table(table); });
    } else {
      return use_table(table);
    }
  }
  /// Returns an empty result if the lists are not packed.
  auto with_runs(auto use) const {
    using Result = decltype(use(std::declval<typename Buffered::Table::Packed&>()));
    return read(use, [](const auto& /*table*/) { return Result{}; });
  }

  auto starter() const {
    return [this](Value& fresh) { initial_.start(fresh); };
  }

  detail::WalkGuard walk_guard_;
  detail::HashOwners owners_;
  detail::InitialValue<Value> initial_;
  Buffered table_;
};

/// message_map.hpp has the one whose argument is a Message.
template <KeyType Key, typename Value, typename Operation = Add, ItemOrMessage Argument = Value>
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
  void reserve(std::uint64_t keys) { this->reserve_share_of(keys); }

 private:
  HashMap(Updates& updates, const UpdateOptions& options, Operation operation,
          const detail::InitialValue<Value>& initial)
      : HashMap::Container(updates, std::move(operation), options, initial) {}
};

/// Remote lists that are named by keys.
template <KeyType Key, Item Element>
using KeyedLists = HashMap<Key, std::vector<Element>, Append, Element>;

}  // namespace relay
