// A number that stands for how a type lies in memory. A commit outlives the program that wrote it,
// and a struct keeps its name when its fields change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/label.hpp"

namespace relay::detail {

template <typename T>
void mix_in_fields(std::uint64_t& layout);

/// Initialises a field of any type, and so learns which that is.
struct FieldProbe {
  std::uint64_t* layout;

  template <typename Field>
  requires std::is_trivially_copyable_v<Field> && std::is_default_constructible_v<Field>
  operator Field() const {  // NOLINT(google-explicit-constructor)
    mix_in_fields<Field>(*layout);
    return Field();
  }
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wconversion"
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

/// Gives a plain struct as many probes as it takes. Each element of an array takes one.
template <typename T>
void probe_fields(FieldProbe next, auto... probes) {
  constexpr std::size_t most_fields = 64;
  if constexpr (sizeof...(probes) < most_fields && requires { T{probes..., next}; }) {
    probe_fields<T>(next, probes..., next);
  } else if constexpr (sizeof...(probes) > 0) {
    [[maybe_unused]] const T probed{probes...};
  }
}

#pragma GCC diagnostic pop

/// A plain struct counts only by its fields, and an enum by its integer. They may have no name, and
/// GCC and Clang would then see them differently.
template <typename T>
void mix_in_fields(std::uint64_t& layout) {
  // The probing takes room on the stack.
  constexpr std::size_t most_bytes = 1 << 14;
  if constexpr (std::is_enum_v<T>) {
    mix_in_fields<std::underlying_type_t<T>>(layout);
  } else if constexpr (!std::is_aggregate_v<T>) {
    layout = labelled<T>({}, {layout, sizeof(T)}).conveyor.label;
  } else if constexpr (sizeof(T) <= most_bytes) {
    probe_fields<T>({&layout});
  }
}

/// Its size and alignment, and the types of its fields if it has no constructor.
template <typename T>
std::uint64_t layout_of() {
  if constexpr (Sequence<T>) {
    return layout_of<typename T::value_type>();
  } else {
    std::uint64_t fields = 0;
    mix_in_fields<T>(fields);
    return labelled<void>({}, {fields, sizeof(T), alignof(T)}).conveyor.label;
  }
}

}  // namespace relay::detail
