#include "reads/pinned_content.hpp"

#include <algorithm>
#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace relay::reads {

std::uint64_t choose_block_bytes(std::uint64_t input_bytes) {
  constexpr std::uint64_t wanted_blocks = 1 << 18;
  return std::clamp<std::uint64_t>(std::bit_ceil(input_bytes / wanted_blocks), 64 << 10, 4 << 20);
}

std::uint64_t digest_of_block(std::span<const char> block) {
  return XXH3_64bits(block.data(), block.size());
}

}  // namespace relay::reads
