// Works through a batch of arrivals while the entries that later ones need are being fetched.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "relay/arrivals.hpp"

namespace relay::detail {

/// Where the search for a key will start, and what the part would have to work out again.
struct Whereabouts {
  const void* address;
  std::uint64_t hash;
};

/// Calls use(arrival, whereabouts) for each arrival from index `first` on, until it returns false.
/// Items have a `local_key` of the part.
template <typename Part, typename T>
[[gnu::always_inline]] inline void look_ahead(const Part& part, const Arrivals<T> batch, auto use,
                                              std::size_t first = 0) {
  constexpr std::size_t chunk_items = 512;
  constexpr std::size_t step_items = 8;
  constexpr std::size_t lead_items = 16;

  // All addresses come first. A prefetch that misses the TLB holds up the instructions behind it,
  // so misses overlap only where prefetches stand close together.
  std::array<Whereabouts, chunk_items> chunk;
  for (; first < batch.size(); first += chunk_items) {
    const std::size_t count = std::min(chunk_items, batch.size() - first);
    for (std::size_t index = 0; index < count; ++index) {
      chunk[index] = part.whereabouts_of(batch[first + index].item.local_key);
    }
    for (std::size_t index = 0, narrowed = 0, fetched = 0; index < count;) {
      const std::size_t step_end = std::min(index + step_items, count);
      for (; fetched < std::min(step_end + step_items + lead_items, count); ++fetched) {
        Part::prefetch(chunk[fetched].address);
      }
      for (; narrowed < std::min(step_end + step_items, count); ++narrowed) {
        Part::narrow_down(batch[first + narrowed].item.local_key, chunk[narrowed]);
      }
      for (; index < step_end; ++index) {
        if (!use(batch[first + index], chunk[index])) return;
      }
    }
  }
}

}  // namespace relay::detail
