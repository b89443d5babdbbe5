// Counts and digests what arrives in a resumable phase, before it is applied like any other batch.
#pragma once

#include <cstdint>

#include "relay/arrivals.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/tally.hpp"

namespace relay::detail {

/// One loop for both would be too long for the table's cache misses to overlap. Instead this one
/// fetches a small array's elements, which processes that share a core push out of its cache.
/// See journal/134-what-resuming-costs-a-calm-phase.md.
template <typename Part, typename Update>
[[gnu::noinline, gnu::flatten]] void tally_arrivals(const Part& part, const Arrivals<Update> batch,
                                                    Tally* by_sender) {
  const auto tally_each = [&](auto key_of) {
    for (const auto& [update, from] : batch) {
      ++by_sender[from].count;
      by_sender[from].mix_in(key_of(update.local_key), update.argument);
    }
  };
  if constexpr (IsArrayPart<Part>) {
    if (!part.is_large()) {
      const auto* const values = part.values().data();
      const auto fetch = [values](std::uint64_t local) {
        __builtin_prefetch(values + local, /*for writing*/ 1, 2);
        return local;
      };
      if (part.layout().runs().size() > 1) {
        return tally_each([&](std::uint64_t local) { return part.key_of(fetch(local)); });
      }
      const std::uint64_t first = part.layout().runs().front().first_index;
      const std::uint64_t step = part.layout().step();
      return tally_each([=](std::uint64_t local) { return first + fetch(local) * step; });
    }
  }
  tally_each([&](const auto& local) { return part.key_of(local); });
}

}  // namespace relay::detail
