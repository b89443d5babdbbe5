// What an update does at its target: operation(value, argument) changes the value in place.
#pragma once

#include <concepts>
#include <vector>

namespace relay {

/// It returns nothing, so that std::plus, whose result would be thrown away, does not compile.
template <typename Operation, typename Value, typename Argument>
concept OperationOn = requires(Operation operation, Value& value, const Argument& argument) {
  { operation(value, argument) } -> std::same_as<void>;
};

struct Add {
  template <typename Value>
  void operator()(Value& value, const Value& amount) const {
    value += amount;
  }
};

struct Append {
  template <typename Element>
  void operator()(std::vector<Element>& list, const Element& element) const {
    list.push_back(element);
  }
};

/// Declares that an operation is commutative and associative. A container then merges updates of
/// hot keys before they travel, and no longer keeps their order.
template <typename Operation>
struct Combining : Operation {};

namespace detail {

template <typename Operation>
inline constexpr bool is_combining = false;
template <typename Operation>
inline constexpr bool is_combining<Combining<Operation>> = true;

}  // namespace detail
}  // namespace relay
