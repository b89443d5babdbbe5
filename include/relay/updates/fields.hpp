// How a struct tells Relay what it is made of. One that a State keeps in a directory, or that goes
// through a resumable phase, lists all its fields in one line:
//
//   struct Edge {
//     std::uint32_t to;
//     float weight;
//     RELAY_FIELDS(to, weight)
//   };
//
// docs/state.md has the rest.
#pragma once

namespace relay {

namespace detail {
struct FieldList;
}

/// For a type that can't list its fields: one of another library, or one with a union, a pointer
/// or fields in a base class. Specialise this as 1, and raise it whenever the type changes, since
/// Relay sees only its name and its size. A resumable phase compares all its bytes, padding too.
template <typename T>
inline constexpr int layout_version = 0;

}  // namespace relay

/// It may stand in any section of a class, and changes neither its layout nor its constructors.
/// The structured binding compiles only if there are as many names as fields. There are no
/// member templates, which a local class can't have.
// clang-format off
#define RELAY_FIELDS(...)                                                                          \
  friend struct ::relay::detail::FieldList;                                                        \
  [[maybe_unused]] static constexpr const char* relay_field_names() { return #__VA_ARGS__; }       \
  _Pragma("GCC diagnostic push") _Pragma("GCC diagnostic ignored \"-Wshadow\"")                    \
  static auto relay_list_every_field() {                                                           \
    return [](const auto& relay_all) { [[maybe_unused]] const auto& [__VA_ARGS__] = relay_all; };  \
  }                                                                                                \
  _Pragma("GCC diagnostic pop")                                                                    \
  [[maybe_unused]] auto relay_fields() const {                                                     \
    relay_list_every_field()(*this);                                                               \
    return [this](auto&& relay_visit) { return relay_visit(__VA_ARGS__); };                        \
  }
// clang-format on
