// The values of the program's own that a State keeps, with their types erased.
#pragma once

#include <concepts>
#include <functional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/stored_type.hpp"

namespace relay::detail {

/// Processes compare their values by the bytes, so those must have no padding.
template <typename T>
concept Unpadded = KeyType<T> || std::same_as<T, float> || std::same_as<T, double>;

template <typename T>
concept KeptValue = Unpadded<T> ||(Sequence<T>&& Unpadded<typename T::value_type>);

template <typename Value>
struct NamedValue {
  std::string name;
  Value& value;
};

/// Of an argument of State's constructor, which is a value or a NamedValue.
template <typename Value>
struct GivenValue {
  using Type = Value;
  static constexpr bool is_named = false;
  static Value& value_of(Value& value) { return value; }
  static std::string name_of(const Value& /*value*/) { return {}; }
};

template <typename Value>
struct GivenValue<NamedValue<Value>> {
  using Type = Value;
  static constexpr bool is_named = true;
  static Value& value_of(const NamedValue<Value>& named) { return named.value; }
  static std::string name_of(const NamedValue<Value>& named) { return named.name; }
};

template <typename Value>
struct GivenValue<const NamedValue<Value>> : GivenValue<NamedValue<Value>> {};

template <typename One, typename... All>
inline constexpr bool is_told_apart =
    GivenValue<One>::is_named ||
    (std::same_as<typename GivenValue<One>::Type, typename GivenValue<All>::Type> + ...) == 1;

/// A temporary would be gone before the restore.
template <typename Argument>
concept LastingValue =
    std::is_lvalue_reference_v<Argument> || GivenValue<std::remove_reference_t<Argument>>::is_named;

struct KeptValues {
  template <typename... Given>
  static KeptValues of(Given&... given) {
    static_assert((is_told_apart<Given, Given...> && ...),
                  "two values of one type need names, or a restore could mix them up. Write "
                  "State{checkpoints, updates, relay::named(\"reads\", reads), "
                  "relay::named(\"errors\", errors)}, in the order that they had");
    KeptValues kept = of_plain(GivenValue<Given>::value_of(given)...);
    kept.names = {GivenValue<Given>::name_of(given)...};
    return kept;
  }

  template <typename... Values>
  static KeptValues of_plain(Values&... values) {
    static_assert((KeptValue<Values> && ...),
                  "name only numbers, structs without padding, and strings or vectors of those. A "
                  "State keeps the containers without being told");
    (require_known_fields<Values>(), ...);
    return {[&]([[maybe_unused]] Bytes& bytes) { (put(bytes, values), ...); },
            [&]([[maybe_unused]] Reader bytes) { ((values = bytes.take<Values>()), ...); },
            stored_type_of_values<KeptValues, Values...>(),
            {description_of<Values>()...}};
  }

  std::function<void(Bytes&)> save;
  std::function<void(Reader)> load;
  StoredType stored_type;
  /// Both are by value. One without a name has an empty one.
  std::vector<std::string> descriptions;
  std::vector<std::string> names{};

  /// Returns what rank 0 gave it.
  using Broadcast = std::function<Bytes(Bytes)>;
  /// For values that can be equal in differing bytes. It is called before they are saved, so that
  /// all processes can take one form.
  std::function<void(const Broadcast&)> align{};
};

}  // namespace relay::detail
