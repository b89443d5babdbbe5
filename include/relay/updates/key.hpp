// What can be a key, and how keys are hashed and compared: by their bytes, alike in every process.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "relay/conveyor.hpp"

namespace relay {

/// Equal keys must have equal bytes, which rules out padding and floating-point numbers.
template <typename T>
concept KeyType = Item<T> && std::has_unique_object_representations_v<T>;

namespace detail {

// Those of hash_key(), and the numbers that undo them.
inline constexpr std::uint64_t first_multiplier = 0x9e3779b97f4a7c15;
inline constexpr std::uint64_t second_multiplier = 0xd6e8feb86659fd93;
inline constexpr std::uint64_t inverse_of_first_multiplier = 0xf1de83e19937733d;
inline constexpr std::uint64_t inverse_of_second_multiplier = 0xcfee444d8b59a89b;

/// The last word is filled up with zeros.
template <KeyType Key>
[[gnu::always_inline]] inline std::uint64_t word_of(const Key& key, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, reinterpret_cast<const std::byte*>(&key) + offset,
              std::min(sizeof word, sizeof(Key) - offset));
  return word;
}

/// Not by memcmp(), which becomes a call wherever the compiler takes the code for cold.
template <KeyType Key>
[[gnu::always_inline]] inline bool is_same_key(const Key& one, const Key& other) {
  std::uint64_t difference = 0;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < sizeof(Key); offset += sizeof difference) {
    difference |= word_of(one, offset) ^ word_of(other, offset);
  }
  return difference == 0;
}

/// Folds a key into one word. With an odd multiplier, the upper bits depend on all of the key.
template <KeyType Key>
[[gnu::always_inline]] inline std::uint64_t fold_key(const Key& key, std::uint64_t multiplier) {
  std::uint64_t folded = 0;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < sizeof(Key); offset += sizeof folded) {
    folded = (folded ^ (folded >> 32) ^ word_of(key, offset)) * multiplier;
  }
  return folded;
}

/// Every bit depends on all of the key. Each odd multiplier gives another hash.
template <KeyType Key>
[[gnu::always_inline]] inline std::uint64_t hash_key(const Key& key,
                                                     std::uint64_t multiplier = first_multiplier) {
  std::uint64_t hash = fold_key(key, multiplier);
  hash = (hash ^ (hash >> 32)) * second_multiplier;
  // By halves, so that the compiler drops the work for one that the caller does not use.
  return (hash & 0xffffffff00000000) | static_cast<std::uint32_t>(hash ^ (hash >> 32));
}

template <typename Key>
concept ChoosesPlace = requires(Key key) {
  key.placed_by();
};

/// What decides a key's owner. Keys whose placed_by() is the same, say a minimizer, stay together.
template <KeyType Key>
[[gnu::always_inline]] inline std::uint64_t placement_hash(const Key& key) {
  if constexpr (ChoosesPlace<Key>) {
    return hash_key(key.placed_by());
  } else {
    return hash_key(key);
  }
}

/// Undoes hash_key() with its default multiplier, for a key of one word at most.
constexpr std::uint64_t word_with_hash(std::uint64_t hash) {
  const std::uint64_t folded = (hash ^ (hash >> 32)) * inverse_of_second_multiplier;
  return (folded ^ (folded >> 32)) * inverse_of_first_multiplier;
}

/// As hash_key(), for a multiplier that is kept from whoever chooses the keys. fold_key() won't do
/// for several words: a change of a word's top bit passes any multiplier alike, and the next word
/// can undo it. In the upper half of a product, the change depends on the multiplier.
template <KeyType Key>
[[gnu::always_inline]] inline std::uint64_t hash_key_secretly(const Key& key,
                                                              std::uint64_t multiplier) {
  if constexpr (sizeof(Key) <= sizeof multiplier) return hash_key(key, multiplier);
  std::uint64_t folded = multiplier;
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < sizeof(Key); offset += sizeof folded) {
    const __uint128_t product = __uint128_t{folded ^ word_of(key, offset)} * multiplier;
    folded = static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
  }
  folded = (folded ^ (folded >> 32)) * second_multiplier;
  return folded ^ (folded >> 32);
}

}  // namespace detail
}  // namespace relay
