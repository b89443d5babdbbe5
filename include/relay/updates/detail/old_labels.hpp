// How commits of formats 1 and 2 knew their types, which is needed only to open those. Format 1
// went by names. Format 2 added sizes, and the types of those fields that initialising a struct
// shows. Nothing here may change, and nor may the names of the types that it digests.
//
// It must build with any type. Above all it must never choose a constructor template of a field,
// whose body would not compile with a probe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <utility>

#include "relay/updates/detail/field_list.hpp"
#include "relay/updates/detail/old_names.hpp"
#include "relay/updates/detail/old_padding.hpp"
#include "relay/updates/detail/stored_hash.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {

template <typename T>
void mix_in_fields(std::uint64_t& layout);

template <typename... Types>
std::uint64_t old_label(std::initializer_list<std::uint64_t> numbers = {}) {
  std::uint64_t label = 0;
  for (const std::string_view name : {typeid(Types).name()...}) mix_in_old_name(label, name);
  for (const std::uint64_t number : numbers) mix_into_label(label, number);
  return label;
}

/// A reference, since compilers warn of returning a vector that is wider than the registers.
template <typename Field>
Field& note_field(std::uint64_t& layout) {
  mix_in_fields<std::remove_cv_t<Field>>(layout);
  alignas(Field) static std::byte zeros[sizeof(Field)];
  return *static_cast<Field*>(static_cast<void*>(zeros));
}

struct AnyScalar {
  template <typename Scalar>
  requires std::is_scalar_v<Scalar>
  operator Scalar() const;  // NOLINT(google-explicit-constructor)
};

struct Unrelated {};

/// Even if it is explicit, it would beat the copy constructor for the reference that a probe gives.
template <typename Field>
concept TakesAnyLvalue = !std::is_aggregate_v<Field> && std::is_constructible_v<Field, Unrelated&>;

template <typename Field>
concept HasConstructorTemplate =
    !std::is_scalar_v<Field> && (std::is_convertible_v<AnyScalar, Field> || TakesAnyLvalue<Field>);

enum class Way { by_reference, by_value, refused };

/// A constructor that takes anything is made ambiguous, which ends the probing: none matches an
/// rvalue better than the conversions below do, and none is more constrained. A std::optional has
/// one for all that converts to its value, so it gets a probe that converts to nothing else.
template <typename Field>
constexpr Way way_to(bool is_for_optional) {
  if constexpr (is_optional<std::remove_cv_t<Field>>) {
    return is_for_optional ? Way::by_reference : Way::refused;
  } else if (is_for_optional || HasConstructorTemplate<Field>) {
    return Way::refused;
  }
  // GCC can't copy an anonymous union.
  return std::is_union_v<Field> ? Way::by_value : Way::by_reference;
}

/// Initialises a field of any type, and so learns which that is.
template <bool IsForOptional>
struct Probe {
  std::uint64_t* layout;

  // clang-format off
  template <typename Field> requires(way_to<Field>(IsForOptional) == Way::by_reference)
  operator Field&() && { return note_field<Field>(*layout); }  // NOLINT

  template <typename Field> requires(way_to<Field>(IsForOptional) == Way::by_value)
  operator Field() && { return __builtin_bit_cast(Field, note_field<Field>(*layout)); }  // NOLINT

  template <typename Field> requires(way_to<Field>(IsForOptional) == Way::refused)
  operator Field() && = delete;
  // clang-format on
};

using FieldProbe = Probe<false>;
using OptionalProbe = Probe<true>;

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wconversion"
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

template <typename T, typename... Probes>
concept Takes = requires {
  T{Probes{}...};
};

template <std::size_t>
using NumberedProbe = FieldProbe;

