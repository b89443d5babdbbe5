// Labels a container's conveyor with the container's kind, types and sizes, so that processes which
// made different ones find out before an update of one is taken for an update of the other.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <typeinfo>

#include "relay/updates/key.hpp"
#include "relay/updates/options.hpp"

namespace relay::detail {

/// What the program has given to tell a container from others: its label and its name. It is the
/// label itself if there is no name. Commits record it.
std::uint64_t own_label(const UpdateOptions& options);

/// Types count by their names, which GCC and Clang spell alike.
template <typename... Types>
UpdateOptions labelled(UpdateOptions options, std::initializer_list<std::uint64_t> numbers = {}) {
  std::uint64_t& label = options.conveyor.label;
  label = own_label(options);
  const auto mix_in = [&](std::uint64_t fact) { label = hash_key(label + 1) ^ fact; };
  for (const std::string_view name : {typeid(Types).name()...}) {
    for (const char letter : name) mix_in(static_cast<unsigned char>(letter));
  }
  for (const std::uint64_t number : numbers) mix_in(number);
  if (options.keeps_owners) mix_in(1);
  return options;
}

}  // namespace relay::detail
