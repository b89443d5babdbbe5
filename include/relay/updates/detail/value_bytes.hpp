// Which bytes of an argument are its value. Equal arguments can differ in the others: in padding,
// and in what a union does not use at the moment.
#pragma once

#include <algorithm>
#include <cstddef>
#include <type_traits>

#include "relay/updates/key.hpp"

namespace relay::detail {

template <std::size_t Size>
struct RawBytes {
  unsigned char at[Size];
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

/// A byte of padding is no constant after a cast to T and back.
template <typename T, std::size_t Begin, std::size_t End>
concept HasValueIn = std::bool_constant < survives_a_cast<T>(Begin, End)
> ::value;

/// The cast itself is no constant if T has a union or a pointer, or no constexpr constructor. A
/// class does not show which of those it is.
template <typename T>
concept IsFreeOfUnions = HasValueIn<T, 0, 0>;

template <typename T, std::size_t Begin, std::size_t End>
constexpr void mark_value(RawBytes<sizeof(T)>& mask) {
  // Each question takes the compiler as long as T is, so a large one is asked about in few pieces.
  constexpr std::size_t work = 1 << 16;
  constexpr std::size_t least_piece = std::max<std::size_t>(1, sizeof(T) * sizeof(T) / work);
  if constexpr (HasValueIn<T, Begin, End>) {
    for (std::size_t index = Begin; index < End; ++index) mask.at[index] = 0xff;
  } else if constexpr (End - Begin > least_piece) {
    mark_value<T, Begin, (Begin + End) / 2>(mask);
    mark_value<T, (Begin + End) / 2, End>(mask);
  }
}

template <typename T>
inline constexpr auto mask_of_value = [] {
  RawBytes<sizeof(T)> mask{};
  mark_value<T, 0, sizeof(T)>(mask);
  return mask;
}();

/// GCC 12 clears the padding of an array of over 64 bytes in a loop, and then clears the wrong
/// bytes for all that follows the array. In a union it makes no loops.
template <typename T>
union Alone {
  std::remove_cv_t<T> value;
};

#if __has_builtin(__builtin_clear_padding)
/// It has a store for each piece of padding, and it would take long to optimise thousands of them.
template <typename T>
[[gnu::noinline, gnu::optimize("O0")]] void clear_much_padding(void* bytes) {
  __builtin_clear_padding(static_cast<Alone<T>*>(bytes));
}
#endif

/// Makes zeros of all that may be no part of the value. Compilers differ in how much that is.
/// Without `IsAlone` they may be the wrong bytes, though always the same for one type and compiler.
template <typename T, bool IsAlone = true>
[[gnu::always_inline]] inline void keep_only_value(RawBytes<sizeof(T)>& bytes) {
  if constexpr (KeyType<T>) {
    return;
  } else if constexpr (!IsFreeOfUnions<T>) {
    bytes = {};
  } else {
#if __has_builtin(__builtin_clear_padding)
    if constexpr (!IsAlone) {
      __builtin_clear_padding(static_cast<std::remove_cv_t<T>*>(static_cast<void*>(&bytes)));
    } else if constexpr (sizeof(T) <= 1024) {
      __builtin_clear_padding(static_cast<Alone<T>*>(static_cast<void*>(&bytes)));
    } else {
      clear_much_padding<T>(&bytes);
    }
#else
    for (std::size_t index = 0; index < sizeof(T); ++index) {
      bytes.at[index] &= mask_of_value<T>.at[index];
    }
#endif
  }
}

}  // namespace relay::detail
