// A type as text: its name, and the name, type and place of each field. A commit outlives the
// program that wrote it, and opens only for types with the same text. So the text is a part of the
// stored format, and is the same with GCC and Clang.
#pragma once

#include <array>
#include <climits>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "relay/updates/detail/field_list.hpp"

namespace relay::detail {

template <typename T>
std::string description_of();

/// Where a field lies in its struct.
struct BitRange {
  std::size_t first = 0;
  std::size_t count = 0;
};

template <typename T>
concept MayBeBitField = std::is_integral_v<T> || std::is_enum_v<T>;

/// Finds the places of a struct's fields, in memory that no constructor has touched.
template <ListsFields T>
class FieldPlaces {
 public:
  BitRange of(std::size_t index) {
    BitRange range;
    with_field(index, [&](const auto& field) {
      const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(std::addressof(field)) -
                                    reinterpret_cast<std::uintptr_t>(memory_->bytes.data());
      if (offset < sizeof(T)) range = {offset * CHAR_BIT, sizeof field * CHAR_BIT};
    });
    return range.count > 0 ? range : bits_that_change(index);
  }

  const T& object() const { return *reinterpret_cast<const T*>(memory_->bytes.data()); }

 private:
  struct Memory {
    alignas(T) std::array<unsigned char, sizeof(T)> bytes;
  };

  void with_field(std::size_t index, auto call) const {
    FieldList::visit(object(), [&](const auto&... fields) {
      std::size_t next = 0;
      ((next++ == index ? call(fields) : void()), ...);
    });
  }

  /// A copy need not have the padding of its original, so of other fields this is the first byte.
  std::string bytes_of_field(std::size_t index) const {
    std::string bytes;
    with_field(index, [&]<typename Field>(const Field& field) {
      bytes.resize(MayBeBitField<Field> ? sizeof field : 1);
      std::memcpy(bytes.data(), const_cast<const std::remove_cv_t<Field>*>(std::addressof(field)),
                  bytes.size());
    });
    return bytes;
  }

  /// A bit-field has no address, and nor has a packed field with GCC.
  BitRange bits_that_change(std::size_t index) {
    const std::string unchanged = bytes_of_field(index);
    BitRange range;
    for (std::size_t bit = 0; bit < sizeof(T) * CHAR_BIT; ++bit) {
      unsigned char& byte = memory_->bytes[bit / CHAR_BIT];
      byte = static_cast<unsigned char>(1U << bit % CHAR_BIT);
      if (bytes_of_field(index) != unchanged && range.count++ == 0) range.first = bit;
      byte = 0;
    }
    if (range.count == 0) {
      throw MisuseError(std::string{"RELAY_FIELDS("} + FieldList::names<T>() +
                        ") has a name that is no field of its struct. List only the fields");
    }
    with_field(index, [&]<typename Field>(const Field& field) {
      if (!MayBeBitField<Field>) range.count = sizeof field * CHAR_BIT;
    });
    return range;
  }

  std::unique_ptr<Memory> memory_ = std::make_unique<Memory>();
};

/// Takes the first name from a list with commas.
inline std::string take_name(std::string_view& names) {
  std::string name;
  while (!names.empty()) {
    const char letter = names.front();
    names.remove_prefix(1);
    if (letter == ',') break;
    if (letter != ' ') name += letter;
  }
  return name;
}

template <typename... Types>
std::vector<std::string> descriptions_of(TypeList<Types...> /*types*/) {
  return {description_of<Types>()...};
}

/// In the order of their places, so that the order of the list does not matter.
template <ListsFields T>
std::string description_of_fields() {
  FieldPlaces<T> places;
  std::string_view names = FieldList::names<T>();
  std::map<std::size_t, std::string> by_place;
  std::size_t index = 0;
  for (const std::string& type :
       descriptions_of(decltype(FieldList::visit(places.object(), TypesOfFields{})){})) {
    const BitRange bits = places.of(index++);
    by_place[bits.first] += take_name(names) + ": " + type + " @" + std::to_string(bits.first) +
                            "+" + std::to_string(bits.count) + "; ";
  }
  std::string text;
  for (const auto& [place, field] : by_place) text += field;
  return text;
}

/// A type without a name, and a lambda around a local struct, get a number from the compiler, which
/// differs between compilers and changes with unrelated edits. A name with one does not count.
std::string lasting_name(const std::type_info& type);

/// As the ABI spells it. The standard library lacks the type_info of some built-in types, such as
/// _Float16, but that of a pointer to a function is always made.
template <typename T>
std::string name_of() {
  if constexpr (std::is_class_v<T> || std::is_union_v<T> || std::is_enum_v<T>) {
    return lasting_name(typeid(T));
  } else {
    return typeid(void (*)(T&)).name();
  }
}

template <typename T>
std::string description_of() {
  const std::string bits = std::to_string(sizeof(T) * CHAR_BIT);
  if constexpr (HasLayoutVersion<T>) {
    return name_of<T>() + "{version " + std::to_string(layout_version<T>) + "; " + bits + " bits}";
  } else if constexpr (std::is_same_v<T, bool>) {
    return "bool";
  } else if constexpr (std::is_same_v<T, char>) {
    return "char";
  } else if constexpr (std::is_integral_v<T> && sizeof(T) <= sizeof(std::uint64_t)) {
    return (std::is_signed_v<T> ? "int" : "uint") + bits;
  } else if constexpr (std::is_same_v<T, float> || std::is_same_v<T, double>) {
    return "float" + bits;
  } else if constexpr (std::is_enum_v<T>) {
    return name_of<T>() + "{" + description_of<std::underlying_type_t<T>>() + "}";
  } else if constexpr (std::is_array_v<T>) {
    return description_of<std::remove_cv_t<std::remove_extent_t<T>>>() + "[" +
           std::to_string(std::extent_v<T>) + "]";
  } else if constexpr (is_std_array<T>) {
    return description_of<std::remove_cv_t<typename T::value_type>>() + "[" +
           std::to_string(std::tuple_size_v<T>) + "]";
  } else if constexpr (Sequence<T>) {
    return "list<" + description_of<typename T::value_type>() + ">";
  } else if constexpr (is_optional<T>) {
    return "optional<" + description_of<std::remove_cv_t<typename T::value_type>>() + ">";
  } else if constexpr (is_made_from<T, std::variant>) {
    std::string text = "variant<";
    for (const std::string& one : descriptions_of(decltype(alternatives_of(std::declval<T>())){})) {
      text += one + "; ";
    }
    return text + ">";
  } else if constexpr (ListsFields<T>) {
    return name_of<T>() + "{" + description_of_fields<T>() + bits + " bits}";
  } else {
    return name_of<T>() + "{" + bits + " bits}";
  }
}

}  // namespace relay::detail
