// Takes apart what a commit records of a container's types. stored_type_of() and description_of()
// write that text, and it is a part of the stored format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "relay/results.hpp"

namespace relay::results {

struct ContainerType {
  /// Nothing for a text of another form.
  static std::optional<ContainerType> parse(std::string_view description);

  /// Nothing if the text does not tell a size, as for an optional that is in no struct.
  std::optional<detail::RecordLayout> layout() const;
  /// In a value that is no list, and that Python could have written.
  std::vector<std::size_t> offsets_of_bools() const;

  /// Nothing for a hash map.
  std::optional<std::uint64_t> array_size;
  std::string key;
  std::string value;
};

/// Of a type that is no list. 0 if it can't be told.
std::size_t bytes_of(std::string_view type);

}  // namespace relay::results
