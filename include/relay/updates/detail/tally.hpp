// Digests of values, and the tally by which formats 1 to 4 know a slice's updates for one owner.
#pragma once

#include <concepts>
#include <cstdint>
#include <limits>
#include <type_traits>
#include <variant>

#include "relay/updates/detail/field_list.hpp"
#include "relay/updates/detail/stored_hash.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

template <typename T>
concept PlainNumber = (std::integral<T> && sizeof(T) <= sizeof(std::uint64_t)) ||
                      std::is_enum_v<T> || std::same_as<T, float> || std::same_as<T, double>;

/// Digests all that is part of the value: no padding, and nothing that an optional or a variant
/// does not hold. A type without known fields adds nothing, and no resumable phase has one.
template <typename Qualified>
[[gnu::always_inline]] inline void digest_value(std::uint64_t& digest, const Qualified& value) {
  using T = std::remove_cv_t<Qualified>;
  if constexpr (std::is_empty_v<T> || !has_known_fields<T>()) {
    return;
  } else if constexpr (std::is_same_v<T, long double>) {
    // The x87 format has 10 bytes, and the rest is padding.
    digest_bytes<Qualified, std::numeric_limits<T>::digits == 64 ? 10 : sizeof(T)>(digest, value);
  } else if constexpr (is_made_from<T, std::complex>) {
    digest_value(digest, value.real());
    digest_value(digest, value.imag());
  } else if constexpr (is_made_from<T, std::chrono::duration>) {
    digest_value(digest, value.count());
  } else if constexpr (is_made_from<T, std::chrono::time_point>) {
    digest_value(digest, value.time_since_epoch());
  } else if constexpr (HasLayoutVersion<T> || Elementary<T>) {
    digest_bytes(digest, value);
  } else if constexpr (std::is_array_v<T> || is_std_array<T>) {
    if constexpr (PlainNumber<std::remove_cvref_t<decltype(value[0])>>) {
      digest_bytes(digest, value);
    } else {
      for (const auto& element : value) digest_value(digest, element);
    }
  } else if constexpr (is_optional<T>) {
    digest_word(digest, value.has_value() ? 1 : 0);
    if (value) digest_value(digest, *value);
  } else if constexpr (is_made_from<T, std::variant>) {
    digest_word(digest, value.index());
    if (value.valueless_by_exception()) return;
    std::visit([&](const auto& held) { digest_value(digest, held); }, value);
  } else {
    FieldList::visit(value, [&](const auto&... fields) { (digest_value(digest, fields), ...); });
  }
}

struct Tally {
  std::uint64_t count = 0;
  /// Of the keys, and of arguments that are numbers. 0 while there has been no update.
  std::uint64_t digest = 0;
  /// Of other arguments. It is apart, since format 2 digested those in another way.
  std::uint64_t argument_digest = 0;

  template <KeyType Key, typename Argument>
  [[gnu::always_inline]] void mix_in(const Key& key, const Argument& argument) {
    digest_bytes(digest, key);
    digest_value(PlainNumber<Argument> ? digest : argument_digest, argument);
  }
};

}  // namespace relay::detail
