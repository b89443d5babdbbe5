// The state behind the inline push and pull. Not for users; it may change in any version.
//
// Items travel as records: the item's bytes, then a little-endian tag of 0, 1 or 2 bytes that says
// which (sender, target) pair it belongs to among those that share the link.
//
// Items of two words often have the same second word, such as a count of 1. The records of a
// *narrow* block leave that word out; see src/porter/narrowing.hpp.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "relay/base/rank.hpp"

namespace relay::detail {

static_assert(std::endian::native == std::endian::little, "Tags and frames are little-endian");

using Tag = std::uint16_t;

/// Tags are always read and written two bytes wide, whatever their width on the link, which saves
/// a branch an item. So this many bytes past the end of every window belong to the window's user.
inline constexpr std::size_t window_slack_bytes = sizeof(Tag);

/// Where an item goes next: onto which of a porter's links, and under which tag.
struct Turn {
  std::uint16_t link = 0;
  Tag tag = 0;
};

inline constexpr std::size_t word_bytes = sizeof(std::uint64_t);

/// An item of the one size that can be narrowed.
struct WordPair {
  std::uint64_t first;
  std::uint64_t second;
};

/// No item's narrow record begins with this. It is small, so that it leaves the top bytes of small
/// indices alike for the gateway to pack.
inline constexpr std::uint64_t escape_word = 0x9e37;

/// Room on a link for a whole number of records, from `next` to the end for their form. The end for
/// the other form is never after `next`, so a wide record pays nothing for there being narrow ones.
struct WriteWindow {
  std::byte* next = nullptr;
  std::byte* end = nullptr;
  std::byte* narrow_end = nullptr;
  /// The second word that narrow records leave out.
  std::uint64_t constant = 0;
};

/// The lines ahead are in another core's cache, or in none. Asking for them early hides the wait.
inline constexpr std::size_t write_ahead_bytes = 320;
inline constexpr std::size_t read_ahead_bytes = 3072;

/// What push() needs.
struct PushState {
  const Turn* turns = nullptr;     ///< By target rank.
  WriteWindow* windows = nullptr;  ///< By Turn::link. Any call of the library may change it.
  std::size_t record_bytes = 0;    ///< Of a wide record.
  unsigned targets = 0;            ///< The job's size while pushes are allowed, and zero otherwise.
  /// The same if each target has the link of its own number, without tags, and zero otherwise.
  unsigned direct_targets = 0;
};

/// What pull() needs: records that arrived on one link of the last hop.
struct PullState {
  const std::byte* next = nullptr;
  const std::byte* end = nullptr;
  const Rank* senders = nullptr;  ///< By tag.
  std::size_t record_bytes = 0;
  Tag tag_mask = 0;
};

/// Records that are lent to the caller where they lie.
struct Records {
  const std::byte* first = nullptr;
  std::size_t count = 0;
  std::size_t item_bytes = 0;
  std::size_t record_bytes = 0;
  const Rank* senders = nullptr;  ///< By tag.
  Tag tag_mask = 0;
};

[[gnu::always_inline]] inline std::uint64_t read_word(const void* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

[[gnu::always_inline]] inline WordPair read_pair(const void* item) {
  return {read_word(item), read_word(static_cast<const std::byte*>(item) + word_bytes)};
}

/// In place of a Tag, where it is known at compile time that records have none.
struct NoTag {};

/// Where an item comes from. A `fresh` one may just have been put together from its fields, and a
/// load that spans two of those stores would wait until both have reached the cache.
enum class Origin : bool { fresh, array };

template <Origin From>
[[gnu::always_inline]] inline void copy_item(std::byte* record, const void* item,
                                             std::size_t item_bytes) {
  constexpr std::size_t most_words = 8;
  if (From == Origin::array || __builtin_constant_p(item_bytes) == 0 ||
      item_bytes <= sizeof(WordPair) || item_bytes % word_bytes != 0 ||
      item_bytes > most_words * word_bytes) {
    std::memcpy(record, item, item_bytes);
    return;
  }
#pragma GCC unroll 8
  for (std::size_t offset = 0; offset < item_bytes; offset += word_bytes) {
    const std::uint64_t word = read_word(static_cast<const std::byte*>(item) + offset);
    std::memcpy(record + offset, &word, sizeof word);
  }
}

/// The window must have room.
template <Origin From = Origin::fresh, typename TagOrNone = Tag>
[[gnu::always_inline]] inline void write_record(WriteWindow& window, const void* item,
                                                std::size_t item_bytes, TagOrNone tag,
                                                std::size_t record_bytes) {
  std::byte* const record = window.next;
  __builtin_prefetch(record + write_ahead_bytes, /*for writing*/ 1);
  copy_item<From>(record, item, item_bytes);
  if constexpr (!std::is_same_v<TagOrNone, NoTag>) {
    const Tag wide_tag = tag;
    std::memcpy(record + item_bytes, &wide_tag, sizeof wide_tag);
  }
  window.next = record + record_bytes;
}

/// Returns false unless the window is narrow, has room, and suits the item.
[[gnu::always_inline]] inline bool try_write_narrow(WriteWindow& window, WordPair item, auto tag,
                                                    std::size_t wide_bytes) {
  if (window.next >= window.narrow_end || item.second != window.constant ||
      item.first == escape_word) [[unlikely]] {
    return false;
  }
  write_record(window, &item.first, word_bytes, tag, wide_bytes - word_bytes);
  return true;
}

/// Writes an item in the window's form. False means that its porter has to see to it.
template <Origin From = Origin::fresh>
[[gnu::always_inline]] inline bool try_write(WriteWindow& window, const void* item,
                                             std::size_t item_bytes, auto tag,
                                             std::size_t wide_bytes) {
  // The usual form comes first, where it takes no jump. An item whose second word is a constant of
  // the program usually meets a narrow window.
  const std::uint64_t second = item_bytes == sizeof(WordPair) ? read_pair(item).second : 0;
  if (item_bytes == sizeof(WordPair) && __builtin_constant_p(second)) {
    if (try_write_narrow(window, read_pair(item), tag, wide_bytes)) [[likely]] {
      return true;
    }
    if (window.next >= window.end) return false;
    write_record<From>(window, item, item_bytes, tag, wide_bytes);
    return true;
  }
  if (window.next < window.end) [[likely]] {
    write_record<From>(window, item, item_bytes, tag, wide_bytes);
    return true;
  }
  return item_bytes == sizeof(WordPair) &&
         try_write_narrow(window, read_pair(item), tag, wide_bytes);
}

/// Writes an item to a target's window. False means that the conveyor has to see to it.
/// `IsAdmitted` says that pushes are allowed and the target exists.
template <bool IsAdmitted = false, Origin From = Origin::fresh>
[[gnu::always_inline]] inline bool try_push(const PushState& push, unsigned target,
                                            const void* item, std::size_t item_bytes) {
  if (target < push.direct_targets) {
    return try_write<From>(push.windows[target], item, item_bytes, NoTag{}, item_bytes);
  }
  if (!IsAdmitted && target >= push.targets) [[unlikely]] {
    return false;
  }
  const Turn turn = push.turns[target];
  return try_write<From>(push.windows[turn.link], item, item_bytes, turn.tag, push.record_bytes);
}

/// Writes items that lie end to end, all with one tag, as far as a wide window has room. Returns
/// how many.
[[gnu::always_inline]] inline std::size_t write_series(WriteWindow& window, const std::byte* items,
                                                       std::size_t count, std::size_t item_bytes,
                                                       Tag tag, std::size_t record_bytes) {
  WriteWindow own{window.next, window.end};
  std::size_t written = 0;
  for (; written < count && own.next < own.end; ++written, items += item_bytes) {
    write_record<Origin::array>(own, items, item_bytes, tag, record_bytes);
  }
  window.next = own.next;
  return written;
}

inline Tag read_tag(const std::byte* record, std::size_t item_bytes, Tag mask) {
  Tag tag = 0;
  std::memcpy(&tag, record + item_bytes, sizeof tag);
  return tag & mask;
}

}  // namespace relay::detail
