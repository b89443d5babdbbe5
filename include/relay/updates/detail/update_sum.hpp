// The check that the updates which were made are those which arrive. Each process adds a term for
// every update that it sends, and takes it away for every one that it pulls. The endgame adds those
// sums up, and the phase fails unless they cancel. See journal/2500-updates-made-and-applied.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "relay/updates/detail/update_record.hpp"

namespace relay::detail {

/// The constant counts the updates, in the same word and with the same addition.
[[gnu::always_inline]] inline std::uint64_t term_of_key(std::uint64_t key) {
  return key + 0x5bd1e995;
}

template <typename Key, typename Argument, bool IsErasable, bool IsCount>
[[gnu::always_inline]] inline std::uint64_t term_of(
    const UpdateRecord<Key, Argument, IsErasable, IsCount>& update) {
  const auto* const key = reinterpret_cast<const std::byte*>(&update.local_key);
  std::uint64_t words = 0;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < sizeof(Key); offset += sizeof words) {
    std::uint64_t word = 0;
    std::memcpy(&word, key + offset, std::min(sizeof word, sizeof(Key) - offset));
    words += word;
  }
  if constexpr (IsCount) {
    return term_of_key(words) * static_cast<std::make_unsigned_t<Argument>>(update.argument);
  } else {
    return term_of_key(words);
  }
}

/// The items of mailboxes and gathers have no terms.
template <typename T>
concept HasTerm = requires(const T& item) {
  detail::term_of(item);
};

}  // namespace relay::detail
