// An array that is spread over the job, and remote lists, which are an array of vectors.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/array_layout.hpp"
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

  ArrayPart(const Job& job, std::uint64_t array_size)
      : walk_guard_(job.size()),
        layout_(detail::fresh_map(job.size()), job.rank(), array_size),
        values_(layout_.local_size()) {}

  std::span<Value> values() { return values_; }
  std::span<const Value> values() const { return values_; }
  std::size_t size() const { return values_.size(); }
  /// Without what the values themselves allocate.
  std::size_t memory_bytes() const { return size() * sizeof(Value); }
  /// Counts the elements of the whole job.
  std::uint64_t array_size() const { return layout_.array_size(); }

  /// Calls visit(index, value) for each element, with its index in the whole array. Plain values
  /// may be updated meanwhile. For others, such as lists, the rule is that of a hash map.
  void for_each(std::invocable<Key, const Value&> auto visit) const {
    std::optional<detail::WalkGuard::Walk> walk;
    if constexpr (!std::is_trivially_copyable_v<Value>) walk.emplace(walk_guard_);
    for (std::size_t local = 0; local < values_.size(); ++local) {
      visit(key_of(local), values_[local]);
    }
  }

  /// Sets each element to make(index).
  void fill(std::invocable<Key> auto make) {
    for (std::size_t local = 0; local < values_.size(); ++local) {
      values_[local] = make(key_of(local));
    }
  }

  // For Container and Gather. The sender checks an index: the label says that sizes are the same.
  detail::Place<Key> place_of(Key index) const { return layout_.place_of(index); }
  bool is_large() const { return memory_bytes() >= detail::huge_page_bytes; }
  detail::Whereabouts whereabouts_of(Key local) const { return {&values_[local], 0}; }
  [[gnu::always_inline]] static void prefetch(const void* address) {
    __builtin_prefetch(address, /*for writing*/ 1);
  }
  static void narrow_down(Key /*local*/, detail::Whereabouts& /*exact*/) {}
  Value& value_at(Key local, const detail::Whereabouts& /*unused*/ = {}) { return values_[local]; }
  const Value& answer_at(Key local) const { return values_[local]; }
  detail::WalkGuard& walk_guard() { return walk_guard_; }

  // For a State.
  Key key_of(Key local) const { return layout_.index_of(local); }
  const detail::ArrayLayout& layout() const { return layout_; }
  void follow(const detail::SharedPartitionMap& map) {
    if (*map != *layout_.owners().map()) {
      const detail::ArrayLayout layout{map, layout_.rank(), array_size()};
      Elements{layout.local_size()}.swap(values_);
      layout_ = layout;
    }
    owners_guard_.attach(map);
  }

 private:
  /// When moved from, they are as they were made, since updates may still come for them.
  struct Elements : detail::LargeVector<Value> {
    using Vector = detail::LargeVector<Value>;

    explicit Elements(std::size_t count) : Vector(count) {}
    Elements(const Elements&) = default;
    Elements& operator=(const Elements&) = default;
    Elements(Elements&& other) : Vector(other.size()) { this->swap(other); }
    Elements& operator=(Elements&& other) {
      Elements taken{std::move(other)};
      this->swap(taken);
      return *this;
    }
  };

  detail::WalkGuard walk_guard_;
  detail::OwnersGuard owners_guard_;
  detail::ArrayLayout layout_;
  Elements values_;
};

template <typename Value, typename Operation = Add, Item Argument = Value>
class Array : public Container<ArrayPart<Value>, Operation, Argument> {
 public:
  /// `size` counts the elements of the whole job.
  Array(Updates& updates, std::uint64_t size, const UpdateOptions& options = {},
        Operation operation = {})
      : Array::Container(updates, std::move(operation), options, size) {}
};

/// append(index, element) adds to the end of a list, in each sender's order.
template <Item Element>
using Lists = Array<std::vector<Element>, Append, Element>;

}  // namespace relay
