// A collective with its types erased: bytes, and a way to combine them.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "relay/conveyor.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

enum class CollectiveKind : std::uint8_t {
  barrier,
  broadcast,
  all_reduce,
  prefix_sum,
  gather,
  all_gather,
};

struct CollectiveCall {
  // Every process must give these alike.
  CollectiveKind kind = CollectiveKind::barrier;
  Rank root = 0;
  std::string_view type_name;
  std::string_view operation_name;
  /// Of the program's own: its code, or its type's name. Compilers name a lambda in different ways.
  std::uintptr_t operation_address = 0;
  /// Otherwise the sizes of `own` must be alike too.
  bool sizes_may_differ = false;

  std::span<const std::byte> own;
  /// For the two that reduce. `next` is from higher ranks than `sum`.
  std::function<void(std::vector<std::byte>& sum, std::span<const std::byte> next)> combine;
};

template <typename Value>
struct ElementsOf {
  using Element = Value;
  static constexpr bool is_sequence = false;
};
template <typename T>
struct ElementsOf<std::vector<T>> {
  using Element = T;
  static constexpr bool is_sequence = true;
};
template <>
struct ElementsOf<std::string> : ElementsOf<std::vector<char>> {};

template <typename Value>
std::span<const std::byte> bytes_of_value(const Value& value) {
  if constexpr (ElementsOf<Value>::is_sequence) {
    return std::as_bytes(std::span{value});
  } else {
    return std::as_bytes(std::span{&value, 1});
  }
}

template <typename Value>
Value value_of_bytes(std::span<const std::byte> bytes) {
  Value value{};
  if constexpr (ElementsOf<Value>::is_sequence) {
    value.resize(bytes.size() / sizeof(typename Value::value_type));
    if (!bytes.empty()) std::memcpy(static_cast<void*>(value.data()), bytes.data(), bytes.size());
  } else {
    std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  }
  return value;
}

/// What an operation is given: each element of a vector, and any other value whole.
template <typename Value>
using OperandOf = std::conditional_t<std::same_as<Value, std::string>, Value,
                                     typename ElementsOf<Value>::Element>;

template <typename Operation>
void combine_strings(Operation& operation, std::vector<std::byte>& sum,
                     std::span<const std::byte> next) {
  auto text = value_of_bytes<std::string>(sum);
  operation(text, value_of_bytes<std::string>(next));
  const std::span<const std::byte> bytes = bytes_of_value(text);
  sum.assign(bytes.begin(), bytes.end());
}

template <typename Element, typename Operation>
void combine_elements(Operation& operation, std::span<std::byte> sum,
                      std::span<const std::byte> next) {
  for (std::size_t offset = 0; offset < sum.size(); offset += sizeof(Element)) {
    auto element = value_of_bytes<Element>(sum.subspan(offset));
    operation(element, value_of_bytes<Element>(next.subspan(offset)));
    std::memcpy(&sum[offset], &element, sizeof element);
  }
}

template <typename Operation>
std::string_view name_of_operation() {
  if (std::same_as<Plain<Operation>, Add>) return "Add";
  if (std::same_as<Plain<Operation>, Min>) return "Min";
  return std::same_as<Plain<Operation>, Max> ? "Max" : "";
}

template <typename Operand, typename Operation>
std::uintptr_t address_of_operation([[maybe_unused]] const Operation& operation) {
  if constexpr (std::is_pointer_v<Operation>) {
    return reinterpret_cast<std::uintptr_t>(operation);
  } else {
    const bool is_relays = !name_of_operation<Operation>().empty();
    return is_relays ? 0 : reinterpret_cast<std::uintptr_t>(typeid(Operation).name());
  }
}

template <typename Operand, typename Signature>
std::uintptr_t address_of_operation(const std::function<Signature>& operation) {
  auto address = reinterpret_cast<std::uintptr_t>(operation.target_type().name());
  const auto try_as = [&]<typename Pointer>(Pointer /*null*/) {
    if (const auto* const function = operation.template target<Pointer>()) {
      address = reinterpret_cast<std::uintptr_t>(*function);
    }
  };
  try_as(std::add_pointer_t<void(Operand&, const Operand&)>{});
  try_as(std::add_pointer_t<void(Operand&, const Operand&) noexcept>{});
  try_as(std::add_pointer_t<void(Operand&, Operand)>{});
  try_as(std::add_pointer_t<void(Operand&, Operand) noexcept>{});
  return address;
}

/// Cuts the result of a gather into each rank's bytes.
std::vector<std::span<const std::byte>> split_by_rank(std::span<const std::byte> gathered,
                                                      int ranks, bool sizes_may_differ);

}  // namespace relay::detail
