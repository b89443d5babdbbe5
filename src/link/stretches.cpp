#include "link/stretches.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <type_traits>

namespace relay {
namespace {

using Preamble = std::uint16_t;
constexpr Preamble mark = 0x8000;

/// The search ends at the first record by which the stretches have been shorter than this.
constexpr std::size_t least_mean_records = 12;
/// But it begins with the end of one, and a few single records may follow that.
constexpr std::size_t spare_stretches = 4;
/// It must save one part in this many to be worth its time, which leaves out large items.
constexpr std::size_t least_saving_divisor = 64;

template <std::size_t Size>
using Constant = std::integral_constant<std::size_t, Size>;

/// Passes constants for the common sizes, so that a record is copied without a call.
void with_sizes(std::size_t item_bytes, std::size_t tag_bytes, auto work) {
  if (item_bytes == 16 && tag_bytes == 1) return work(Constant<16>{}, Constant<1>{});
  if (item_bytes == 16 && tag_bytes == 2) return work(Constant<16>{}, Constant<2>{});
  if (item_bytes == 8 && tag_bytes == 1) return work(Constant<8>{}, Constant<1>{});
  work(item_bytes, tag_bytes);
}

Preamble preamble_of(std::span<const std::byte> payload) {
  Preamble preamble = 0;
  if (payload.size() >= sizeof preamble) std::memcpy(&preamble, payload.data(), sizeof preamble);
  return preamble;
}

}  // namespace

std::optional<Stretches> Stretches::find(std::span<const std::byte> records, const Cargo& sizes) {
  Stretches found{sizes};
  const std::size_t count = records.size() / sizes.record_bytes;
  const std::size_t least_saving = records.size() / least_saving_divisor + 1;
  if (sizes.item_bytes == 0 || count * found.tag_bytes_ < least_saving ||
      count > std::numeric_limits<std::uint16_t>::max()) {
    return std::nullopt;
  }
  // Read from its end, a tag of one byte reaches into its item, and not past the records.
  const std::byte* const tags = records.data() + sizes.record_bytes - sizeof(detail::Tag);
  const auto tag_at = [&, shift = 8 * (sizeof(detail::Tag) - found.tag_bytes_)](std::size_t index) {
    return static_cast<detail::Tag>(detail::read_tag(tags, index * sizes.record_bytes, 0xffff) >>
                                    shift);
  };
  for (std::size_t next = 0; next < count;) {
    if (found.size_ == found.stretches_.size() ||
        found.size_ > next / least_mean_records + spare_stretches) {
      return std::nullopt;
    }
    const std::size_t first = next;
    const detail::Tag tag = tag_at(first);
    while (++next < count && tag_at(next) == tag) {
    }
    found.stretches_[found.size_++] = {static_cast<std::uint16_t>(next - first), tag};
  }
  found.count_ = count;
  if (found.table_bytes() + least_saving > count * found.tag_bytes_) return std::nullopt;
  return found;
}

std::span<std::byte> Stretches::strip_tags(std::span<std::byte> records) const {
  const std::span<std::byte> items = records.subspan(count_ * tag_bytes_);
  with_sizes(item_bytes_, tag_bytes_, [&](auto item_bytes, auto tag_bytes) {
    std::byte* const to = items.data();
    const std::byte* const from = records.data();
    for (std::size_t index = count_; index-- > 0;) {
      std::memmove(to + index * item_bytes, from + index * (item_bytes + tag_bytes), item_bytes);
    }
  });
  return items;
}

std::size_t Stretches::table_bytes() const {
  return sizeof(Preamble) + size_ * entry_bytes();
}

std::span<std::byte> Stretches::put_table_before(std::span<std::byte> items) const {
  std::byte* const table = items.data() - table_bytes();
  const auto preamble = static_cast<Preamble>(mark | size_);
  std::memcpy(table, &preamble, sizeof preamble);
  for (std::size_t index = 0; index < size_; ++index) {
    std::memcpy(table + sizeof preamble + index * entry_bytes(), &stretches_[index], entry_bytes());
  }
  return {table, items.data() + items.size()};
}

bool Stretches::is_form_of(std::span<const std::byte> payload) {
  return (preamble_of(payload) & mark) != 0;
}

std::optional<Stretches> Stretches::read(std::span<const std::byte> payload, const Cargo& sizes,
                                         std::size_t max_records) {
  Stretches table{sizes};
  table.size_ = preamble_of(payload) ^ mark;
  if (table.tag_bytes_ == 0 || table.size_ > table.stretches_.size() ||
      table.table_bytes() > payload.size()) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < table.size_; ++index) {
    Stretch& stretch = table.stretches_[index] = {};
    std::memcpy(&stretch, &payload[sizeof(Preamble) + index * table.entry_bytes()],
                table.entry_bytes());
    table.count_ += stretch.records;
  }
  if (table.count_ == 0 || table.count_ > max_records) return std::nullopt;
  return table;
}

std::span<const std::byte> Stretches::restore(const std::byte* items, std::byte* front) const {
  with_sizes(item_bytes_, tag_bytes_, [&](auto item_bytes, auto tag_bytes) {
    const std::byte* item = items;
    std::byte* record = front;
    for (const auto [records, tag] : std::span{stretches_}.first(size_)) {
      for (std::size_t left = records; left > 0; --left) {
        std::memmove(record, item, item_bytes);
        std::memcpy(record + item_bytes, &tag, tag_bytes);
        item += item_bytes;
        record += item_bytes + tag_bytes;
      }
    }
  });
  return {front, count_ * (item_bytes_ + tag_bytes_)};
}

}  // namespace relay
