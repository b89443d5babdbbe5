// Copies with stores that bypass the cache, and so need not read their lines first.
#pragma once

#include "os/trial.hpp"
#include <cstddef>
#include <cstring>

#if defined(__SSE2__)
#include <immintrin.h>
#endif

namespace relay::os {

#if defined(__SSE2__)
inline constexpr bool can_bypass_cache = true;

[[gnu::target("avx")]] inline void refill_avx(void* target, const void* source, std::size_t bytes) {
  auto* const to = static_cast<__m256i*>(target);
  const auto* const from = static_cast<const __m256i*>(source);
  for (std::size_t index = 0; index < bytes / sizeof(__m256i); index += 2) {
    const __m256i a = _mm256_loadu_si256(from + index), b = _mm256_loadu_si256(from + index + 1);
    _mm256_stream_si256(to + index, a);
    _mm256_stream_si256(to + index + 1, b);
  }
}
inline void copy_past_cache(void* target, const void* source, std::size_t bytes) {
  if (TRIAL(AVX, 0)) return refill_avx(target, source, bytes);
  auto* const to = static_cast<__m128i*>(target);
  const auto* const from = static_cast<const __m128i*>(source);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < bytes / sizeof(__m128i); ++index) {
    _mm_stream_si128(to + index, _mm_loadu_si128(from + index));
  }
}

/// Such stores are not ordered by the atomic store that publishes them.
inline void order_copies() {
  _mm_sfence();
}
#else
inline constexpr bool can_bypass_cache = false;

inline void copy_past_cache(void* target, const void* source, std::size_t bytes) {
  std::memcpy(target, source, bytes);
}

inline void order_copies() {}
#endif

}  // namespace relay::os
