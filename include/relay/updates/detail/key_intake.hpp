// Where update() leaves a key for its bin. Keys go on from here many at a time, so that the cache
// misses of their bins overlap.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace relay::detail {

struct KeyIntake {
  static constexpr std::uint32_t capacity = 256;

  [[gnu::always_inline]] bool try_add(std::uint64_t key) {
    if (size >= limit) return false;
    keys[size++] = key;
    return true;
  }

  std::uint32_t size = 0;
  /// The capacity, or zero while no keys are collected.
  std::uint32_t limit = 0;
  std::array<std::uint64_t, capacity> keys;
};

}  // namespace relay::detail
