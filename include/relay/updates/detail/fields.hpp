// Where the fields of a plain struct lie. No trait tells that, so structs are made here with chosen
// values in their fields, and their bytes are looked at.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <type_traits>
#include <vector>

#include "relay/updates/detail/layout.hpp"
#include "relay/updates/detail/value_bytes.hpp"

namespace relay::detail {

template <typename T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T> && !std::is_empty_v<T> &&
                      std::is_trivially_copyable_v<T> && !is_std_array<T>;

/// Without it, the padding of a struct that was just made may hold anything.
#if __has_builtin(__builtin_clear_padding)
inline constexpr bool can_clear_padding = true;
#else
inline constexpr bool can_clear_padding = false;
#endif

template <typename T>
struct Storage {
  alignas(T) RawBytes<sizeof(T)> bytes;

  T& object() { return *static_cast<T*>(static_cast<void*>(&bytes)); }
};

template <typename T>
void clear_padding([[maybe_unused]] Storage<T>& room) {
#if __has_builtin(__builtin_clear_padding)
  if constexpr (!KeyType<T>) __builtin_clear_padding(std::addressof(room.object()));
#endif
}

/// Shows each field's type to `visit`, which may fill the field's bytes. They are zeros before.
template <typename Visit>
struct FieldVisitor {
  /// A struct may call it a thousand times.
  template <typename Field>
  [[gnu::noinline]] Field& give() {
    using Bare = std::remove_cv_t<Field>;
    const auto room = std::make_shared<Storage<Bare>>();
    rooms.push_back(room);
    visit(*room);
    return room->object();
  }

  Visit visit;
  std::vector<std::shared_ptr<void>> rooms = {};
};

/// The bytes of a T whose fields `visit` has filled, in their order. Padding is cleared if the
/// compiler can do that.
template <PlainStruct T, typename Visit>
std::vector<unsigned char> make_sample(Visit visit) {
  FieldVisitor<Visit> visitor{visit};
  const auto room = std::make_unique<Storage<T>>();
  ProbesOf<T>::template build<T>(&room->bytes, visitor);
  clear_padding(*room);
  return {std::begin(room->bytes.at), std::end(room->bytes.at)};
}

/// Stands for the types of a plain struct's fields however large it is, and for the bit at which
/// each integer begins. Compilers differ in how much of that they show.
template <typename T>
void mix_in_places(std::uint64_t& places) {
  const auto mix_in = [&](std::uint64_t fact) { places = hash_key(places + 1) ^ fact; };
  if constexpr (Sequence<T> || is_optional<T> || is_std_array<T>) {
    mix_in_places<std::remove_cv_t<typename T::value_type>>(places);
  } else if constexpr (!PlainStruct<T>) {
    mix_in(layout_of<T>());
  } else {
    const auto sample = make_sample<T>([&]<typename Field>(Storage<Field>& room) {
      mix_in_places<Field>(places);
      if constexpr (std::is_integral_v<Field> || std::is_enum_v<Field>) {
        room.object() = static_cast<Field>(1);
      }
    });
    // A reference, which holds an address, keeps a struct from being assigned.
    if constexpr (ProbesOf<T>::is_complete && std::is_copy_assignable_v<T> &&
                  (can_clear_padding || KeyType<T>)) {
      for (const unsigned char byte : sample) mix_in(byte);
    }
  }
}

template <typename... Types>
std::uint64_t places_of() {
  std::uint64_t places = 0;
  (mix_in_places<Types>(places), ...);
  return places;
}

}  // namespace relay::detail
