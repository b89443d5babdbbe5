// The state behind the inline push and pull. Not for users; it may change in any version.
//
// Items travel as records: the item's bytes, then a little-endian tag of 0, 1 or 2 bytes that says
// which (sender, target) pair it belongs to among those that share the link.
//
// Items of two words often have the same second word, such as a count of 1. A *narrow* block has
// that constant once, and its records leave it out. Any other item takes an *escape* of three
// records with the same tag: escape_word, its first word, and its second.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <initializer_list>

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

/// Small, so that it leaves the top bytes of small indices alike for the gateway to pack.
inline constexpr std::uint64_t escape_word = 0x9e37;
/// An escape is never split, so a narrow window is followed by room for so many records.
inline constexpr std::size_t escape_extra_records = 2;

/// Room on a link for a whole number of records. Full, or not open, when next == end.
struct WriteWindow {
  std::byte* next = nullptr;
  std::byte* end = nullptr;
  std::uint64_t constant = 0;
  std::uint32_t escapes = 0;
  bool is_narrow = false;
};

/// The lines ahead are in another core's cache, or in none. Asking for them early hides the wait.
inline constexpr std::size_t write_ahead_bytes = 320;
inline constexpr std::size_t read_ahead_bytes = 1024;

/// What push() needs.
struct PushState {
  const Turn* turns = nullptr;     ///< By target rank.
  WriteWindow* windows = nullptr;  ///< By Turn::link.
  std::size_t record_bytes = 0;    ///< In a wide window.
  unsigned targets = 0;            ///< The job's size while pushes are allowed, and zero otherwise.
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

inline std::uint64_t read_word(const std::byte* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

/// What a porter chooses the form of its blocks by.
[[gnu::always_inline]] inline std::uint64_t sample_of(const void* item, std::size_t item_bytes) {
  if (item_bytes != sizeof(WordPair)) return 0;
  return read_word(static_cast<const std::byte*>(item) + word_bytes);
}

[[gnu::always_inline]] inline void write_record(WriteWindow& window, const void* item,
                                                std::size_t item_bytes, Tag tag,
                                                std::size_t record_bytes) {
  std::byte* const record = window.next;
  __builtin_prefetch(record + write_ahead_bytes, /*for writing*/ 1);
  std::memcpy(record, item, item_bytes);
  std::memcpy(record + item_bytes, &tag, sizeof tag);
  window.next = record + record_bytes;
}

[[gnu::noinline]] inline void write_escape(WriteWindow& window, WordPair item, Tag tag,
                                           std::size_t narrow_bytes) {
  for (const std::uint64_t word : {escape_word, item.first, item.second}) {
    write_record(window, &word, sizeof word, tag, narrow_bytes);
  }
  if (window.next > window.end) window.end = window.next;
  ++window.escapes;
}

/// Writes an item in the window's form. The window must have room.
[[gnu::always_inline]] inline void write_item(WriteWindow& window, const void* item,
                                              std::size_t item_bytes, Tag tag,
                                              std::size_t wide_bytes) {
  if (item_bytes != sizeof(WordPair) || !window.is_narrow) {
    return write_record(window, item, item_bytes, tag, wide_bytes);
  }
  const WordPair pair{read_word(static_cast<const std::byte*>(item)), sample_of(item, item_bytes)};
  if (pair.second != window.constant || pair.first == escape_word) [[unlikely]] {
    return write_escape(window, pair, tag, wide_bytes - word_bytes);
  }
  write_record(window, &pair.first, word_bytes, tag, wide_bytes - word_bytes);
}

inline Tag read_tag(const std::byte* record, std::size_t item_bytes, Tag mask) {
  Tag tag = 0;
  std::memcpy(&tag, record + item_bytes, sizeof tag);
  return tag & mask;
}

}  // namespace relay::detail
