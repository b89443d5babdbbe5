// Names a function or a constant in the same way in every process, wherever each has loaded it.
#pragma once

#include <cstdint>

namespace relay::collectives {

struct CodeLocation {
  /// A hash that stands for one build of the program or library. Zero if none has the address.
  std::uint32_t build = 0;
  std::uint32_t offset = 0;

  static CodeLocation of(std::uintptr_t address);

  /// Two builds may have one function in different places, so those tell nothing.
  bool surely_differs_from(const CodeLocation& other) const {
    return build == other.build && offset != other.offset;
  }
};

}  // namespace relay::collectives
