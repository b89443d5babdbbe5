#include "os/streaming_copy.hpp"

#include <cstring>
#include "os/knob.hpp"

#if defined(__SSE2__)
#include <immintrin.h>
#endif

namespace relay::os {

#if defined(__SSE2__)
namespace {

void stream_with_sse2(void* target, const void* source, std::size_t bytes) {
  auto* const to = static_cast<__m128i*>(target);
  const auto* const from = static_cast<const __m128i*>(source);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < bytes / sizeof(__m128i); ++index) {
    _mm_stream_si128(to + index, _mm_loadu_si128(from + index));
  }
}

/// These stores wait long in the processor's queue. Half as many leave room for the caller's next.
[[gnu::target("avx")]] void stream_with_avx(void* target, const void* source, std::size_t bytes) {
  auto* const to = static_cast<__m256i*>(target);
  const auto* const from = static_cast<const __m256i*>(source);
  for (std::size_t index = 0; index < bytes / sizeof(__m256i); index += 2) {
    _mm256_stream_si256(to + index, _mm256_loadu_si256(from + index));
    _mm256_stream_si256(to + index + 1, _mm256_loadu_si256(from + index + 1));
  }
}

}  // namespace

void copy_past_cache(void* target, const void* source, std::size_t bytes) {
  if (KNOB(AVX, 0) && __builtin_cpu_supports("avx")) return stream_with_avx(target, source, bytes);
  stream_with_sse2(target, source, bytes);
}
#else
void copy_past_cache(void* target, const void* source, std::size_t bytes) {
  std::memcpy(target, source, bytes);
}
#endif

}  // namespace relay::os
