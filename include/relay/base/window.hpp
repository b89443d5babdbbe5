// The state behind the inline push and pull. Not for users; it may change in any version.
//
// Items travel as records: the item's bytes, then a little-endian tag of 0, 1 or 2 bytes that says
// which (sender, target) pair it belongs to among those that share the link.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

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

/// Room on a link for a whole number of records. Full, or not open, when next == end.
struct WriteWindow {
  std::byte* next = nullptr;
  std::byte* end = nullptr;
};

/// The lines ahead are in another core's cache, or in none. Asking for them early hides the wait.
inline constexpr std::size_t write_ahead_bytes = 320;
inline constexpr std::size_t read_ahead_bytes = 3072;

/// What push() needs.
struct PushState {
  const Turn* turns = nullptr;     ///< By target rank.
  WriteWindow* windows = nullptr;  ///< By Turn::link.
  std::size_t record_bytes = 0;
  unsigned targets = 0;  ///< The job's size while pushes are allowed, and zero otherwise.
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

/// The window must have room.
[[gnu::always_inline]] inline void write_record(WriteWindow& window, const void* item,
                                                std::size_t item_bytes, Tag tag,
                                                std::size_t record_bytes) {
  std::byte* const record = window.next;
  __builtin_prefetch(record + write_ahead_bytes, /*for writing*/ 1);
  std::memcpy(record, item, item_bytes);
  std::memcpy(record + item_bytes, &tag, sizeof tag);
  window.next = record + record_bytes;
}

inline Tag read_tag(const std::byte* record, std::size_t item_bytes, Tag mask) {
  Tag tag = 0;
  std::memcpy(&tag, record + item_bytes, sizeof tag);
  return tag & mask;
}

}  // namespace relay::detail
