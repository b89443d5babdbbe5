// The table behind an Array.
#pragma once

#include <cstddef>
#include <span>

#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

template <typename Value>
class ArrayTable {
 public:
  ArrayTable(std::size_t count, const InitialValue<Value>& initial)
      : initial_(initial), values_(count) {
    if (!initial.is_given()) return;
    for (Value& value : values_) initial.start(value);
  }

  ArrayTable as_made() const { return as_made(values_.size()); }
  ArrayTable as_made(std::size_t count) const { return {count, initial_}; }

  std::span<Value> values() { return values_; }
  std::span<const Value> values() const { return values_; }
  std::size_t memory_bytes() const { return values().size_bytes(); }

 private:
  InitialValue<Value> initial_;
  LargeVector<Value> values_;
};

}  // namespace relay::detail
