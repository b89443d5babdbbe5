#include "porter/sorting.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

namespace relay {
namespace {

using detail::Turn;
using detail::WordPair;

/// A stretch's end costs a wrong guess of the processor's, which so many records make up for.
constexpr std::size_t shortest_stretch = 8;

/// Not masked.
template <std::size_t ItemBytes, std::size_t TagBytes>
[[gnu::always_inline]] inline auto tag_of(const std::byte* record) {
  std::conditional_t<TagBytes == 1, std::uint8_t, detail::Tag> tag = 0;
  std::memcpy(&tag, record + ItemBytes, sizeof tag);
  return tag;
}

/// For an item that detail::try_write() has turned down. Returns false if there is no room.
[[gnu::noinline]] bool forward_pair(Porter& next, Turn turn, WordPair item) {
  if (!next.has_room(turn.link) && !next.renew_window(turn.link)) return false;
  next.write_pair(turn, item);
  return true;
}

/// ItemBytes is 0 for a size known only at run time.
template <std::size_t ItemBytes>
[[gnu::noinline]] Moved sort_wide(Porter& next, std::span<const std::byte> records,
                                  const Cargo& cargo, std::span<const Turn> turns) {
  // In locals, because the compiler must assume that every byte written could change a member.
  const std::size_t item_bytes = ItemBytes != 0 ? ItemBytes : cargo.item_bytes;
  const std::size_t in_bytes = cargo.record_bytes;
  const std::size_t out_bytes = next.record_bytes();
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  detail::WriteWindow* const windows = next.windows_to_sort_onto();

  const std::byte* record = records.data();
  for (const std::byte* const end = record + records.size(); record != end; record += in_bytes) {
    __builtin_prefetch(record + detail::read_ahead_bytes);
    const Turn turn = turns[detail::read_tag(record, item_bytes, tag_mask)];
    detail::WriteWindow& window = windows[turn.link];
    if (detail::try_write<detail::Origin::array>(window, record, item_bytes, turn.tag, out_bytes))
        [[likely]] {
      continue;
    }
    if constexpr (ItemBytes == sizeof(WordPair)) {
      if (!forward_pair(next, turn, detail::read_pair(record))) break;
    } else {
      if (!next.renew_window(turn.link)) break;
      detail::write_record<detail::Origin::array>(window, record, item_bytes, turn.tag, out_bytes);
    }
  }
  const auto bytes = static_cast<std::size_t>(record - records.data());
  return {bytes, bytes / in_bytes};
}

[[gnu::noinline]] Moved sort_narrow(Porter& next, std::span<const std::byte> records,
                                    const Cargo& cargo, const Form& form,
                                    std::span<const Turn> turns) {
  const std::size_t out_bytes = next.record_bytes();
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  detail::WriteWindow* const windows = next.windows_to_sort_onto();

  const auto forward = [&](WordPair item, detail::Tag tag) __attribute__((always_inline)) {
    const Turn turn = turns[tag & tag_mask];
    detail::WriteWindow& window = windows[turn.link];
    if (detail::try_write_narrow(window, item, turn.tag, out_bytes)) [[likely]] {
      return true;
    }
    return detail::try_write(window, &item, sizeof item, turn.tag, out_bytes) ||
           forward_pair(next, turn, item);
  };
  return read_narrow(records, cargo, form, forward);
}

Moved sort_singly(Porter& next, std::span<const std::byte> records, const Cargo& cargo,
                  const Form& form, std::span<const Turn> turns) {
  if (form.is_narrow) return sort_narrow(next, records, cargo, form, turns);
  switch (cargo.item_bytes) {
    case 8:
      return sort_wide<8>(next, records, cargo, turns);
    case 16:
      return sort_wide<16>(next, records, cargo, turns);
    case 32:
      return sort_wide<32>(next, records, cargo, turns);
    default:
      return sort_wide<0>(next, records, cargo, turns);
  }
}

/// Sorts records up to the first that its window can't take as it is, or until less than a batch is
/// left. The sizes are those in a block of that form.
///
/// A record's place takes three loads in a row: tag, turn and window. Loads may have to wait for
/// the address of every earlier store, so a batch makes each of them for all its records before it
/// copies any. See journal/250-sorting-in-batches.md.
template <std::size_t ItemBytes, std::size_t TagBytes, bool IsNarrow>
Moved sort_batches(Porter& next, std::span<const std::byte> records, std::uint64_t constant,
                   std::span<const Turn> turns) {
  constexpr std::size_t batch = 4;
  constexpr std::size_t in_bytes = ItemBytes + TagBytes;
  const std::size_t out_bytes = next.record_bytes() - (IsNarrow ? detail::word_bytes : 0);
  const std::size_t tag_mask = turns.size() - 1;
  detail::WriteWindow* const windows = next.windows_to_sort_onto();

  const std::byte* first = records.data();
  const std::byte* const end = first + records.size() / (batch * in_bytes) * (batch * in_bytes);
  // As words, so that each takes one load and one register.
  std::array<std::uint32_t, batch> batch_turns{};
  std::array<std::byte*, batch> places{};
  const auto copy = [&](std::size_t count) __attribute__((always_inline)) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < batch; ++index, first += in_bytes) {
      if (index == count) break;
      const detail::Tag tag = std::bit_cast<Turn>(batch_turns[index]).tag;
      std::memcpy(places[index], first, ItemBytes);
      std::memcpy(places[index] + ItemBytes, &tag, sizeof tag);
    }
  };
  const auto find_places = [&]() __attribute__((always_inline)) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < batch; ++index) {
      detail::WriteWindow& window = windows[std::bit_cast<Turn>(batch_turns[index]).link];
      const bool is_taken =
          IsNarrow ? window.next < window.narrow_end && window.constant == constant &&
                         detail::read_word(first + index * in_bytes) != detail::escape_word
                   : window.next < window.end;
      if (!is_taken) [[unlikely]] {
        copy(index);
        return false;
      }
      places[index] = window.next;
      __builtin_prefetch(window.next + detail::write_ahead_bytes, /*for writing*/ 1);
      window.next += out_bytes;
    }
    return true;
  };
  while (first != end) {
    __builtin_prefetch(first + detail::read_ahead_bytes);
    if constexpr (batch * in_bytes > Stage::line_bytes) {
      __builtin_prefetch(first + detail::read_ahead_bytes + Stage::line_bytes);
    }
#pragma GCC unroll 4
    for (std::size_t index = 0; index < batch; ++index) {
      const auto tag = tag_of<ItemBytes, TagBytes>(first + index * in_bytes);
      batch_turns[index] = std::bit_cast<std::uint32_t>(turns[tag & tag_mask]);
    }
    if (!find_places()) break;
    copy(batch);
  }
  const auto bytes = static_cast<std::size_t>(first - records.data());
  return {bytes, bytes / in_bytes};
}

