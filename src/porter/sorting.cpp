#include "porter/sorting.hpp"

#include <array>
#include <cstring>
#include "os/knob.hpp"

namespace relay {
namespace {

using detail::Turn;
using detail::WordPair;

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
    if (detail::try_write(window, record, item_bytes, turn.tag, out_bytes)) [[likely]] {
      continue;
    }
    if constexpr (ItemBytes == sizeof(WordPair)) {
      if (!forward_pair(next, turn, detail::read_pair(record))) break;
    } else {
      if (!next.renew_window(turn.link)) break;
      detail::write_record(window, record, item_bytes, turn.tag, out_bytes);
    }
  }
  const auto bytes = static_cast<std::size_t>(record - records.data());
  return {bytes, bytes / in_bytes};
}

/// Moves a few records at a time, and finds places for all of them before it copies any. One by
/// one, each look at a window would wait until the processor knew where the last record had gone.
template <std::size_t ItemBytes, std::size_t InBytes, int K, bool Pf>
struct GroupSorter {
  static constexpr std::size_t group_records = K;
  static constexpr std::size_t group_bytes = group_records * InBytes;

  /// Stops at a record whose window is full or of another form, and returns how many it has moved.
  /// `places` are those of the records before the one that it is to look at.
  template <typename... Places>
  [[gnu::always_inline]] std::size_t move(const std::byte* group, Places... places) const {
    if constexpr (sizeof...(places) < group_records) {
      const std::byte* const record = group + sizeof...(places) * InBytes;
      const Turn& turn = turns[tag_of(record)];
      detail::WriteWindow& window = windows[turn.link];
      if (std::byte* const place = window.next; place < window.end) [[likely]] {
        if (Pf) __builtin_prefetch(place + detail::write_ahead_bytes, 1);
        window.next = place + out_bytes;
        return move(group, places..., Place{place, turn.tag});
      }
    }
    ((copy(group, places), group += InBytes), ...);
    return sizeof...(places);
  }

  struct Place {
    std::byte* record;
    detail::Tag tag;
  };

  [[gnu::always_inline]] std::size_t tag_of(const std::byte* record) const {
    return detail::read_tag(record, ItemBytes, 0xffff) & tag_mask;
  }

  [[gnu::always_inline]] static void copy(const std::byte* record, Place place) {
    std::memcpy(place.record, record, ItemBytes);
    std::memcpy(place.record + ItemBytes, &place.tag, sizeof place.tag);
  }

  const Turn* turns;
  std::size_t tag_mask;
  detail::WriteWindow* windows;
  std::size_t out_bytes;
};

template <std::size_t ItemBytes, std::size_t InBytes, int K, bool Pf>
[[gnu::noinline]] Moved sort_groups(Porter& next, std::span<const std::byte> records,
                                    const Cargo& cargo, std::span<const Turn> turns) {
  using Sorter = GroupSorter<ItemBytes, InBytes, K, Pf>;
  const Sorter sorter{turns.data(), turns.size() - 1, next.windows_to_sort_onto(),
                      next.record_bytes()};
  const std::byte* record = records.data();
  const std::byte* const end = record + records.size();
  while (static_cast<std::size_t>(end - record) >= Sorter::group_bytes) {
    for (std::size_t offset = 0; offset < Sorter::group_bytes; offset += Stage::line_bytes) {
      __builtin_prefetch(record + detail::read_ahead_bytes + offset);
    }
    const std::size_t moved = sorter.move(record);
    record += moved * InBytes;
    if (moved == Sorter::group_records) [[likely]] {
      continue;
    }
    const std::size_t link = turns[sorter.tag_of(record)].link;
    if (next.has_room(link) || !next.renew_window(link)) break;
  }
  const auto bytes = static_cast<std::size_t>(record - records.data());
  const Moved rest = sort_wide<ItemBytes>(next, records.subspan(bytes), cargo, turns);
  return {bytes + rest.bytes, bytes / InBytes + rest.items};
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

}  // namespace

Moved sort_onto(Porter& next, std::span<const std::byte> records, const Cargo& cargo,
                const Form& form, std::span<const Turn> turns) {
  if (form.is_narrow) return sort_narrow(next, records, cargo, form, turns);
  switch (cargo.item_bytes) {
    case 8:
      return sort_wide<8>(next, records, cargo, turns);
    case 16:
      if (cargo.record_bytes == 17 && KNOB(GROUP, 0) == 1)
        return sort_groups<16, 17, 4, true>(next, records, cargo, turns);
      if (cargo.record_bytes == 17 && KNOB(GROUP, 0) == 2)
        return sort_groups<16, 17, 4, false>(next, records, cargo, turns);
      if (cargo.record_bytes == 17 && KNOB(GROUP, 0) == 3)
        return sort_groups<16, 17, 8, false>(next, records, cargo, turns);
      return sort_wide<16>(next, records, cargo, turns);
    case 32:
      return sort_wide<32>(next, records, cargo, turns);
    default:
      return sort_wide<0>(next, records, cargo, turns);
  }
}

}  // namespace relay
