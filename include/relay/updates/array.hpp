// An array that is spread over the job, and remote lists, which are an array of vectors.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/array_layout.hpp"
#include "relay/updates/detail/array_table.hpp"
#include "relay/updates/detail/buffered_table.hpp"
#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay {

/// One process's elements. They are dealt out like cards: rank r of n has r, r + n, r + 2n...
/// For the exception, see UpdateOptions::keeps_owners.
template <typename T>
class ArrayPart {
 public:
  using Key = std::uint64_t;
  using Value = T;

  static_assert(!std::same_as<T, bool>, "use std::uint8_t: a vector of bool has no references");

  ArrayPart(const Job& job, std::uint64_t array_size,
            const detail::InitialValue<Value>& initial = {})
      : walk_guard_(job, array_size),
        layout_(detail::fresh_map(job.size()), job.rank(), array_size),
        table_(std::in_place, layout_.local_size(), initial, /*is_lazy=*/job.generation() > 0) {}

  std::span<Value> values() { return table_.settled().values(); }
  std::span<const Value> values() const { return table_.settled().values(); }
  std::size_t size() const { return table_.unsettled().values().size(); }
  /// Without what the values themselves allocate.
  std::size_t memory_bytes() const { return size() * sizeof(Value); }
  /// Counts the elements of the whole job.
  std::uint64_t array_size() const { return layout_.array_size(); }
  /// The most that appends have taken so far while they waited: see UpdateOptions::buffer_bytes.
  std::size_t peak_buffer_bytes() const { return table_.peak_log_bytes(); }

  /// Null unless this process has the element with that index in the whole array. Throws
  /// MisuseError for an index beyond the array.
  [[gnu::always_inline]] const Value* find(Key index) const {
    const detail::Place<Key> place = place_of(index);
    return place.owner == layout_.rank() ? answer_at(place.local_key) : nullptr;
  }
  [[gnu::always_inline]] Value* find(Key index) {
    return const_cast<Value*>(std::as_const(*this).find(index));
  }

  /// Calls visit(index, value) for each element, with its index in the whole array. It may change
  /// the value, and update any container. Plain values get their updates meanwhile. Those of
  /// others, such as lists, wait for the walk's end.
  void for_each(std::invocable<Key, Value&> auto visit) { walk(values(), visit); }
  void for_each(auto visit) const { walk(values(), visit); }

  /// Sets each element to make(index).
  void fill(std::invocable<Key> auto make) {
    for_each([&](Key index, Value& value) { value = make(index); });
  }

  // For Container and Gather. The sender checks an index: the label says that sizes are the same.
  detail::Place<Key> place_of(Key index) const { return layout_.place_of(index); }
  bool is_large() const { return memory_bytes() >= detail::huge_page_bytes; }
  detail::Whereabouts whereabouts_of(Key local) const {
    return {&table_.unsettled().values()[local], 0};
  }
  [[gnu::always_inline]] static void prefetch(const void* address) {
    __builtin_prefetch(address, /*for writing*/ 1);
  }
  static void narrow_down(Key /*local*/, detail::Whereabouts& /*exact*/) {}
  Value& value_at(Key local, const detail::Whereabouts& /*unused*/ = {}) {
    return table_.unsettled().values()[local];
  }
  void settle() const { table_.settled(); }
  const Value* answer_at(Key local) const { return &values()[local]; }
  static const Value* answer_at(Key /*local*/, const detail::Whereabouts& whereabouts) {
    return static_cast<const Value*>(whereabouts.address);
  }
  detail::WalkGuard& walk_guard() { return walk_guard_; }
  using Buffered = detail::BufferedTable<detail::ArrayTable<Value>>;
  Buffered& buffered_table() { return table_; }

  // For a State.
  Key key_of(Key local) const { return layout_.index_of(local); }
  const detail::ArrayLayout& layout() const { return layout_; }
  void follow(const detail::SharedPartitionMap& map) {
    if (*map != *layout_.owners().map()) {
      const detail::ArrayLayout layout{map, layout_.rank(), array_size()};
      table_.settled() = table_.settled().as_made(layout.local_size());
      layout_ = layout;
    }
    walk_guard_.follow(map);
  }

 private:
  void walk(auto elements, auto& visit) const {
    const auto walk = std::is_trivially_copyable_v<Value> ? nullptr : walk_guard_.walk();
    for (std::size_t local = 0; local < elements.size(); ++local) {
      visit(key_of(local), elements[local]);
    }
  }

  detail::WalkGuard walk_guard_;
  detail::ArrayLayout layout_;
  Buffered table_;
};

template <typename Value, typename Operation = Add, Item Argument = Value>
class Array : public Container<ArrayPart<Value>, Operation, Argument> {
 public:
  /// `size` counts the elements of the whole job.
  Array(Updates& updates, std::uint64_t size, const UpdateOptions& options = {},
        Operation operation = {})
      : Array::Container(updates, std::move(operation), options,
                         detail::InitialValue<Value>::template default_for<Operation>(), size) {}

  /// Each value starts as `initial`, which must be the same in every process.
  template <typename Given>
  Array(Updates& updates, std::uint64_t size, const Initial<Given>& initial,
        const UpdateOptions& options = {}, Operation operation = {})
      : Array::Container(updates, std::move(operation), options,
                         detail::InitialValue<Value>{initial}, size) {}
};

/// append(index, element) adds to the end of a list, in each sender's order.
template <Item Element>
using Lists = Array<std::vector<Element>, Append, Element>;

}  // namespace relay
