// What a client pushes. An item follows from its place in the traffic, so "the first N from this
// sender, intact and in order" is a complete record of N items.
#pragma once

#include <cstdint>

#include "ranks.hpp"

namespace chaos {

constexpr std::uint64_t mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 32)) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 29)) * 0xbf58476d1ce4e5b9;
  return bits ^ (bits >> 32);
}

struct Item {
  /// Counts from 0 for each sender, target and epoch.
  std::uint32_t sequence = 0;
  std::uint16_t epoch = 0;
  std::uint8_t generation = 0;
  /// 1 if the sender wants this epoch to be the job's last.
  std::uint8_t is_final = 0;
  /// Binds all of the above to the sender and the target.
  std::uint64_t seal = 0;

  /// The seal that this item must have between those two.
  constexpr std::uint64_t seal_for(Rank sender, Rank target) const {
    const std::uint64_t fields = std::uint64_t{sequence} << 32 | std::uint64_t{epoch} << 16 |
                                 std::uint64_t{generation} << 8 | is_final;
    const auto pair = static_cast<std::uint64_t>(sender) << 32 | static_cast<unsigned>(target);
    return mix(fields + mix(pair + 1));
  }
};

}  // namespace chaos
