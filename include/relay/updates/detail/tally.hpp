// A count of one slice's updates for one owner, and a digest of them in their order.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <type_traits>
#include <variant>

#include "relay/updates/detail/value_bytes.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

[[gnu::always_inline]] inline void digest_word(std::uint64_t& digest, std::uint64_t word) {
  constexpr std::uint64_t odd = 0x9e3779b97f4a7c15;
  digest = (digest ^ (digest >> 29) ^ word) * odd + odd;
}

template <typename T>
[[gnu::always_inline]] inline void digest_bytes(std::uint64_t& digest, const T& value) {
  for (std::size_t offset = 0; offset < sizeof value; offset += sizeof digest) {
    std::uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(std::addressof(value)) + offset,
                std::min(sizeof word, sizeof value - offset));
    digest_word(digest, word);
  }
}

/// All its bytes are its value, for any compiler.
template <typename T>
concept PlainNumber = (std::integral<T> && sizeof(T) <= sizeof(std::uint64_t)) ||
                      std::is_enum_v<T> || std::same_as<T, float> || std::same_as<T, double>;

/// add() digests a value. add_method() digests which of its bytes add() takes with this compiler.
template <typename T>
struct Digester {
  [[gnu::always_inline]] static void add(std::uint64_t& digest, const T& value) {
    if constexpr (KeyType<T> || PlainNumber<T>) {
      digest_bytes(digest, value);
    } else if constexpr (has_bytes) {
      alignas(T) RawBytes<sizeof(T)> bytes;
      std::memcpy(&bytes, static_cast<const void*>(std::addressof(value)), sizeof bytes);
      keep_only_value<T>(bytes);
      digest_bytes(digest, bytes);
    }
  }

  template <bool IsAlone>
  static void add_method(std::uint64_t& digest) {
    if constexpr (has_bytes && !PlainNumber<T>) {
      alignas(T) RawBytes<sizeof(T)> bytes;
      std::memset(&bytes, 0xff, sizeof bytes);
      keep_only_value<T, IsAlone>(bytes);
      digest_bytes(digest, bytes);
    }
  }

 private:
  static constexpr bool has_bytes = std::is_trivially_copyable_v<T> && !std::is_empty_v<T>;
};

template <typename T>
requires(!std::is_array_v<T>) struct Digester<const T> : Digester<T> {
};

template <typename T, std::size_t Size>
struct Digester<T[Size]> {
  static void add(std::uint64_t& digest, const T (&values)[Size]) {
    for (const T& value : values) Digester<T>::add(digest, value);
  }

  template <bool IsAlone>
  static void add_method(std::uint64_t& digest) {
    Digester<T>::template add_method<IsAlone>(digest);
  }
};

template <typename T>
requires(!std::is_volatile_v<T>) struct Digester<std::optional<T>> {
  static void add(std::uint64_t& digest, const std::optional<T>& maybe) {
    digest_word(digest, maybe.has_value() ? 1 : 0);
    if (maybe) Digester<T>::add(digest, *maybe);
  }

  template <bool IsAlone>
  static void add_method(std::uint64_t& digest) {
    Digester<T>::template add_method<IsAlone>(digest);
  }
};

template <typename... Types>
requires(!std::is_volatile_v<Types> && ...) struct Digester<std::variant<Types...>> {
  static void add(std::uint64_t& digest, const std::variant<Types...>& one) {
    digest_word(digest, one.index());
    if (one.valueless_by_exception()) return;
    std::visit([&]<typename T>(const T& value) { Digester<T>::add(digest, value); }, one);
  }

  template <bool IsAlone>
  static void add_method(std::uint64_t& digest) {
    (Digester<Types>::template add_method<IsAlone>(digest), ...);
  }
};

template <typename T, std::size_t Size>
requires(!std::is_volatile_v<T>) struct Digester<std::array<T, Size>> {
  [[gnu::always_inline]] static void add(std::uint64_t& digest, const std::array<T, Size>& values) {
    if constexpr (PlainNumber<T> && Size > 0) {
      digest_bytes(digest, values);
    } else {
      for (const T& value : values) Digester<T>::add(digest, value);
    }
  }

  template <bool IsAlone>
  static void add_method(std::uint64_t& digest) {
    Digester<T>::template add_method<IsAlone>(digest);
  }
};

/// Two processes' digests of arguments can be compared only if this is the same in both.
template <typename Argument, bool IsAlone = true>
std::uint64_t digest_method() {
  std::uint64_t digest = 0;
  Digester<Argument>::template add_method<IsAlone>(digest);
  return digest;
}

struct Tally {
  std::uint64_t count = 0;
  /// Of the keys, and of arguments that are numbers. 0 while there has been no update.
  std::uint64_t digest = 0;
  /// Of other arguments. It is apart, so that the keys can be compared even if those can't.
  std::uint64_t argument_digest = 0;

  template <KeyType Key, typename Argument>
  [[gnu::always_inline]] void mix_in(const Key& key, const Argument& argument) {
    digest_bytes(digest, key);
    Digester<Argument>::add(PlainNumber<Argument> ? digest : argument_digest, argument);
  }
};

}  // namespace relay::detail
