// What an update does at its target: operation(value, argument) changes the value in place.
#pragma once

#include <cmath>
#include <compare>
#include <concepts>
#include <limits>
#include <memory>
#include <type_traits>
#include <vector>
#include "relay/base/detail/own_work.hpp"

namespace relay {

/// What the operation of a hash map may return, to say what becomes of the entry.
enum class Fate : bool { keep, drop };

/// It returns nothing, so that std::plus, whose result would be thrown away, does not compile.
template <typename Operation, typename Value, typename Argument>
concept OperationOn = requires(Operation operation, Value& value, const Argument& argument) {
  { operation(value, argument) } -> std::same_as<void>;
};

/// Integers wrap, signed ones too. So their sum is the same in any order, and a hash map is free to
/// choose one: see docs/updates.md.
struct Add {
  template <typename Value>
  void operator()(Value& value, const Value& amount) const {
    if constexpr (std::signed_integral<Value>) {
      using Bits = std::make_unsigned_t<Value>;
      value = static_cast<Value>(static_cast<Bits>(value) + static_cast<Bits>(amount));
    } else {
      value += amount;
    }
  }
};

namespace detail {

/// Min and Max must not depend on the order of their values. So a NaN, or a value that is unordered
/// with itself, gives way to any other, and -0.0 is less than 0.0.
template <bool IsMin, typename Value>
[[gnu::always_inline]] inline bool beats(const Value& offered, const Value& held) {
  const bool is_beyond = static_cast<bool>(IsMin ? offered < held : held < offered);
  if constexpr (std::floating_point<Value>) {
    return is_beyond || std::isnan(held) || (offered == held && std::signbit(offered) == IsMin);
  } else if constexpr (requires {
                         { held <=> offered } -> std::same_as<std::partial_ordering>;
                       }) {
    const auto is_nan = [](const Value& value) {
      const Value& same = value;
      return value <=> same == std::partial_ordering::unordered;
    };
    return is_nan(held) == is_nan(offered) ? is_beyond : is_nan(held);
  } else {
    return is_beyond;
  }
}

}  // namespace detail

/// It ignores NaN. A number starts as the greatest of its type, or infinity. Other values need an
/// Initial.
struct Min {
  template <typename Value>
  void operator()(Value& least, const Value& offered) const {
    if (detail::beats</*IsMin=*/true>(offered, least)) least = offered;
  }
};

/// It ignores NaN. A number starts as the lowest of its type, or minus infinity. Other values need
/// an Initial.
struct Max {
  template <typename Value>
  void operator()(Value& greatest, const Value& offered) const {
    if (detail::beats</*IsMin=*/false>(offered, greatest)) {
      greatest = offered;
    }
  }
};

struct Assign {
  template <typename Value>
  void operator()(Value& value, const Value& replacement) const {
    value = replacement;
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

/// Gives a hash map erase(key), from any process and in order with that process's updates. It is
/// off because every update then carries a flag, so {key, 1} takes 17 bytes and not 8. Use it if a
/// process erases keys that it does not own. See journal/143-erasing-and-operations.md.
template <typename Operation>
struct Erasable : Operation {};

/// For a container's constructor: what each value is before its first update.
template <typename Value>
struct Initial {
  Value value;
};
template <typename Value>
Initial(Value) -> Initial<Value>;

namespace detail {

/// An operation is a plain one, in at most one wrapper.
enum class Wrapper : unsigned char { none, combining, erasable };

template <typename Operation>
struct Unwrap {
  using Plain = Operation;
  static constexpr Wrapper wrapper = Wrapper::none;
};
template <typename Operation>
struct Unwrap<Combining<Operation>> {
  using Plain = Operation;
  static constexpr Wrapper wrapper = Wrapper::combining;
};
template <typename Operation>
struct Unwrap<Erasable<Operation>> {
  using Plain = Operation;
  static constexpr Wrapper wrapper = Wrapper::erasable;
};

template <typename Operation>
using Plain = typename Unwrap<Operation>::Plain;
template <typename Operation>
inline constexpr bool is_wrapped = Unwrap<Operation>::wrapper != Wrapper::none;
template <typename Operation>
inline constexpr bool is_combining = Unwrap<Operation>::wrapper == Wrapper::combining;
template <typename Operation>
inline constexpr bool is_erasable = Unwrap<Operation>::wrapper == Wrapper::erasable;

/// Whether on integers it only adds, so that nobody can tell the order of its updates. Not by
/// inheritance, since a derived operation may do more.
template <typename Operation>
inline constexpr bool is_addition = std::same_as<Plain<Operation>, Add>;
template <typename Operation>
inline constexpr bool is_appending = std::same_as<Plain<Operation>, Append>;

/// Whether a plain operation is known to touch nothing but its value. A binding adds its own.
template <typename Operation>
inline constexpr bool is_built_in =
    is_addition<Operation> || is_appending<Operation> || std::same_as<Operation, Min> ||
    std::same_as<Operation, Max> || std::same_as<Operation, Assign>;

/// Add, Min and Max call the value's operators, which may be the program's.
template <typename Operation, typename Value>
inline constexpr bool may_run_programs_code =
    !is_built_in<Operation> ||
    (!std::is_arithmetic_v<Value> &&
     (is_addition<Operation> || std::same_as<Operation, Min> || std::same_as<Operation, Max>));

template <typename Operation, typename Result, typename... Parameters>
concept Returns = std::same_as<std::invoke_result_t<Operation&, Parameters...>, Result>;

/// In either form, with the key or without.
template <typename Operation, typename Result, typename Key, typename Value, typename Argument>
concept OperationReturns = Returns<Operation, Result, Value&, const Argument&> ||
    (!std::invocable<Operation&, Value&, const Argument&> &&
     Returns<Operation, Result, const Key&, Value&, const Argument&>);

template <typename Operation, typename Key, typename Value, typename Argument>
[[gnu::always_inline]] inline auto operate(Operation& operation, const Key& key, Value& value,
                                           const Argument& argument) {
  using Call =
      std::conditional_t<may_run_programs_code<Plain<Operation>, Value>, ProgramsCode, int>;
  [[maybe_unused]] const Call call{};
  if constexpr (std::invocable<Operation&, Value&, const Argument&>) {
    return operation(value, argument);
  } else {
    return operation(key, value, argument);
  }
}

/// What the values of a container start as.
template <typename Value>
class InitialValue {
 public:
  /// Value{}.
  InitialValue() = default;

  template <typename Given>
  explicit InitialValue(const Initial<Given>& initial)
      : value_(std::make_shared<const Value>(initial.value)) {
    static_assert(is_plain, "only a value that can be copied as bytes can have an Initial");
    static_assert(
        std::convertible_to<Given, Value> && !(std::floating_point<Given> && std::integral<Value>),
        "give an Initial of the values' own type");
  }

  InitialValue(const InitialValue&) = default;
  /// A part that is given another's entries goes on starting values in its own way.
  InitialValue& operator=(const InitialValue& /*other*/) {
    return *this;
  }  // NOLINT(cert-oop54-cpp)
  ~InitialValue() = default;

  /// Where the program gives none.
  template <typename Operation>
  static InitialValue default_for() {
    constexpr bool is_min = std::derived_from<Operation, Min>;
    if constexpr (is_min || std::derived_from<Operation, Max>) {
      using Limits = std::numeric_limits<Value>;
      static_assert(Limits::is_specialized,
                    "Min and Max of anything but numbers need a relay::Initial{value} that every "
                    "update beats. Give one to the constructor");
      if constexpr (Limits::has_infinity) {
        return InitialValue{Initial{is_min ? Limits::infinity() : -Limits::infinity()}};
      } else {
        return InitialValue{Initial{is_min ? Limits::max() : Limits::lowest()}};
      }
    } else {
      return {};
    }
  }

  bool is_given() const { return value_ != nullptr; }
  const Value& given() const { return *value_; }

  /// `fresh` is Value{}.
  [[gnu::always_inline]] void start([[maybe_unused]] Value& fresh) const {
    if constexpr (is_plain) {
      if (is_given()) fresh = *value_;
    }
  }

 private:
  static constexpr bool is_plain =
      std::is_trivially_copyable_v<Value> && std::is_copy_assignable_v<Value>;

  std::shared_ptr<const Value> value_;
};

}  // namespace detail
}  // namespace relay
