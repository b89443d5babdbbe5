// What the kernels of runs share on x86. Only the functions that say so use newer instructions.
#pragma once

#if defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#define WITH_AVX2 [[gnu::target("avx2,bmi2")]]
#define WITH_AVX512 \
  [[gnu::target("avx512f,avx512dq,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,bmi2,popcnt")]]

namespace relay::detail {

using Words [[gnu::vector_size(64)]] = std::uint64_t;

WITH_AVX512 inline __mmask8 first_lanes(std::size_t count) {
  return static_cast<__mmask8>(_bzhi_u32(0xff, std::min<std::size_t>(count, 8)));
}

}  // namespace relay::detail

#endif
