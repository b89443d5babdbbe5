// Which updates of one key can be replaced by a single one, without running code of the program's
// and whatever the key's value is. See journal/366-more-than-counters-merge.md.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>

#include "relay/updates/operations.hpp"

namespace relay::detail {

/// For items that start with a key, and have one more field that matters.
struct MergeRule {
  static constexpr std::size_t most_key_bytes = 16;

  /// Starts with the bytes of that field.
  using Field = std::uint64_t;
  using Merge = Field (*)(Field earlier, Field later);

  std::size_t item_bytes = 0;
  std::size_t key_bytes = 0;
  std::size_t field_offset = 0;
  std::size_t field_bytes = 0;
  Merge merge = nullptr;
};

inline MergeRule::Field keep_later(MergeRule::Field /*earlier*/, MergeRule::Field later) {
  return later;
}

template <typename Operation, typename Number>
MergeRule::Field merge_numbers(MergeRule::Field earlier, MergeRule::Field later) {
  Number merged{};
  Number next{};
  std::memcpy(&merged, &earlier, sizeof merged);
  std::memcpy(&next, &later, sizeof next);
  Operation{}(merged, next);
  std::memcpy(&earlier, &merged, sizeof merged);
  return earlier;
}

/// A sum of floating-point numbers would be rounded in another way.
template <typename Operation, typename Value>
concept MergesNumbers = std::is_arithmetic_v<Value> &&
    (std::same_as<Operation, Min> || std::same_as<Operation, Max> ||
     (is_addition<Operation> && std::integral<Value> && !std::same_as<Value, bool>));

/// `Update` is an UpdateRecord.
template <typename Update>
constexpr MergeRule rule_for_arguments(MergeRule::Merge merge) {
  return {sizeof(Update), sizeof(Update::local_key), offsetof(Update, argument),
          sizeof(Update::argument), merge};
}

template <typename Update, typename Operation, typename Value>
constexpr std::optional<MergeRule> merge_rule_for() {
  constexpr std::size_t key_bytes = sizeof(Update::local_key);
  constexpr bool assigns = std::same_as<Plain<Operation>, Assign>;
  if constexpr (std::is_standard_layout_v<Update> && key_bytes <= MergeRule::most_key_bytes &&
                std::same_as<Value, decltype(Update::argument)> &&
                sizeof(Value) <= sizeof(MergeRule::Field)) {
    MergeRule rule = rule_for_arguments<Update>(keep_later);
    if constexpr (is_erasable<Operation>) {
      // In a set, the last insertion or erasure decides.
      rule.field_offset = offsetof(Update, erases);
      rule.field_bytes = sizeof(Update::erases);
      if (assigns && std::is_empty_v<Value>) return rule;
    } else if constexpr (MergesNumbers<Plain<Operation>, Value>) {
      rule.merge = merge_numbers<Plain<Operation>, Value>;
      return rule;
    } else if (assigns) {
      return rule;
    }
  }
  return std::nullopt;
}

/// A binding's operation is known only at run time, and says itself how its arguments merge.
template <typename Update, typename Value, typename Operation>
std::optional<MergeRule> merge_rule_of([[maybe_unused]] const Operation& operation) {
  if constexpr (requires { MergeRule::Merge{operation.merge_of_arguments()}; }) {
    if (operation.merge_of_arguments() == nullptr) return std::nullopt;
    return rule_for_arguments<Update>(operation.merge_of_arguments());
  } else {
    return merge_rule_for<Update, Operation, Value>();
  }
}

}  // namespace relay::detail
