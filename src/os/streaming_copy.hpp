// Copies with stores that bypass the cache, and so need not read their lines first.
#pragma once

#include <cstddef>

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

namespace relay::os {

/// The target is a whole number of lines.
void copy_past_cache(void* target, const void* source, std::size_t bytes);

#if defined(__SSE2__)
inline constexpr bool can_bypass_cache = true;

/// Such stores are not ordered by the atomic store that publishes them.
inline void order_copies() {
  _mm_sfence();
}
#else
inline constexpr bool can_bypass_cache = false;

inline void order_copies() {}
#endif

}  // namespace relay::os
