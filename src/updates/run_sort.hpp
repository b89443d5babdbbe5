// RunKernels::sort, for each kind of processor.
#pragma once

#include <cstddef>
#include <cstdint>

#include "updates/run_kernels.hpp"
#include "updates/x86_vectors.hpp"

namespace relay::detail {

RunKernels::Twins sort_without_vectors(const std::uint64_t* numbers, std::size_t count,
                                       std::uint64_t first, int bits, std::uint64_t* distinct);
#if defined(__x86_64__)
WITH_AVX2 RunKernels::Twins sort_with_avx2(const std::uint64_t* numbers, std::size_t count,
                                           std::uint64_t first, int bits, std::uint64_t* distinct);
WITH_AVX512 RunKernels::Twins sort_with_avx512(const std::uint64_t* numbers, std::size_t count,
                                               std::uint64_t first, int bits,
                                               std::uint64_t* distinct);
#endif

}  // namespace relay::detail
