// XXH3 of several spans as if they were one. Each file that includes this compiles it for its own
// instruction set.
#pragma once

#include <cstdint>
#include <span>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace relay {

static std::uint64_t hash_parts(std::span<const std::span<const std::byte>> parts,
                                std::uint64_t seed) {
  XXH3_state_t state{};
  XXH3_64bits_reset_withSeed(&state, seed);
  for (const auto part : parts) XXH3_64bits_update(&state, part.data(), part.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace relay
