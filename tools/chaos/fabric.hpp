// Which fabric the jobs of this environment use.
#pragma once

#include <cstdlib>
#include <string_view>

namespace chaos {

/// Such a job takes no detours, and its links don't resume.
inline bool is_over_ucx() {
  const char* const fabric = std::getenv("RELAY_FABRIC");
  return fabric != nullptr && std::string_view{fabric}.starts_with("ucx");
}

}  // namespace chaos
