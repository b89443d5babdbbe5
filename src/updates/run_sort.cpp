#include "updates/run_sort.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>

#include "updates/sorting_network.hpp"

namespace relay::detail {
namespace {

using Word = RunKernels::Word;
using Twins = RunKernels::Twins;
using Order = std::array<std::uint32_t, 256>;

/// Each entry is a number's upper 24 bits, and below them its index.
[[gnu::always_inline]] inline void list_entries(const Word* numbers, std::size_t count, Word first,
                                                int bits, Order& order) {
  for (std::size_t index = 0; index < count; ++index) {
    const auto upper = static_cast<std::uint32_t>((numbers[index] - first) << (64 - bits) >> 32);
    order[index] = (upper & ~0xffU) | static_cast<std::uint32_t>(index);
  }
}

/// By the top byte first, after which few are out of place.
void sort_by_counting(const Order& entries, std::size_t count, Order& order) {
  std::array<std::uint8_t, 256> places{};
  for (const std::uint32_t entry : std::span{entries}.first(count)) ++places[entry >> 24];
  std::exclusive_scan(places.begin(), places.end(), places.begin(), std::uint8_t{0});
  for (const std::uint32_t entry : std::span{entries}.first(count)) {
    order[places[entry >> 24]++] = entry;
  }
  for (std::size_t next = 1; next < count; ++next) {
    for (std::size_t place = next; place > 0 && order[place - 1] > order[place]; --place) {
      std::swap(order[place - 1], order[place]);
    }
  }
}

/// The entries lie in that many columns, each of which is read from the top.
template <std::size_t Columns>
[[gnu::always_inline]] inline Twins write_distinct(const Word* numbers, const Order& order,
                                                   std::size_t count, Word first, Word* distinct) {
  constexpr std::size_t rows = Order{}.size() / Columns;
  Twins twins{};
  Word last = ~Word{0};
  for (std::size_t top = 0; top < count; top += rows) {
    const std::size_t end = std::min(rows, count - top);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < end; ++row) {
      const auto index = static_cast<std::uint8_t>(order[row * Columns + top / rows]);
      const Word offset = numbers[index] - first;
      if (offset == last) [[unlikely]] {
        twins[(top + row) / 64] |= Word{1} << (top + row) % 64;
      } else {
        *distinct++ = last = offset;
      }
    }
  }
  return twins;
}

}  // namespace

Twins sort_without_vectors(const Word* numbers, std::size_t count, Word first, int bits,
                           Word* distinct) {
  Order entries;
  list_entries(numbers, count, first, bits, entries);
  Order order;
  sort_by_counting(entries, count, order);
  return write_distinct<1>(numbers, order, count, first, distinct);
}

#if defined(__x86_64__)
/// So many have a smaller network.
constexpr std::size_t few_entries = 64;

using EightHalves [[gnu::vector_size(32)]] = std::uint32_t;
using SixteenHalves [[gnu::vector_size(64)]] = std::uint32_t;

WITH_AVX2 [[gnu::flatten]] Twins sort_with_avx2(const Word* numbers, std::size_t count, Word first,
                                                int bits, Word* distinct) {
  alignas(sizeof(EightHalves)) Order order;
  list_entries(numbers, count, first, bits, order);
  std::fill(order.begin() + count, order.end(), UINT32_MAX);
  using Network = SortingNetwork<EightHalves, few_entries / 8>;
  if (count <= few_entries) {
    Network::sort(order.data());
    return write_distinct<1>(numbers, order, count, first, distinct);
  }
  Network::sort_in_blocks<Order{}.size() / few_entries>(order.data());
  return write_distinct<Network::lanes>(numbers, order, count, first, distinct);
}

WITH_AVX512 [[gnu::flatten]] Twins sort_with_avx512(const Word* numbers, std::size_t count,
                                                    Word first, int bits, Word* distinct) {
  alignas(sizeof(SixteenHalves)) Order order;
  list_entries(numbers, count, first, bits, order);
  std::fill(order.begin() + count, order.end(), UINT32_MAX);
  if (count <= few_entries) {
    SortingNetwork<SixteenHalves, few_entries / 16>::sort(order.data());
  } else {
    SortingNetwork<SixteenHalves, Order{}.size() / 16>::sort(order.data());
  }
  std::array<__mmask8, sizeof(Twins)> twins{};
  auto before = __m512i(~Words{});
  for (std::size_t place = 0; place < count; place += 8) {
    const __mmask8 present = first_lanes(count - place);
    const auto indices = __m256i(EightHalves(_mm256_loadu_epi32(&order[place])) & 0xff);
    const auto offsets = __m512i(
        Words(_mm512_mask_i32gather_epi64(__m512i{}, present, indices, numbers, sizeof(Word))) -
        first);
    const __mmask8 differ = _mm512_mask_cmpneq_epi64_mask(
        present, offsets, _mm512_maskz_alignr_epi64(present, offsets, before, 7));
    _mm512_storeu_si512(distinct, _mm512_maskz_compress_epi64(differ, offsets));
    distinct += std::popcount(differ);
    twins[place / 8] = present ^ differ;
    before = offsets;
  }
  return std::bit_cast<Twins>(twins);
}

#endif

}  // namespace relay::detail
