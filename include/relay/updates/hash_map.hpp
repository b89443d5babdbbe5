// A hash map that is spread over the job. An update of a key that is not yet there inserts it.
#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/walk_guard.hpp"
#include "relay/updates/key.hpp"

namespace relay {

/// One process's entries, in a table with linear probing. The upper half of a key's hash chooses
/// its owner. Its slot follows from a hash that is the table's own.
template <KeyType K, typename T>
class HashMapPart {
 public:
  using Key = K;
  using Value = T;

  explicit HashMapPart(const Job& job) : ranks_(job.size()) {}

  std::size_t size() const { return used_ + (value_of_free_key_ ? 1 : 0); }

  /// Null unless this process owns the key and it has been updated. Valid until the next update.
  const Value* find(const Key& key) const {
    if (is_free(key)) return value_of_free_key_ ? &*value_of_free_key_ : nullptr;
    const Slot& slot = slots_[index_of(key)];
    return is_free(slot.key) ? nullptr : &slot.value;
  }

  /// Calls visit(key, value) for each entry, in no particular order. Updates move the entries, so
  /// this map must get none meanwhile: one from `visit` throws MisuseError, and one that arrives
  /// while `visit` updates another container fails the phase.
  void for_each(std::invocable<const Key&, const Value&> auto visit) const {
    const detail::WalkGuard::Walk walk{walk_guard_};
    if (value_of_free_key_) visit(Key{}, *value_of_free_key_);
    for (const Slot& slot : slots_) {
      if (!is_free(slot.key)) visit(slot.key, slot.value);
    }
  }

  // For Container and Gather.
  detail::WalkGuard& walk_guard() { return walk_guard_; }

  detail::Place<Key> place_of(const Key& key) const {
    return {static_cast<Rank>((detail::hash_key(key) >> 32) * ranks_ >> 32), key};
  }

  Value& value_at(const Key& key) {
    if (is_free(key)) [[unlikely]] {
      return value_of_free_key_ ? *value_of_free_key_ : value_of_free_key_.emplace();
    }
    Slot& slot = slots_[index_of(key)];
    if (!is_free(slot.key)) return slot.value;
    if (4 * used_ >= 3 * slots_.size()) [[unlikely]] {
      grow();
      return value_at(key);
    }
    ++used_;
    slot.key = key;
    return slot.value;
  }

  Value answer_at(const Key& key) const {
    const Value* const value = find(key);
    return value == nullptr ? Value{} : *value;
  }

 private:
  static constexpr std::size_t first_slot_count = 256;

  struct Slot {
    Key key{};
    Value value{};
  };

  /// Key{} marks a free slot, so its own value is kept aside.
  static bool is_free(const Key& key) { return detail::is_same_key(key, Key{}); }

  /// The slot that holds the key, or the free one where it belongs.
  std::size_t index_of(const Key& key) const {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = detail::hash_key(key, multiplier_) & mask;
    while (!detail::is_same_key(slots_[index].key, key) && !is_free(slots_[index].key)) {
      index = (index + 1) & mask;
    }
    return index;
  }

  [[gnu::noinline]] void grow() {
    std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(2 * slots_.size()));
    for (Slot& slot : old) {
      if (!is_free(slot.key)) slots_[index_of(slot.key)] = std::move(slot);
    }
  }

  std::uint64_t ranks_;
  /// With one for all tables, keys that come in another's order, say from its for_each() or from a
  /// file that it wrote, would pile up in one run of slots, and take quadratic time to insert.
  std::uint64_t multiplier_ = detail::hash_key(std::random_device{}()) | 1;
  std::vector<Slot> slots_ = std::vector<Slot>(first_slot_count);
  std::size_t used_ = 0;
  std::optional<Value> value_of_free_key_;
  detail::WalkGuard walk_guard_;
};

template <KeyType Key, typename Value, typename Operation = Add, Item Argument = Value>
class HashMap : public Container<HashMapPart<Key, Value>, Operation, Argument> {
 public:
  explicit HashMap(Updates& updates, const UpdateOptions& options = {}, Operation operation = {})
      : HashMap::Container(updates, HashMapPart<Key, Value>{updates.job()}, std::move(operation),
                           options) {}
};

/// Remote lists that are named by keys.
template <KeyType Key, Item Element>
using KeyedLists = HashMap<Key, std::vector<Element>, Append, Element>;

}  // namespace relay
