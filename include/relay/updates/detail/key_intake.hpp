// Where update() leaves a key that gets 1. Keys go on from here many at a time, so that they are
// hashed with vectors, and the cache misses of their bins overlap.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace relay::detail {

struct KeyIntake {
  static constexpr std::uint32_t capacity = 256;

  [[gnu::always_inline]] bool try_add(std::uint64_t key) {
    if (size >= limit) [[unlikely]] {
      return false;
    }
    keys[size++] = key;
    return true;
  }

  std::uint32_t size = 0;
  /// At most the capacity.
  std::uint32_t limit = 0;
  std::array<std::uint64_t, capacity> keys;
};

}  // namespace relay::detail
