// How format 2 knew where a small class has its padding. It is needed only to check the types of
// such a commit, and nothing here may change. It need not be the true padding, and compilers
// differ in it.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "relay/updates/detail/field_list.hpp"
#include "relay/updates/detail/stored_hash.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

template <std::size_t Size>
struct RawBytes {
  unsigned char at[Size];  // NOLINT(modernize-avoid-c-arrays)
};

/// Not by std::bit_cast: compilers warn of returning a vector that is wider than the registers.
template <typename T>
constexpr bool survives_a_cast(std::size_t begin, std::size_t end) {
  RawBytes<sizeof(T)> ones{};
  for (unsigned char& byte : ones.at) byte = 1;
  const auto back = __builtin_bit_cast(decltype(ones), __builtin_bit_cast(T, ones));
  for (std::size_t index = begin; index < end; ++index) {
    if (back.at[index] != 1) return false;
  }
  return true;
}

// clang-format off
/// A byte of padding is no constant after a cast to T and back.
template <typename T, std::size_t Begin, std::size_t End>
concept HasValueIn = std::bool_constant<survives_a_cast<T>(Begin, End)>::value;
// clang-format on

/// The cast itself is no constant if T has a union or a pointer, or no constexpr constructor.
template <typename T>
concept IsFreeOfUnions = HasValueIn<T, 0, 0>;

template <typename T, std::size_t Begin = 0, std::size_t End = sizeof(T)>
void clear_padding(RawBytes<sizeof(T)>& bytes) {
#if __has_builtin(__builtin_clear_padding)
  __builtin_clear_padding(static_cast<T*>(static_cast<void*>(&bytes)));
#else
  if constexpr (HasValueIn<T, Begin, End>) {
    return;
  } else if constexpr (End - Begin == 1) {
    bytes.at[Begin] = 0;
  } else {
    clear_padding<T, Begin, (Begin + End) / 2>(bytes);
    clear_padding<T, (Begin + End) / 2, End>(bytes);
  }
#endif
}

template <typename T>
std::uint64_t digest_of_padding() {
  std::uint64_t digest = 0;
  if constexpr (std::is_array_v<T>) {
    digest = digest_of_padding<std::remove_cv_t<std::remove_extent_t<T>>>();
  } else if constexpr (is_std_array<T>) {
    digest = digest_of_padding<std::remove_cv_t<typename T::value_type>>();
  } else if constexpr (!std::is_empty_v<T> && !PlainNumber<T>) {
    alignas(T) RawBytes<sizeof(T)> bytes{};
    std::memset(&bytes, 0xff, sizeof bytes);
    clear_padding<T>(bytes);
    digest_bytes(digest, bytes);
  }
  return digest;
}

/// 0 if it is not known.
template <typename T>
std::uint64_t old_padding_of() {
  constexpr std::size_t most_searched_bytes = 256;
  if constexpr (std::is_class_v<T> && !KeyType<T> && sizeof(T) <= most_searched_bytes) {
    if constexpr (IsFreeOfUnions<T>) return digest_of_padding<T>() | 1;
  }
  return 0;
}

}  // namespace relay::detail
