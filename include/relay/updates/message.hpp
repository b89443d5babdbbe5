// Messages: values of variable size, such as strings, that a mailbox or a hash map's update
// carries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <tuple>
#include <type_traits>
#include <utility>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/field_list.hpp"

namespace relay {
namespace detail {

template <typename T>
concept TupleOrPair = is_made_from<T, std::tuple> || is_made_from<T, std::pair>;

template <typename T>
constexpr bool can_travel();

template <template <typename...> typename List, typename... Types>
constexpr bool can_all_travel(std::type_identity<List<Types...>> /*list*/) {
  return (can_travel<Types>() && ...);
}

template <typename T>
constexpr bool can_travel() {
  if constexpr (Item<T> || !std::is_default_constructible_v<T> || std::is_const_v<T>) {
    return Item<T>;
  } else if constexpr (Sequence<T>) {
    return !std::same_as<T, std::vector<bool>> && can_travel<typename T::value_type>();
  } else if constexpr (TupleOrPair<T>) {
    return can_all_travel(std::type_identity<T>{});
  } else if constexpr (ListsFields<T>) {
    using Fields = decltype(FieldList::visit(std::declval<T>(), TypesOfFields{}));
    return can_all_travel(std::type_identity<Fields>{});
  } else {
    return false;
  }
}

template <typename T>
concept IsFlat = Item<T> ||(Sequence<T>&& Item<typename T::value_type>);

template <typename T>
void put_message(Bytes& bytes, const T& message) {
  const auto put_parts = [&](const auto&... parts) { (put_message(bytes, parts), ...); };
  if constexpr (IsFlat<T>) {
    put(bytes, message);
  } else if constexpr (Sequence<T>) {
    put(bytes, std::uint64_t{message.size()});
    for (const auto& element : message) put_message(bytes, element);
  } else if constexpr (TupleOrPair<T>) {
    std::apply(put_parts, message);
  } else {
    FieldList::visit(message, put_parts);
  }
}

/// A struct shows its fields only as constants, and a bit-field only as a copy.
template <typename Field>
Field& writable_field(auto& whole, const Field& field) {
  const auto offset =
      reinterpret_cast<std::uintptr_t>(&field) - reinterpret_cast<std::uintptr_t>(&whole);
  if (offset >= sizeof whole) {
    throw MisuseError("a struct with a string or a vector can't travel if it has a bit-field too");
  }
  return const_cast<Field&>(field);
}

/// Overwrites all of `message`, and reuses its memory.
template <typename T>
void take_message(Reader& reader, T& message) {
  if constexpr (IsFlat<T>) {
    reader.take_into(message);
  } else if constexpr (Sequence<T>) {
    message.resize(reader.take<std::uint64_t>());
    for (auto& element : message) take_message(reader, element);
  } else if constexpr (TupleOrPair<T>) {
    std::apply([&](auto&... parts) { (take_message(reader, parts), ...); }, message);
  } else {
    FieldList::visit(message, [&](const auto&... fields) {
      (take_message(reader, writable_field(message, fields)), ...);
    });
  }
}

}  // namespace detail

/// A std::string, or a std::vector, a std::pair, a std::tuple or a struct with RELAY_FIELDS whose
/// parts are items or messages.
template <typename T>
concept Message = !Item<T> && detail::can_travel<T>();

template <typename T>
concept ItemOrMessage = Item<T> || Message<T>;

}  // namespace relay
