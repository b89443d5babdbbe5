// Keys and values of any width, filled up with zeros to that of a container's own type.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "buffers.hpp"

namespace relay::python {

/// Copies `count` items from `first` on to `rows`, where each takes `row_bytes`: 4, 8, 16, 32
/// or 64.
void copy_padded(const Buffer& items, std::size_t first, std::size_t count, std::size_t row_bytes,
                 std::span<std::byte> rows);

template <typename T>
class PaddedRows {
 public:
  /// So many stay in a core's cache.
  static constexpr std::size_t most_copied = 4096;

  explicit PaddedRows(const Buffer& items) : items_(items) {}

  bool needs_copies() const { return items_.item_bytes() != sizeof(T); }

  /// Valid until the next call.
  Column<T> part(std::size_t first, std::size_t count) {
    if (!needs_copies()) return items_.column<T>().from(first);
    copies_.resize(count * sizeof(T));
    copy_padded(items_, first, count, sizeof(T), copies_);
    return {copies_.data(), sizeof(T)};
  }

 private:
  const Buffer& items_;
  std::vector<std::byte> copies_;
};

/// Calls use(count, columns...) for all rows in turn: once, unless some need padding.
template <typename... Types>
void for_each_part(std::size_t rows, auto use, PaddedRows<Types>... columns) {
  const std::size_t most = (columns.needs_copies() || ...) ? PaddedRows<char>::most_copied : rows;
  for (std::size_t first = 0; first < rows; first += most) {
    const std::size_t count = std::min(most, rows - first);
    use(count, columns.part(first, count)...);
  }
}

}  // namespace relay::python
