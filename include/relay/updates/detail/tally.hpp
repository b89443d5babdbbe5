// A count of one slice's updates for one owner, and a digest of them in their order.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "relay/updates/key.hpp"

namespace relay::detail {

struct Tally {
  std::uint64_t count = 0;
  /// 0 while there has been no update.
  std::uint64_t digest = 0;

  /// An argument that may have padding is left out, since equal ones can differ in their bytes.
  template <KeyType Key, typename Argument>
  [[gnu::always_inline]] void mix_in(const Key& key, const Argument& argument) {
    mix_in_bytes(key);
    if constexpr (KeyType<Argument> || std::same_as<Argument, float> ||
                  std::same_as<Argument, double>) {
      mix_in_bytes(argument);
    }
  }

 private:
  template <typename T>
  [[gnu::always_inline]] void mix_in_bytes(const T& value) {
    for (std::size_t offset = 0; offset < sizeof value; offset += sizeof digest) {
      std::uint64_t word = 0;
      std::memcpy(&word, reinterpret_cast<const std::byte*>(&value) + offset,
                  std::min(sizeof word, sizeof value - offset));
      constexpr std::uint64_t odd = 0x9e3779b97f4a7c15;
      digest = (digest ^ (digest >> 29) ^ word) * odd + odd;
    }
  }
};

}  // namespace relay::detail
