// A count of one slice's updates for one owner, and a digest of them in their order.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <utility>

#include "relay/updates/key.hpp"

namespace relay::detail {

template <std::size_t Size>
struct RawBytes {
  unsigned char at[Size];
};

/// Not by std::bit_cast: compilers warn of returning a vector that is wider than the registers.
template <typename T>
constexpr bool survives_a_cast(std::size_t index) {
  RawBytes<sizeof(T)> ones{};
  for (unsigned char& byte : ones.at) byte = 1;
  return __builtin_bit_cast(decltype(ones), __builtin_bit_cast(T, ones)).at[index] == 1;
}

/// A byte of padding is no constant after a cast to T and back. Nor is any, if T has a union or a
/// pointer.
template <typename T, std::size_t Index>
concept HasValueAt = std::bool_constant < survives_a_cast<T>(Index)
> ::value;

template <typename T, std::size_t... Index>
constexpr RawBytes<sizeof...(Index)> mask_of_value(std::index_sequence<Index...> /*bytes*/) {
  return {{(HasValueAt<T, Index> ? 0xff : 0)...}};
}

struct Tally {
  std::uint64_t count = 0;
  /// 0 while there has been no update.
  std::uint64_t digest = 0;

  /// What may be padding is left out, since equal arguments can differ there.
  template <KeyType Key, typename Argument>
  [[gnu::always_inline]] void mix_in(const Key& key, const Argument& argument) {
    // The compiler's work grows with the square of this.
    constexpr std::size_t most_masked_bytes = 256;
    mix_in_bytes(key);
    if constexpr (KeyType<Argument> || std::same_as<Argument, float> ||
                  std::same_as<Argument, double>) {
      mix_in_bytes(argument);
    } else if constexpr (std::is_trivially_copyable_v<Argument> && !std::is_empty_v<Argument> &&
                         sizeof argument <= most_masked_bytes) {
      constexpr auto mask = mask_of_value<Argument>(std::make_index_sequence<sizeof argument>{});
      for (std::size_t offset = 0; offset < sizeof argument; offset += sizeof digest) {
        mix_in_word(word_at(argument, offset) & word_at(mask, offset));
      }
    }
  }

 private:
  template <typename T>
  [[gnu::always_inline]] static std::uint64_t word_at(const T& value, std::size_t offset) {
    std::uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(&value) + offset,
                std::min(sizeof word, sizeof value - offset));
    return word;
  }

  template <typename T>
  [[gnu::always_inline]] void mix_in_bytes(const T& value) {
    for (std::size_t offset = 0; offset < sizeof value; offset += sizeof digest) {
      mix_in_word(word_at(value, offset));
    }
  }

  [[gnu::always_inline]] void mix_in_word(std::uint64_t word) {
    constexpr std::uint64_t odd = 0x9e3779b97f4a7c15;
    digest = (digest ^ (digest >> 29) ^ word) * odd + odd;
  }
};

}  // namespace relay::detail