/// Gives a plain struct as many probes as it takes. Each element of a built-in array takes one, so
/// they are added in runs where that is possible.
template <typename T, int OptionalsLeft, typename... Probes, std::size_t... Run>
void probe_fields(std::uint64_t& layout, std::index_sequence<Run...> run) {
  constexpr std::size_t most_fields = 1024;
  constexpr std::size_t room = most_fields - sizeof...(Probes);
  if constexpr (room >= sizeof...(Run) && Takes<T, Probes..., NumberedProbe<Run>...>) {
    probe_fields<T, OptionalsLeft, Probes..., NumberedProbe<Run>...>(layout, run);
  } else if constexpr (room > 0 && Takes<T, Probes..., FieldProbe>) {
    probe_fields<T, OptionalsLeft, Probes..., FieldProbe>(layout, run);
  } else if constexpr (room > 0 && OptionalsLeft > 0 && Takes<T, Probes..., OptionalProbe>) {
    probe_fields<T, OptionalsLeft - 1, Probes..., OptionalProbe>(layout, run);
  } else if constexpr (sizeof...(Probes) > 0) {
    [[maybe_unused]] const T probed{Probes{&layout}...};
  }
}

#pragma GCC diagnostic pop

/// The standard library lacks the type_info of some built-in types, such as _Float16.
template <typename T>
struct Named {};

/// A plain struct counts only by its fields, and an enum by its integer. They may have no name, and
/// GCC and Clang would then see them differently.
template <typename T>
void mix_in_fields(std::uint64_t& layout) {
  // The probing takes room on the stack.
  constexpr std::size_t most_bytes = 1 << 14;
  // Their probes are added one by one, and each makes every later try slower to compile.
  constexpr int most_optionals = 8;
  if constexpr (std::is_enum_v<T>) {
    mix_in_fields<std::underlying_type_t<T>>(layout);
  } else if constexpr (is_optional<T> || is_std_array<T>) {
    layout = old_label<void>({layout, sizeof(T), is_optional<T>});
    mix_in_fields<std::remove_cv_t<typename T::value_type>>(layout);
  } else if constexpr (!std::is_aggregate_v<T>) {
    layout = old_label<Named<T>>({layout, sizeof(T)});
  } else if constexpr (sizeof(T) <= most_bytes) {
    probe_fields<T, most_optionals>(layout, std::make_index_sequence<32>{});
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
    return old_label<void>({fields, sizeof(T), alignof(T)});
  }
}

/// Format 2 has one for each container's values. Compilers differ in what they tell of a class.
struct Outline {
  std::uint64_t compiler = 0;
  /// Whether it has neither padding nor floating-point numbers.
  std::uint64_t is_all_integers = 0;
  /// Stands for where its padding is, or is 0 if that is not known.
  std::uint64_t padding = 0;

  bool contradicts(const Outline& other) const {
    if (compiler != other.compiler) return false;
    return is_all_integers != other.is_all_integers ||
           (padding != 0 && other.padding != 0 && padding != other.padding);
  }
};

template <typename T>
Outline outline_of() {
  if constexpr (Sequence<T>) {
    return outline_of<typename T::value_type>();
  } else {
    Outline outline{.is_all_integers = KeyType<T> ? 1U : 0U, .padding = old_padding_of<T>()};
    for (const char letter : std::string_view{__VERSION__}) digest_bytes(outline.compiler, letter);
    return outline;
  }
}

struct OldLabels {
  std::uint64_t in_format_1 = 0;
  std::uint64_t in_format_2 = 0;
  Outline outline{};
};

/// The operation of a binding's container names the part, if the binding had another in format 1.
template <typename Part, typename Operation>
std::uint64_t label_in_format_1(std::uint64_t size) {
  if constexpr (requires { typename Operation::PartInFormat1; }) {
    return old_label<typename Operation::PartInFormat1>({size});
  } else {
    return old_label<Part>({size});
  }
}

/// `size` is an array's, and 0 for a hash map.
template <typename Part, typename Operation>
OldLabels old_labels_of_part(std::uint64_t size) {
  using Value = typename Part::Value;
  return {label_in_format_1<Part, Operation>(size),
          old_label<Part>({size, layout_of<typename Part::Key>(), layout_of<Value>()}),
          outline_of<Value>()};
}

/// `Holder` is KeptValues.
template <typename Holder, typename... Values>
OldLabels old_labels_of_values() {
  return {old_label<Holder, Values...>(), old_label<Holder, Values...>({layout_of<Values>()...})};
}

}  // namespace relay::detail
