#include "porter/sorting.hpp"
#include "os/trial.hpp"

#include <array>
#include <cstring>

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

/// Sorts records up to the first whose window is not ready for it, or until less than a batch is
/// left. Returns where it stopped.
///
/// Virtual machines commonly turn speculative store bypass off, so that no load starts until every
/// earlier store has its address. A record's place takes three loads in a row: tag, turn, window.
/// So each of those is made for the whole batch first. See journal/250-sorting-in-batches.md.
template <std::size_t ItemBytes, std::size_t TagBytes, std::size_t batch, bool Ahead>
[[gnu::noinline]] const std::byte* sort_batches(const std::byte* record, const std::byte* end,
                                                std::span<const Turn> turns,
                                                detail::WriteWindow* windows,
                                                std::size_t out_bytes) {
  constexpr std::size_t in_bytes = ItemBytes + TagBytes;
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  for (; end - record >= std::ptrdiff_t{batch * in_bytes}; record += batch * in_bytes) {
#pragma GCC unroll 8
    for (std::size_t at = 0; at + 16 <= batch * in_bytes; at += Stage::line_bytes) {
      __builtin_prefetch(record + detail::read_ahead_bytes + at);
    }
    std::array<std::uint32_t, batch> ways;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < batch; ++index) {
      std::memcpy(&ways[index], &turns[detail::read_tag(record + index * in_bytes, ItemBytes, tag_mask)], 4);
    }
    std::array<std::byte*, batch> places;
    const auto copy = [&](std::size_t count) __attribute__((always_inline)) {
#pragma GCC unroll 8
      for (std::size_t index = 0; index < batch; ++index) {
        if (index >= count) break;
        const auto tag = static_cast<detail::Tag>(ways[index] >> 16);
        std::memcpy(places[index], record + index * in_bytes, ItemBytes);
        std::memcpy(places[index] + ItemBytes, &tag, sizeof tag);
      }
    };
    const auto place = [&]<std::size_t Index>() __attribute__((always_inline)) {
      detail::WriteWindow& window = windows[ways[Index] & 0xffff];
      places[Index] = window.next;
      if (window.next >= window.end) [[unlikely]] {
        copy(Index);
        record += Index * in_bytes;
        return false;
      }
      window.next += out_bytes;
      if (Ahead) __builtin_prefetch(places[Index] + detail::write_ahead_bytes, 1);
      return true;
    };
    const bool all = [&]<std::size_t... Index>(std::index_sequence<Index...>) __attribute__((always_inline)) {
      return (place.template operator()<Index>() && ...);
    }(std::make_index_sequence<batch>{});
    if (!all) break;
    copy(batch);
  }
  return record;
}

/// Looks two records ahead, so that only the window's load stands between two stores.
template <std::size_t ItemBytes, std::size_t TagBytes, bool Ahead>
[[gnu::noinline]] const std::byte* sort_piped(const std::byte* record, const std::byte* end,
                                              std::span<const Turn> turns,
                                              detail::WriteWindow* windows, std::size_t out_bytes) {
  constexpr std::ptrdiff_t in_bytes = ItemBytes + TagBytes;
  const auto tag_mask = static_cast<detail::Tag>(turns.size() - 1);
  if (end - record < 6 * in_bytes) return record;
  const Turn* turn = &turns[detail::read_tag(record, ItemBytes, tag_mask)];
  detail::WriteWindow* window = &windows[turn->link];
  const Turn* turn1 = &turns[detail::read_tag(record + in_bytes, ItemBytes, tag_mask)];
  for (end -= 6 * in_bytes; record <= end;) {
    __builtin_prefetch(record + detail::read_ahead_bytes);
#pragma GCC unroll 4
    for (int step = 0; step < 4; ++step, record += in_bytes) {
      std::byte* const place = window->next;
      if (place >= window->end) [[unlikely]] return record;
      const Turn* turn2 = &turns[detail::read_tag(record + 2 * in_bytes, ItemBytes, tag_mask)];
      detail::WriteWindow* const window1 = &windows[turn1->link];
      const detail::Tag tag = turn->tag;
      window->next = place + out_bytes;
      if (Ahead) __builtin_prefetch(place + detail::write_ahead_bytes, 1);
      std::memcpy(place, record, ItemBytes);
      std::memcpy(place + ItemBytes, &tag, sizeof tag);
      turn = turn1, turn1 = turn2, window = window1;
    }
  }
  return record;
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
  if (const long how = TRIAL(SORT, 0); how > 0 && ItemBytes == 16 && in_bytes == 17) {
    const auto quick = how == 1 ? sort_batches<16, 1, 4, false> : how == 2 ? sort_batches<16, 1, 8, false> : how == 3 ? sort_piped<16, 1, false> : how == 4 ? sort_batches<16, 1, 4, true> : sort_piped<16, 1, true>;
    for (const std::byte* const end = record + records.size(); (record = quick(record, end, turns, windows, out_bytes)) != end; record += in_bytes) {
      if (!forward_pair(next, turns[detail::read_tag(record, item_bytes, tag_mask)], detail::read_pair(record))) break;
    }
    const auto bytes = static_cast<std::size_t>(record - records.data());
    return {bytes, bytes / in_bytes};
  }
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
      return sort_wide<16>(next, records, cargo, turns);
    case 32:
      return sort_wide<32>(next, records, cargo, turns);
    default:
      return sort_wide<0>(next, records, cargo, turns);
  }
}

}  // namespace relay
