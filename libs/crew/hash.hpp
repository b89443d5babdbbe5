// Hashes that are the same on every host. Checkpoints on disk hold some, so they must not change.
#pragma once

#include <cstdint>
#include <string_view>

namespace relay::crew {

/// The high bits are the best.
constexpr std::uint64_t hash_of(std::uint64_t word) {
  return (word ^ word >> 31) * 0x9e3779b97f4a7c15;
}

constexpr std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = text.size();
  for (const char character : text) hash = hash_of(hash + static_cast<std::uint8_t>(character));
  return hash;
}

}  // namespace relay::crew