/// Sorts records for as long as they come in *stretches* with one tag, as a series that was pushed
/// to one target does. It stops as sort_batches() does, or after a few short stretches in a row.
template <std::size_t ItemBytes, std::size_t TagBytes, bool IsNarrow>
Moved sort_stretches(Porter& next, std::span<const std::byte> records, std::uint64_t constant,
                     std::span<const Turn> turns) {
  constexpr int most_short_stretches = 4;
  constexpr std::size_t in_bytes = ItemBytes + TagBytes;
  const std::size_t out_bytes = next.record_bytes() - (IsNarrow ? detail::word_bytes : 0);
  detail::WriteWindow* const windows = next.windows_to_sort_onto();

  const std::byte* record = records.data();
  const std::byte* const end = record + records.size();
  for (int short_stretches = 0; record != end && short_stretches < most_short_stretches;) {
    const std::byte* const first = record;
    const auto tag = tag_of<ItemBytes, TagBytes>(first);
    const Turn turn = turns[tag & (turns.size() - 1)];
    detail::WriteWindow& window = windows[turn.link];
    if (IsNarrow && window.constant != constant) break;
    detail::WriteWindow own{window.next, IsNarrow ? window.narrow_end : window.end};
    bool is_turned_down = false;
    do {
      is_turned_down =
          own.next >= own.end || (IsNarrow && detail::read_word(record) == detail::escape_word);
      if (is_turned_down) break;
      __builtin_prefetch(record + detail::read_ahead_bytes);
      detail::write_record<detail::Origin::array>(own, record, ItemBytes, turn.tag, out_bytes);
      record += in_bytes;
    } while (record != end && tag_of<ItemBytes, TagBytes>(record) == tag);
    window.next = own.next;
    if (is_turned_down) break;
    short_stretches = record < first + shortest_stretch * in_bytes ? short_stretches + 1 : 0;
  }
  const auto bytes = static_cast<std::size_t>(record - records.data());
  return {bytes, bytes / in_bytes};
}

