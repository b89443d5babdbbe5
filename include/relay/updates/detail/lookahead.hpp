// Works through a batch of arrivals in groups, and fetches what a group needs all at once.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "relay/arrivals.hpp"

namespace relay::detail {

/// A table up to this size stays in a core's own cache, where looking ahead only costs.
inline constexpr std::size_t cached_table_bytes = std::size_t{1} << 20;

/// Where the search for a key will start, and what the part would have to work out again.
struct Whereabouts {
  const void* address;
  std::uint64_t hint;
};

/// Calls use(arrival, hint) for each arrival in order, until it returns false. Items have a
/// `local_key` of the part.
template <typename Part, typename T>
[[gnu::always_inline]] inline void look_ahead(const Part& part, const Arrivals<T> batch, auto use) {
  constexpr std::size_t group_items = 64;
  std::array<Whereabouts, group_items> group;
  for (std::size_t first = 0; first < batch.size(); first += group_items) {
    const std::size_t count = std::min(group_items, batch.size() - first);
    for (std::size_t index = 0; index < count; ++index) {
      group[index] = part.whereabouts_of(batch[first + index].item.local_key);
    }
    // A prefetch that misses the TLB holds up the instructions behind it. So misses overlap only as
    // far as the processor can see ahead, and this loop must do nothing else.
    for (std::size_t index = 0; index < count; ++index) {
      const auto* const start = static_cast<const std::byte*>(group[index].address);
      __builtin_prefetch(start, /*for writing*/ 1);
      if constexpr (Part::search_bytes > 0) __builtin_prefetch(start + Part::search_bytes, 1);
    }
    for (std::size_t index = 0; index < count; ++index) {
      if (!use(batch[first + index], group[index].hint)) return;
    }
  }
}

}  // namespace relay::detail
