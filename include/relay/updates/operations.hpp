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
/// With 30% of the updates on one key, an Array on 32 processes took 0.38 of the time. It is off
/// because it gives up the order, took 1.04 of the time with uniform keys, and lost with only 4
/// processes. Use it if a few keys are hot. See journal/21-combining.md.
template <typename Operation>
struct Combining : Operation {};

namespace detail {

template <typename Operation>
inline constexpr bool is_combining = false;
template <typename Operation>
inline constexpr bool is_combining<Combining<Operation>> = true;

/// Whether on integers it only adds, so that nobody can tell the order of its updates. Not by
/// inheritance, since a derived operation may do more.
template <typename Operation>
inline constexpr bool is_addition = std::same_as<Operation, Add>;
template <typename Operation>
inline constexpr bool is_addition<Combining<Operation>> = is_addition<Operation>;

}  // namespace detail
}  // namespace relay
