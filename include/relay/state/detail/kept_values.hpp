// The values of the program's own that a State keeps, with their types erased.
#pragma once

#include <concepts>
#include <functional>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/stored_type.hpp"

namespace relay::detail {

/// Processes compare their values by the bytes, so those must have no padding.
template <typename T>
concept Unpadded = KeyType<T> || std::same_as<T, float> || std::same_as<T, double>;

template <typename T>
concept KeptValue = Unpadded<T> ||(Sequence<T>&& Unpadded<typename T::value_type>);

struct KeptValues {
  template <typename... Values>
  static KeptValues of(Values&... values) {
    static_assert((KeptValue<Values> && ...),
                  "name only numbers, structs without padding, and strings or vectors of those. A "
                  "State keeps the containers without being told");
    (require_known_fields<Values>(), ...);
    return {[&]([[maybe_unused]] Bytes& bytes) { (put(bytes, values), ...); },
            [&]([[maybe_unused]] Reader bytes) { ((values = bytes.take<Values>()), ...); },
            stored_type_of_values<KeptValues, Values...>()};
  }

  std::function<void(Bytes&)> save;
  std::function<void(Reader)> load;
  StoredType stored_type;

  /// Returns what rank 0 gave it.
  using Broadcast = std::function<Bytes(Bytes)>;
  /// For values that can be equal in differing bytes. It is called before they are saved, so that
  /// all processes can take one form.
  std::function<void(const Broadcast&)> align{};
};

}  // namespace relay::detail
