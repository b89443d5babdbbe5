#include "channel/checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace relay {

#ifdef __x86_64__
/// The same function, compiled in checksum_avx2.cpp.
std::uint64_t checksum_with_avx2(const std::byte* bytes, std::size_t count, std::uint64_t seed);
#endif

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return checksum_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace relay
