// What a pull returns: one item, or a batch of them that is lent from the conveyor's own buffer.
#pragma once

#include <cstddef>
#include <cstring>
#include <iterator>
#include <span>
#include <type_traits>

#include "relay/base/rank.hpp"
#include "relay/base/window.hpp"

namespace relay {

template <typename T>
struct Arrival {
  T item;
  Rank from;
};

/// Items in the order in which single pulls would have returned them. They stay where they arrived,
/// so this is valid only until the conveyor's next pull or advance. Pushes leave it valid.
template <typename T>
class Arrivals {
 public:
  class Iterator;

  Arrivals() = default;
  explicit Arrivals(const detail::Records& records) : records_(records) {}

  std::size_t size() const { return records_.count; }
  bool empty() const { return size() == 0; }
  explicit operator bool() const { return !empty(); }

  /// By value, since an item in the buffer is not aligned. What the caller ignores is not read.
  [[gnu::always_inline]] Arrival<T> operator[](std::size_t index) const {
    const std::byte* const record = records_.first + index * records_.record_bytes;
    __builtin_prefetch(record + detail::read_ahead_bytes);
    Arrival<T> arrival;
    std::size_t item_bytes = sizeof(T);
    if constexpr (std::is_same_v<T, std::span<const std::byte>>) {
      item_bytes = records_.item_bytes;
      arrival.item = {record, item_bytes};
    } else {
      std::memcpy(&arrival.item, record, sizeof(T));
    }
    arrival.from = records_.senders[detail::read_tag(record, item_bytes, records_.tag_mask)];
    return arrival;
  }

  Iterator begin() const { return Iterator{*this}; }
  std::default_sentinel_t end() const { return {}; }

 private:
  detail::Records records_;
};

/// Holds a copy of the view, which stays in registers whatever the loop's body stores.
template <typename T>
class Arrivals<T>::Iterator {
 public:
  using value_type = Arrival<T>;
  using difference_type = std::ptrdiff_t;

  Iterator() = default;
  explicit Iterator(const Arrivals& arrivals) : arrivals_(arrivals) {}

  [[gnu::always_inline]] Arrival<T> operator*() const { return arrivals_[index_]; }
  Iterator& operator++() {
    ++index_;
    return *this;
  }
  void operator++(int) { ++index_; }
  bool operator==(std::default_sentinel_t /*end*/) const { return index_ == arrivals_.size(); }

 private:
  Arrivals arrivals_;
  std::size_t index_ = 0;
};

}  // namespace relay
