#include "padded_rows.hpp"

#include <array>
#include <cstdint>
#include <cstring>

namespace relay::python {
namespace {

/// A copy of a fixed size and a mask are several times as fast as a copy of any size. That reads
/// past an item, so the last few are copied exactly.
template <typename Word, std::size_t Words>
void copy_rows(Column<std::byte> items, std::size_t item_bytes, std::size_t readable,
               std::size_t count, std::byte* rows) {
  using Row = std::array<Word, Words>;
  Row mask{};
  std::memset(mask.data(), 0xff, item_bytes);
  const std::size_t quick = std::min(count, readable);
  const Column<Row> wide{items.first, items.stride_bytes};
  for (std::size_t index = 0; index < quick; ++index) {
    Row row = wide[index];
    for (std::size_t word = 0; word < Words; ++word) row[word] &= mask[word];
    std::memcpy(rows + index * sizeof row, row.data(), sizeof row);
  }
  for (std::size_t index = quick; index < count; ++index) {
    std::memset(rows + index * sizeof(Row), 0, sizeof(Row));
    std::memcpy(rows + index * sizeof(Row), items.from(index).first, item_bytes);
  }
}

}  // namespace

std::size_t count_readable(const Buffer& items, std::size_t row_bytes) {
  if (items.item_bytes() >= row_bytes) return items.size();
  const std::ptrdiff_t stride = items.first_bytes().stride_bytes;
  return stride > 0 ? items.size() - std::min(items.size(), row_bytes / stride + 1) : 0;
}

void copy_padded(const Buffer& items, std::size_t first, std::size_t count, std::size_t row_bytes,
                 std::span<std::byte> rows) {
  if (items.item_bytes() > row_bytes || rows.size() < count * row_bytes) {
    throw pybind11::value_error("this array's items are too large");
  }
  const std::size_t readable = count_readable(items, row_bytes);
  const auto copy = [&](auto* copy_of_width) {
    copy_of_width(items.first_bytes().from(first), items.item_bytes(),
                  readable - std::min(readable, first), count, rows.data());
  };
  switch (row_bytes) {
    case 4:
      return copy(&copy_rows<std::uint32_t, 1>);
    case 8:
      return copy(&copy_rows<std::uint64_t, 1>);
    case 16:
      return copy(&copy_rows<std::uint64_t, 2>);
    case 24:
      return copy(&copy_rows<std::uint64_t, 3>);
    case 32:
      return copy(&copy_rows<std::uint64_t, 4>);
    case 64:
      return copy(&copy_rows<std::uint64_t, 8>);
    default:
      throw pybind11::value_error("no container has rows of that width");
  }
}

}  // namespace relay::python
