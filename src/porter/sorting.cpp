#include "porter/sorting.hpp"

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
