// The hashes whose results are in commits on disk. They must never change, so they share no code
// with the hashes that choose a key's owner or its slot.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <memory>

namespace relay::detail {

inline constexpr std::uint64_t stored_hash_multiplier = 0x9e3779b97f4a7c15;

constexpr std::uint64_t stored_hash(std::initializer_list<std::uint64_t> words) {
  std::uint64_t hash = 0;
  for (const std::uint64_t word : words)
    hash = (hash ^ (hash >> 32) ^ word) * stored_hash_multiplier;
  hash = (hash ^ (hash >> 32)) * 0xd6e8feb86659fd93;
  return hash ^ (hash >> 32);
}

/// Adds one fact to a label.
constexpr void mix_into_label(std::uint64_t& label, std::uint64_t fact) {
  label = stored_hash({label + 1}) ^ fact;
}

/// A step that is cheap enough for every update.
[[gnu::always_inline]] inline void digest_word(std::uint64_t& digest, std::uint64_t word) {
  digest = (digest ^ (digest >> 29) ^ word) * stored_hash_multiplier + stored_hash_multiplier;
}

template <typename T, std::size_t Size = sizeof(T)>
[[gnu::always_inline]] inline void digest_bytes(std::uint64_t& digest, const T& value) {
  const auto* const bytes = const_cast<const std::byte*>(
      reinterpret_cast<const volatile std::byte*>(std::addressof(value)));
  for (std::size_t offset = 0; offset < Size; offset += sizeof digest) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes + offset, std::min(sizeof word, Size - offset));
    digest_word(digest, word);
  }
}

}  // namespace relay::detail