/// Goes by the first few records.
template <std::size_t ItemBytes, std::size_t TagBytes, bool IsNarrow>
Moved sort_quickly(Porter& next, std::span<const std::byte> records, std::uint64_t constant,
                   std::span<const Turn> turns) {
  constexpr std::size_t in_bytes = ItemBytes + TagBytes;
  // One change of tag is allowed, since this may be near the end of a stretch.
  constexpr std::size_t sample = 2 * shortest_stretch;
  std::size_t changes = sample;
  if (records.size() > sample * in_bytes) {
    changes = 0;
    for (std::size_t index = 0; index < sample; ++index) {
      const std::byte* const record = &records[index * in_bytes];
      changes += static_cast<std::size_t>(tag_of<ItemBytes, TagBytes>(record) !=
                                          tag_of<ItemBytes, TagBytes>(record + in_bytes));
    }
  }
  const auto sort = changes <= 1 ? sort_stretches<ItemBytes, TagBytes, IsNarrow>
                                 : sort_batches<ItemBytes, TagBytes, IsNarrow>;
  return sort(next, records, constant, turns);
}

using QuickSorter = decltype(&sort_quickly<8, 1, false>);

/// Null for the less usual sizes.
template <std::size_t TagBytes>
QuickSorter quick_sorter_for(std::size_t item_bytes, const Form& form) {
  if (form.is_narrow) return sort_quickly<8, TagBytes, true>;
  if (item_bytes == 8) return sort_quickly<8, TagBytes, false>;
  if (item_bytes == 16) return sort_quickly<16, TagBytes, false>;
  return nullptr;
}

}  // namespace

Moved sort_onto(Porter& next, std::span<const std::byte> records, const Cargo& cargo,
                const Form& form, std::span<const Turn> turns) {
  const std::size_t tag_bytes = cargo.record_bytes - cargo.item_bytes;
  const QuickSorter sort_some = tag_bytes == 1   ? quick_sorter_for<1>(cargo.item_bytes, form)
                                : tag_bytes == 2 ? quick_sorter_for<2>(cargo.item_bytes, form)
                                                 : nullptr;
  if (sort_some == nullptr) return sort_singly(next, records, cargo, form, turns);

  // Where no batch gets going, the windows have yet to open, or are of another form.
  constexpr std::size_t records_after_a_miss = 32;
  Moved moved;
  while (true) {
    const Moved batches = sort_some(next, records.subspan(moved.bytes), form.constant, turns);
    const auto rest = records.subspan(moved.bytes + batches.bytes);
    const std::size_t count = batches.items == 0 ? records_after_a_miss : 1 + form.spare_records();
    const auto few = rest.first(std::min(rest.size(), count * cargo.in(form).record_bytes));
    const Moved singles = sort_singly(next, few, cargo, form, turns);
    moved = {moved.bytes + batches.bytes + singles.bytes,
             moved.items + batches.items + singles.items, singles.is_cut_short};
    const bool is_refused = singles.bytes < few.size() && !singles.is_cut_short;
    if (is_refused || few.size() == rest.size()) return moved;
  }
}

}  // namespace relay
