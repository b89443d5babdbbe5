// The cores that this process may run on, as taskset and cpusets leave them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace relay::os {

/// Ascending, and never empty.
std::vector<int> allowed_cores();
/// Of the whole machine, whichever of them are allowed.
int online_cores();
/// That one core can use. A usual size if the system does not say.
std::size_t largest_cache_bytes();
/// Does nothing if the system refuses.
void bind_to_cores(const std::vector<int>& cores);
/// Equal in processes that are allowed the same cores of the same machine, and share its ports.
std::uint64_t cores_key();
/// Equal for such keys if the cores are the same.
constexpr std::uint64_t cores_of(std::uint64_t key) {
  return static_cast<std::uint32_t>(key);
}
/// Equal for such keys if the ports are the same.
constexpr std::uint64_t ports_of(std::uint64_t key) {
  return key >> 32;
}

}  // namespace relay::os
