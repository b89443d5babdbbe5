// Keys and values of any width, filled up with zeros to that of a container's own type.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "buffers.hpp"

namespace relay::python {

/// How many of the first items can be read as that many bytes without leaving the array.
std::size_t count_readable(const Buffer& items, std::size_t row_bytes);

/// Copies `count` items from `first` on to `rows`, where each takes `row_bytes`.
void copy_padded(const Buffer& items, std::size_t first, std::size_t count, std::size_t row_bytes,
                 std::span<std::byte> rows);

/// Clears what was read beyond an item. `T` is an array of words, or a number, which it leaves.
template <typename T>
class PaddingMask {
 public:
  explicit PaddingMask(const Buffer& items) {
    std::memset(&mask_, 0xff, std::min(items.item_bytes(), sizeof(T)));
  }

  [[gnu::always_inline]] T operator()(T row) const {
    if constexpr (!std::is_arithmetic_v<T>) {
#pragma GCC unroll 8
      for (std::size_t word = 0; word < row.size(); ++word) row[word] &= mask_[word];
    }
    return row;
  }

 private:
  T mask_{};
};

/// A column as a function of the index, with each row put through the mask.
template <typename T>
struct MaskedColumn {
  [[gnu::always_inline]] T operator()(std::size_t index) const {
    // The processor's own prefetching stops at the end of each small page.
    constexpr std::size_t rows_ahead = 2048 / sizeof(T);
    __builtin_prefetch(column.from(index + rows_ahead).first);
    if constexpr (std::is_arithmetic_v<T>) {
      return column[index];
    } else {
      // Word by word, since the compiler would pass a whole row through the stack.
      const Column<typename T::value_type> words{column.from(index).first,
                                                 sizeof(typename T::value_type)};
      T row;
#pragma GCC unroll 8
      for (std::size_t word = 0; word < row.size(); ++word) row[word] = words[word];
      return mask(row);
    }
  }

  Column<T> column;
  PaddingMask<T> mask;
};

template <typename T>
class PaddedRows {
 public:
  explicit PaddedRows(const Buffer& items) : items_(items) {}

  /// So many of the first need no copy, if they go through a PaddingMask.
  std::size_t rows_in_place() const {
    if (items_.item_bytes() == sizeof(T)) return items_.size();
    const bool is_masked = !std::is_arithmetic_v<T> && items_.item_bytes() < sizeof(T);
    return is_masked ? count_readable(items_, sizeof(T)) : 0;
  }
  Column<T> in_place() const {
    return {items_.first_bytes().first, items_.first_bytes().stride_bytes};
  }

  /// These need no mask, and are valid until the next call.
  Column<T> part(std::size_t first, std::size_t count) {
    if (items_.item_bytes() == sizeof(T)) return in_place().from(first);
    copies_.resize(count * sizeof(T));
    copy_padded(items_, first, count, sizeof(T), copies_);
    return {copies_.data(), sizeof(T)};
  }

 private:
  const Buffer& items_;
  std::vector<std::byte> copies_;
};

/// Calls use(count, columns...) for all rows in turn. It must put each through a PaddingMask.
template <typename... Types>
void for_each_part(std::size_t rows, auto use, PaddedRows<Types>... columns) {
  // So many stay in a core's cache.
  constexpr std::size_t most_copied = 4096;
  const std::size_t in_place = std::min({columns.rows_in_place()...});
  if (in_place > 0) use(in_place, columns.in_place()...);
  for (std::size_t first = in_place; first < rows; first += most_copied) {
    const std::size_t count = std::min(most_copied, rows - first);
    use(count, columns.part(first, count)...);
  }
}

}  // namespace relay::python
