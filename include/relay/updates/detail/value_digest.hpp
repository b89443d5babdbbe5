// The digest of a container's value, and how far it can be trusted.
#pragma once

#include <concepts>
#include <cstdint>
#include <span>
#include <type_traits>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/tally.hpp"

namespace relay::detail {

template <typename T>
inline constexpr bool is_span = false;
template <typename T>
inline constexpr bool is_span<std::span<T>> = true;

/// The type at the bottom of any strings and vectors.
template <typename Value>
struct Innermost : std::type_identity<Value> {};
template <Sequence Value>
struct Innermost<Value> : Innermost<typename Value::value_type> {};

/// It may own memory into which no digest can look.
template <typename Value>
inline constexpr bool is_opaque = !std::is_trivially_copyable_v<typename Innermost<Value>::type>;

/// Whether digest_saved() sees no padding, so that every copy of a value has the same digest.
template <typename Value>
constexpr bool has_exact_digest();

template <typename... Fields>
constexpr bool have_exact_digests(TypeList<Fields...> /*types*/) {
  return (has_exact_digest<Fields>() && ...);
}

template <typename Value>
constexpr bool has_exact_digest() {
  if constexpr (std::is_array_v<Value>) {
    return has_exact_digest<std::remove_cv_t<std::remove_extent_t<Value>>>();
  } else if constexpr (Sequence<Value> || is_optional<Value> || is_std_array<Value>) {
    return has_exact_digest<std::remove_cv_t<typename Value::value_type>>();
  } else if constexpr (ListsFields<Value> && !HasLayoutVersion<Value>) {
    return has_known_fields<Value>() &&
           have_exact_digests(decltype(FieldList::visit(std::declval<Value>(), TypesOfFields{})){});
  } else {
    return std::has_unique_object_representations_v<Value> || std::floating_point<Value>;
  }
}

template <typename Value>
void digest_saved(std::uint64_t& digest, const Value& value) {
  if constexpr (Sequence<Value> || is_span<Value>) {
    digest_word(digest, value.size());
    for (const auto& element : value) digest_saved(digest, element);
  } else if constexpr (has_known_fields<Value>()) {
    digest_value(digest, value);
  } else {
    digest_bytes(digest, value);
  }
}

}  // namespace relay::detail
