// Works through a batch of arrivals while the memory that later ones need is being fetched.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "relay/arrivals.hpp"

namespace relay::detail {

#ifndef LOOK
#define LOOK 32
#endif
/// Enough to keep a core's misses overlapping.
inline constexpr std::size_t lookahead_items = LOOK;

/// A table up to this size stays in a core's own cache, where looking ahead only costs.
inline constexpr std::size_t cached_table_bytes = std::size_t{1} << 20;

/// Calls prefetch(item) well before use(arrival, what prefetch returned), for each arrival in order
/// until `use` returns false.
template <typename T>
[[gnu::always_inline]] inline void look_ahead(const Arrivals<T> batch, auto prefetch, auto use) {
  std::array<decltype(prefetch(batch[0].item)), lookahead_items> hints;
  for (std::size_t index = 0; index < std::min(batch.size(), lookahead_items); ++index) {
    hints[index] = prefetch(batch[index].item);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto hint = hints[index % lookahead_items];
    if (index + lookahead_items < batch.size()) {
      hints[index % lookahead_items] = prefetch(batch[index + lookahead_items].item);
    }
    if (!use(batch[index], hint)) return;
  }
}

}  // namespace relay::detail
