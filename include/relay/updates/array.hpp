// An array that is spread over the job, and remote lists, which are an array of vectors.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/container.hpp"
#include "relay/updates/detail/array_table.hpp"
#include "relay/updates/detail/buffered_table.hpp"
#include "relay/updates/detail/bulk_append.hpp"
#include "relay/updates/detail/divisor.hpp"
#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/walk_guard.hpp"

namespace relay {

/// One process's elements. They are dealt out like cards: rank r of n has r, r + n, r + 2n...
template <typename T>
class ArrayPart {
 public:
  using Key = std::uint64_t;
  using Value = T;

  static_assert(!std::same_as<T, bool>, "use std::uint8_t: a vector of bool has no references");

  ArrayPart(const Job& job, std::uint64_t array_size,
            const detail::InitialValue<Value>& initial = {})
      : walk_guard_(job),
        array_size_(array_size),
        ranks_(job.size()),
        rank_(job.rank()),
        rank_bits_(std::countr_zero(ranks_)),
        shifted_indices_(std::has_single_bit(ranks_) ? array_size : 0),
        by_ranks_(ranks_),
        quick_indices_(std::min(array_size, by_ranks_.dividend_limit())),
        table_(std::in_place, array_size / ranks_ + (rank_ < array_size % ranks_ ? 1 : 0),
               initial) {}

  std::span<Value> values() { return table_.settled().values(); }
  std::span<const Value> values() const { return table_.settled().values(); }
  std::size_t size() const { return table_.unsettled().values().size(); }
  /// Without what the values themselves allocate.
  std::size_t memory_bytes() const { return size() * sizeof(Value); }
  /// Counts the elements of the whole job.
  std::uint64_t array_size() const { return array_size_; }
  /// The most that appends have taken so far while they waited: see UpdateOptions::buffer_bytes.
  std::size_t peak_buffer_bytes() const { return table_.peak_log_bytes(); }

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
  detail::Place<Key> place_of(Key index) const {
    if (index < shifted_indices_) {
      return {static_cast<Rank>(index & (ranks_ - 1)), index >> rank_bits_};
    }
    if (index >= quick_indices_) [[unlikely]] {
      if (index >= array_size_) reject(index);
      return {owner_among(by_ranks_, index), index / ranks_};
    }
    const Key local = by_ranks_.quotient_of(index);
    return {static_cast<Rank>(index - local * ranks_), local};
  }
  static Rank owner_among(const detail::Divisor& ranks, Key index) {
    return static_cast<Rank>(ranks.remainder_of(index));
  }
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
  const Value* answer_at(Key local) const { return &values()[local]; }
  detail::WalkGuard& walk_guard() { return walk_guard_; }
  using Buffered =
      detail::BufferedTable<detail::ArrayTable<Value>,
                            detail::BulkAppendFor<detail::ArrayTable<Value>, Key, Value>>;
  Buffered& buffered_table() { return table_; }

  // For a State.
  Key key_of(Key local) const { return local * ranks_ + rank_; }
  /// A shard has its first index and the step to the next, and then only values.
  void save(std::span<detail::Bytes> shards, const detail::Allocate& allocate) const {
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      const std::uint64_t first = size() * shard / shards.size();
      const std::uint64_t end = size() * (shard + 1) / shards.size();
      const std::span<const Value> own = values().subspan(first, end - first);
      shards[shard] = allocate(2 * sizeof(Key) + detail::encoded_size_of_each(own));
      detail::put(shards[shard], first * ranks_ + rank_);
      detail::put(shards[shard], ranks_);
      detail::put_each(shards[shard], own);
    }
  }
  static void read_shard(detail::Reader shard, auto visit) {
    auto index = shard.take<std::uint64_t>();
    const auto step = shard.take<std::uint64_t>();
    for (; !shard.empty(); index += step) visit(index, shard.take<Value>());
  }

 private:
  void walk(auto elements, auto& visit) const {
    const auto walk = std::is_trivially_copyable_v<Value> ? nullptr : walk_guard_.walk();
    for (std::size_t local = 0; local < elements.size(); ++local) {
      visit(local * ranks_ + rank_, elements[local]);
    }
  }

  [[noreturn, gnu::noinline]] void reject(Key index) const {
    throw MisuseError("rank " + std::to_string(rank_) + " used index " + std::to_string(index) +
                      " of an array of " + std::to_string(array_size_));
  }

  detail::WalkGuard walk_guard_;
  std::uint64_t array_size_;
  std::uint64_t ranks_;
  std::uint64_t rank_;
  int rank_bits_;
  /// All of them if the job's size is a power of two, and otherwise none.
  std::uint64_t shifted_indices_;
  detail::Divisor by_ranks_;
  /// All of them, unless the array's size times the job's exceeds 64 bits.
  std::uint64_t quick_indices_;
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
