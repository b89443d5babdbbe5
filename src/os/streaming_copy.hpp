// Copies with stores that bypass the cache, and so need not read their lines first.
#pragma once

#include <cstddef>
#include <cstring>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

namespace relay::os {

#if defined(__SSE2__)
inline constexpr bool can_bypass_cache = true;

/// The target is a whole number of lines.
inline void copy_past_cache(void* target, const void* source, std::size_t bytes) {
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
