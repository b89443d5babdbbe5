// The kinds of type whose contents Relay knows, and access to what RELAY_FIELDS has listed.
#pragma once

#include <array>
#include <bitset>
#include <chrono>
#include <complex>
#include <cstddef>
#include <optional>
#include <type_traits>
#include <variant>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/fields.hpp"

namespace relay::detail {

template <typename... Types>
struct TypeList {};

struct FieldList {
  template <typename Visitor, typename Class>
  static Class class_of(Visitor (Class::*)() const);

  /// A list that is inherited does not count, since it lacks the fields that were added.
  template <typename T>
  static constexpr bool is_in() {
    return requires {
      requires std::is_same_v<decltype(class_of(&T::relay_fields)), T>;
    };
  }

  /// As they were written, with commas.
  template <typename T>
  static constexpr const char* names() {
    return T::relay_field_names();
  }

  /// Calls visitor(fields...). A bit-field comes as a copy.
  template <typename T>
  [[gnu::always_inline]] static auto visit(const T& value, auto visitor) {
    return value.relay_fields()(visitor);
  }
};

template <typename T>
concept ListsFields = FieldList::is_in<T>();

template <typename T>
concept HasLayoutVersion = layout_version<T>
!= 0;

template <typename T, template <typename...> typename Template>
inline constexpr bool is_made_from = false;
template <typename... Arguments, template <typename...> typename Template>
inline constexpr bool is_made_from<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool is_optional = is_made_from<T, std::optional>;

template <typename T>
inline constexpr bool is_std_array = false;
template <typename T, std::size_t Size>
inline constexpr bool is_std_array<std::array<T, Size>> = true;

template <typename T>
inline constexpr bool is_bitset = false;
template <std::size_t Size>
inline constexpr bool is_bitset<std::bitset<Size>> = true;

/// Its name says all about it: a number, an enum, a SIMD vector, an empty class, or a number of the
/// standard library's.
template <typename T>
concept Elementary =
    !(std::is_class_v<T> || std::is_union_v<T> || std::is_array_v<T> || std::is_pointer_v<T> ||
      std::is_member_pointer_v<T>) ||
    std::is_empty_v<T> || is_bitset<T> || is_made_from<T, std::complex> ||
    is_made_from<T, std::chrono::duration> || is_made_from<T, std::chrono::time_point>;

struct TypesOfFields {
  template <typename... Fields>
  TypeList<std::remove_cv_t<Fields>...> operator()(const Fields&... /*fields*/) const {
    return {};
  }
};

template <typename... Types>
TypeList<std::remove_cv_t<Types>...> alternatives_of(const std::variant<Types...>&);

template <typename T>
constexpr bool has_known_fields();

template <typename... Types>
constexpr bool have_known_fields(TypeList<Types...> /*types*/) {
  return (has_known_fields<Types>() && ...);
}

/// Whether every struct in it, at any depth, lists its fields or has a layout_version.
template <typename T>
constexpr bool has_known_fields() {
  if constexpr (HasLayoutVersion<T> || Elementary<T>) {
    return true;
  } else if constexpr (std::is_array_v<T>) {
    return has_known_fields<std::remove_cv_t<std::remove_extent_t<T>>>();
  } else if constexpr (Sequence<T> || is_optional<T> || is_std_array<T>) {
    return has_known_fields<std::remove_cv_t<typename T::value_type>>();
  } else if constexpr (is_made_from<T, std::variant>) {
    return have_known_fields(decltype(alternatives_of(std::declval<T>())){});
  } else if constexpr (ListsFields<T>) {
    return have_known_fields(decltype(FieldList::visit(std::declval<T>(), TypesOfFields{})){});
  } else {
    return false;
  }
}

/// The compiler's message names T.
template <typename T>
constexpr void require_known_fields() {
  static_assert(has_known_fields<T>(),
                "a struct that a State keeps or resumes must list all its fields, and so must each "
                "struct in it. Add this line inside it: RELAY_FIELDS(first_field, second_field). "
                "For one with a union or a pointer, or of another library, see docs/state.md");
}

}  // namespace relay::detail
