#include "link/checksum.hpp"

#include "link/checksum_of_parts.hpp"

namespace relay {

#ifdef __x86_64__
/// The same function, compiled in checksum_avx2.cpp.
std::uint64_t checksum_with_avx2(const std::byte* bytes, std::size_t count, std::uint64_t seed);
std::uint64_t hash_parts_with_avx2(std::span<const std::span<const std::byte>> parts,
                                   std::uint64_t seed);
#endif

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return checksum_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t checksum_of_parts(std::span<const std::span<const std::byte>> parts,
                                std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return hash_parts_with_avx2(parts, seed);
#endif
  return hash_parts(parts, seed);
}

}  // namespace relay
