// The table behind an Array.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

template <typename Value>
class ArrayTable {
 public:
  /// With `is_lazy`, a large table of zeros takes its memory only as it is written. A restore can
  /// then fill it from shards that it frees meanwhile.
  ArrayTable(std::size_t count, const InitialValue<Value>& initial, bool is_lazy = false)
      : initial_(initial), is_lazy_(is_lazy), values_(count) {
    if constexpr (is_left_unset) {
      const Value made = Value();
      const auto is_zero = [](std::byte byte) { return byte == std::byte{0}; };
      const bool is_as_mapped = std::ranges::all_of(std::as_bytes(std::span{&made, 1}), is_zero);
      if (!is_lazy || !is_as_mapped || !HugePageAllocator<Value>::is_large(count)) {
        std::uninitialized_value_construct(values_.begin(), values_.end());
      }
    }
    if (!initial.is_given()) return;
    for (Value& value : values_) initial.start(value);
  }

  ArrayTable as_made() const { return as_made(values_.size()); }
  ArrayTable as_made(std::size_t count) const { return {count, initial_, is_lazy_}; }

  std::span<Value> values() { return values_; }
  std::span<const Value> values() const { return values_; }
  std::size_t memory_bytes() const { return values().size_bytes(); }

 private:
  static constexpr bool is_left_unset = std::is_trivial_v<Value> && sizeof(Value) <= 4096;

  template <typename T>
  struct Allocator : HugePageAllocator<T> {
    using HugePageAllocator<T>::HugePageAllocator;
    void construct(T* place) requires is_left_unset { ::new (static_cast<void*>(place)) T; }
  };

  InitialValue<Value> initial_;
  bool is_lazy_;
  std::vector<Value, Allocator<Value>> values_;
};

}  // namespace relay::detail
