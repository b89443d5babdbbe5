// What a commit records of one container's types, or of those of the program's own values.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "relay/updates/detail/description.hpp"
#include "relay/updates/detail/old_labels.hpp"
#include "relay/updates/operations.hpp"

namespace relay::detail {

struct StoredType {
  std::string description;
  /// The mangled name of a type in which a struct does not list its fields, or empty.
  std::string unlisted;
  /// Only if nothing is unlisted.
  std::function<OldLabels()> old = [] { return OldLabels{}; };
  /// Empty unless it is one of Relay's. Nothing shows whether a program's own has changed.
  std::string operation = {};
};

/// That of the array in which DisjointSets keeps its trees.
inline constexpr std::string_view operation_of_sets = "join";

/// Whether a container may go on from a commit. Older ones have "add" for disjoint sets.
inline bool may_follow_operation(std::string_view saved, std::string_view made) {
  return saved == made || saved.empty() || made.empty() ||
         (saved == "add" && made == operation_of_sets);
}

template <typename Operation>
constexpr const char* stored_name_of() {
  if (is_addition<Operation>) return "add";
  if (is_appending<Operation>) return "append";
  if (std::same_as<Plain<Operation>, Min>) return "min";
  if (std::same_as<Plain<Operation>, Max>) return "max";
  return std::same_as<Plain<Operation>, Assign> ? "assign" : "";
}

template <typename Operation, typename Part>
StoredType stored_type_of(const Part& part) {
  using Key = typename Part::Key;
  using Value = typename Part::Value;
  StoredType type;
  type.operation = stored_name_of<Operation>();
  std::uint64_t size = 0;
  if constexpr (requires { part.array_size(); }) {
    size = part.array_size();
    type.description = "an array of " + std::to_string(size) + " " + description_of<Value>();
  } else {
    type.description = "a map from " + description_of<Key>() + " to " + description_of<Value>();
  }
  if constexpr (!has_known_fields<Key>()) {
    type.unlisted = typeid(Key).name();
  } else if constexpr (!has_known_fields<Value>()) {
    type.unlisted = typeid(Value).name();
  } else {
    type.old = [size] { return old_labels_of_part<Part, Operation>(size); };
  }
  return type;
}

/// `Holder` is KeptValues.
template <typename Holder, typename... Values>
StoredType stored_type_of_values() {
  std::string description = "the values (";
  ((description += description_of<Values>() + "; "), ...);
  return {description + ")", {}, old_labels_of_values<Holder, Values...>};
}

}  // namespace relay::detail
