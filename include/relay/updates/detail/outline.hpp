// What a compiler tells of a class without a look at its fields. Compilers differ in this, so it
// can't be in a label, which all processes of a job must agree on.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/tally.hpp"
#include "relay/updates/detail/value_bytes.hpp"

namespace relay::detail {

struct Outline {
  std::uint64_t compiler = 0;
  /// Whether it has neither padding nor floating-point numbers.
  std::uint64_t is_all_integers = 0;
  /// Stands for where its padding is, or is 0 if that is not known.
  std::uint64_t padding = 0;

  bool contradicts(const Outline& other) const {
    if (compiler != other.compiler) return false;
    return is_all_integers != other.is_all_integers ||
           (padding != 0 && other.padding != 0 && padding != other.padding);
  }
};

template <typename T>
Outline outline_of() {
  // Every container pays for the search in time to compile.
  constexpr std::size_t most_searched_bytes = 256;
  if constexpr (Sequence<T>) {
    return outline_of<typename T::value_type>();
  } else {
    Outline outline{.is_all_integers = KeyType<T> ? 1U : 0U};
    for (const char letter : std::string_view{__VERSION__}) digest_bytes(outline.compiler, letter);
    if constexpr (std::is_class_v<T> && !KeyType<T> && sizeof(T) <= most_searched_bytes) {
      // Commits hold this, so it must stay the same for a type. It need not be the true padding.
      if constexpr (IsFreeOfUnions<T>) outline.padding = digest_method<T, /*IsAlone=*/false>() | 1;
    }
    return outline;
  }
}

}  // namespace relay::detail
