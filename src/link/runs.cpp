#include "link/runs.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace relay {
namespace {

using TableSize = std::uint16_t;

/// A sort must save one part in this many to be worth its time, which leaves out large items.
constexpr std::size_t least_saving_divisor = 64;

/// Passes a constant for the common sizes, so that an item is copied without a call.
template <typename Work>
void with_item_bytes(std::size_t item_bytes, Work work) {
  switch (item_bytes) {
    case 8:
      return work(std::integral_constant<std::size_t, 8>{});
    case 16:
      return work(std::integral_constant<std::size_t, 16>{});
    case 32:
      return work(std::integral_constant<std::size_t, 32>{});
    default:
      return work(item_bytes);
  }
}

/// Zero beyond the end.
std::uint64_t word_at(std::span<const std::byte> table, std::size_t offset) {
  std::uint64_t word = 0;
  if (table.size() - offset >= sizeof word) {
    std::memcpy(&word, &table[offset], sizeof word);
  } else {
    std::memcpy(&word, &table[offset], table.size() - offset);
  }
  return word;
}

}  // namespace

std::optional<RunWriter> RunWriter::sort(std::span<std::byte> records, std::size_t item_bytes) {
  const std::size_t count = records.size() / (item_bytes + 1);
  const std::size_t least_saving = records.size() / least_saving_divisor + 1;
  if (records.size() > max_sorted_bytes || count < least_saving) return std::nullopt;

  RunWriter writer;
  auto& places = writer.ends_;
  for (std::size_t tag_at = item_bytes; tag_at < records.size(); tag_at += item_bytes + 1) {
    ++places[std::to_integer<std::size_t>(records[tag_at])];
  }
  std::size_t tags = 0;
  for (std::uint16_t place = 0; place < count; ++tags) place += std::exchange(places[tags], place);
  writer.last_tag_ = tags - 1;
  writer.table_bytes_ = (count + writer.last_tag_ + 7) / 8;
  if (sizeof(TableSize) + writer.table_bytes_ + least_saving > count) return std::nullopt;

  std::array<std::byte, max_sorted_bytes> copy;
  std::memcpy(copy.data(), records.data(), records.size());
  writer.items_ = records.subspan(count);
  // Each tag's place moves on from the start of its run to the end.
  with_item_bytes(item_bytes, [&](auto bytes) {
    std::byte* const items = writer.items_.data();
    const std::byte* const end = copy.data() + records.size();
    for (const std::byte* record = copy.data(); record != end; record += bytes + 1) {
      const std::size_t place = places[std::to_integer<std::size_t>(record[bytes])]++;
      std::memcpy(items + place * bytes, record, bytes);
    }
  });
  return writer;
}

std::span<std::byte> RunWriter::put_table_before(std::span<std::byte> items) const {
  std::byte* const table = items.data() - table_bytes_;
  std::fill_n(table, table_bytes_, std::byte{0xff});
  for (std::size_t tag = 0; tag < last_tag_; ++tag) {
    const std::size_t bit = ends_[tag] + tag;
    table[bit / 8] ^= std::byte{1} << bit % 8;
  }
  table[table_bytes_ - 1] &= std::byte{0xff} >> (table_bytes_ * 8 - ends_[last_tag_] - last_tag_);

  const auto size = static_cast<TableSize>(table_bytes_);
  std::memcpy(table - sizeof size, &size, sizeof size);
  return {table - sizeof size, items.data() + items.size()};
}

bool RunReader::open(std::span<const std::byte> payload, std::size_t max_records) {
  TableSize size = 0;
  if (payload.size() < sizeof size) return false;
  std::memcpy(&size, payload.data(), sizeof size);
  if (payload.size() - sizeof size < size) return false;
  const std::span<const std::byte> table = payload.subspan(sizeof size, size);
  items_ = payload.subspan(sizeof size + size);

  const std::size_t most = std::min(max_records, tags_.size());
  std::size_t count = 0;
  for (std::size_t offset = 0; offset < table.size(); offset += sizeof(std::uint64_t)) {
    for (std::uint64_t word = word_at(table, offset); word != 0; word &= word - 1) {
      // An item's tag is the number of zeros before its bit.
      const std::size_t tag = offset * 8 + std::countr_zero(word) - count;
      if (count == most || tag > 0xff) return false;
      tags_[count++] = static_cast<std::byte>(tag);
    }
  }
  count_ = count;
  return count > 0;
}

std::span<const std::byte> RunReader::restore(const std::byte* items, std::size_t item_bytes,
                                              std::byte* front) const {
  with_item_bytes(item_bytes, [&](auto bytes) {
    const std::byte* item = items;
    std::byte* record = front;
    for (const std::byte tag : std::span{tags_}.first(count_)) {
      std::memmove(record, item, bytes);
      record[bytes] = tag;
      item += bytes;
      record += bytes + 1;
    }
  });
  return {front, count_ * (item_bytes + 1)};
}

}  // namespace relay
