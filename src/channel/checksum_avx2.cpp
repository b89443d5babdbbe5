// Compiled with AVX2. It uses no inline function that other files use, or the linker might choose
// this file's copy for processors without AVX2.
#ifdef __x86_64__

#include <cstddef>
#include <cstdint>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace relay {

std::uint64_t checksum_with_avx2(const std::byte* bytes, std::size_t count, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, count, seed);
}

}  // namespace relay

#endif
