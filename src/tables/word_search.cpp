// The searches of word_search.hpp for x86. Only the functions that say so use newer instructions.
#include "relay/updates/detail/word_search.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "relay/updates/key.hpp"

#define RELAY_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")
#define RELAY_AVX512 gnu::target("avx512f,avx512dq,avx512vl,avx512bw,bmi,bmi2,popcnt")

namespace relay::detail {
namespace {

constexpr std::size_t word_bytes = sizeof(std::uint64_t);
constexpr std::size_t line_bytes = 64;
/// That of hash_key().
constexpr std::uint64_t second_multiplier = 0xd6e8feb86659fd93;
/// Records between two rounds of prefetches. That many bare keys fill a line.
constexpr std::size_t group = line_bytes / word_bytes;

[[gnu::always_inline]] inline std::uint64_t word_at(const std::byte* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

std::uint64_t number_of(const void* address) {
  return reinterpret_cast<std::uintptr_t>(address);
}

[[RELAY_AVX2]] inline __m256i load(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

[[RELAY_AVX2]] inline __m256i four_of(std::uint64_t word) {
  return _mm256_set1_epi64x(static_cast<long long>(word));
}

[[RELAY_AVX512]] inline __m512i eight_of(std::uint64_t word) {
  return _mm512_set1_epi64(static_cast<long long>(word));
}

// The vectors below repeat what this does, for records of one or two words.
void find_homes_from(std::size_t index, const WordBatch batch, const WordSegment segment) {
  for (; index < batch.count; ++index) {
    const std::uint64_t key = word_at(batch.records + index * batch.record_bytes);
    const auto hash = static_cast<std::uint32_t>(hash_key_secretly(key, segment.multiplier));
    const std::uint64_t bucket = std::uint64_t{hash} * segment.home_buckets >> 32;
    void* const home = segment.slots + bucket * segment.bucket_bytes;
    batch.places[index] = key == 0 ? segment.nowhere : home;
  }
}

std::size_t count_in_vectors(const WordBatch& batch, std::size_t width) {
  const bool is_even = batch.record_bytes == word_bytes || batch.record_bytes == 2 * word_bytes;
  return is_even ? batch.count / width * width : 0;
}

[[RELAY_AVX2]] inline __m256i multiply(__m256i words, std::uint64_t factor) {
  const __m256i middle =
      _mm256_add_epi64(_mm256_mul_epu32(_mm256_srli_epi64(words, 32), four_of(factor)),
                       _mm256_mul_epu32(words, four_of(factor >> 32)));
  return _mm256_add_epi64(_mm256_mul_epu32(words, four_of(factor)), _mm256_slli_epi64(middle, 32));
}

[[RELAY_AVX2]] void find_homes_with_avx2(const WordBatch& given, const WordSegment& where) {
  const WordBatch batch = given;
  const WordSegment segment = where;
  const std::size_t count = count_in_vectors(batch, 4);
  for (std::size_t index = 0; index < count; index += 4) {
    const std::byte* const first = batch.records + index * batch.record_bytes;
    __m256i keys = load(first);
    if (batch.record_bytes > word_bytes) {
      keys = _mm256_permute4x64_epi64(_mm256_unpacklo_epi64(keys, load(first + sizeof keys)), 0xd8);
    }
    __m256i words = multiply(keys, segment.multiplier);
    words = multiply(words ^ _mm256_srli_epi64(words, 32), second_multiplier);
    words = _mm256_mul_epu32(words ^ _mm256_srli_epi64(words, 32), four_of(segment.home_buckets));
    words = _mm256_mul_epu32(_mm256_srli_epi64(words, 32), four_of(segment.bucket_bytes));
    words = _mm256_add_epi64(words, four_of(number_of(segment.slots)));
    words = _mm256_blendv_epi8(words, four_of(number_of(segment.nowhere)),
                               _mm256_cmpeq_epi64(keys, _mm256_setzero_si256()));
    std::memcpy(batch.places + index, &words, sizeof words);
  }
  find_homes_from(count, batch, segment);
}

[[RELAY_AVX512]] void find_homes_with_avx512(const WordBatch& given, const WordSegment& where) {
  const WordBatch batch = given;
  const WordSegment segment = where;
  const std::size_t count = count_in_vectors(batch, 8);
  for (std::size_t index = 0; index < count; index += 8) {
    const std::byte* const first = batch.records + index * batch.record_bytes;
    __m512i keys = _mm512_loadu_si512(first);
    if (batch.record_bytes > word_bytes) {
      keys = _mm512_permutex2var_epi64(keys, _mm512_set_epi64(14, 12, 10, 8, 6, 4, 2, 0),
                                       _mm512_loadu_si512(first + sizeof keys));
    }
    // Without a mask, some processors make a product wait for its register's last value.
    const __mmask8 used = _mm512_test_epi64_mask(keys, keys);
    __m512i words = _mm512_maskz_mullo_epi64(used, keys, eight_of(segment.multiplier));
    words ^= _mm512_maskz_srli_epi64(used, words, 32);
    words = _mm512_maskz_mullo_epi64(used, words, eight_of(second_multiplier));
    words ^= _mm512_maskz_srli_epi64(used, words, 32);
    words = _mm512_maskz_mul_epu32(used, words, eight_of(segment.home_buckets));
    words = _mm512_maskz_srli_epi64(used, words, 32);
    words = _mm512_maskz_mul_epu32(used, words, eight_of(segment.bucket_bytes));
    _mm512_storeu_si512(batch.places + index,
                        _mm512_mask_add_epi64(eight_of(number_of(segment.nowhere)), used, words,
                                              eight_of(number_of(segment.slots))));
  }
  find_homes_from(count, batch, segment);
}

/// Calls probe(index, record) for each record, with the prefetches in between.
template <typename Probe>
[[gnu::always_inline]] inline void for_each_record(const WordBatch batch, std::size_t record_bytes,
                                                   Probe& probe) {
  std::size_t first = 0;
  for (std::size_t fetched = 0; first + group <= batch.count; first += group) {
    for (; fetched < (first + group) * record_bytes; fetched += line_bytes) {
      __builtin_prefetch(batch.upcoming_records + fetched, /*for writing*/ 0, 2);
      __builtin_prefetch(batch.upcoming_slots + fetched, /*for writing*/ 0, 2);
    }
#pragma GCC unroll 8
    for (std::size_t step = 0; step < group; ++step) {
      __builtin_prefetch(batch.places[first + step + WordBatch::lead]);
      probe(first + step, batch.records + (first + step) * record_bytes);
    }
  }
  for (; first < batch.count; ++first) probe(first, batch.records + first * record_bytes);
}

[[RELAY_AVX2]] inline __m256i broadcast(const std::byte* record) {
  return four_of(word_at(record));
}

/// Among that many slots from the home on.
template <std::size_t Slots>
struct FindSlot {
  [[RELAY_AVX2]] void operator()(std::size_t index, const std::byte* record) {
    auto* const home = static_cast<std::byte*>(places[index]);
    __m256i keys = _mm256_blend_epi32(broadcast(home), broadcast(home + slot_bytes), 0xfc);
    if constexpr (Slots == 4) {
      keys = _mm256_blend_epi32(keys, broadcast(home + 2 * slot_bytes), 0x30);
      keys = _mm256_blend_epi32(keys, broadcast(home + 3 * slot_bytes), 0xc0);
    }
    const __m256i same = _mm256_cmpeq_epi64(keys, broadcast(record));
    const auto found = static_cast<unsigned>(_mm256_movemask_pd(_mm256_castsi256_pd(same)));
    // No bit counts as 32, so a miss stays at home.
    places[index] = home + _tzcnt_u32(found) % 4 * slot_bytes;
    *next_miss = static_cast<std::uint32_t>(index);
    next_miss += found == 0 ? 1 : 0;
  }

  void** places;
  std::uint32_t* next_miss;
  std::size_t slot_bytes;
};

[[RELAY_AVX2, gnu::flatten]] std::size_t find_slots_with_avx2(const WordBatch& batch,
                                                              std::size_t slot_bytes,
                                                              std::size_t slots,
                                                              std::uint32_t* misses) {
  if (slots == 2) {
    FindSlot<2> probe{batch.places, misses, slot_bytes};
    for_each_record(batch, batch.record_bytes, probe);
    return probe.next_miss - misses;
  }
  FindSlot<4> probe{batch.places, misses, slot_bytes};
  for_each_record(batch, batch.record_bytes, probe);
  return probe.next_miss - misses;
}

// Both store the whole bucket, so that no store's address has to wait for the comparison.

struct AddOneWithAvx2 {
  [[RELAY_AVX2]] void operator()(std::size_t index, const std::byte* record) {
    auto* const halves = static_cast<__m256i*>(places[index]);
    const __m256i front = load(halves);
    const __m256i back = load(halves + 1);
    // The count behind an equal key gets -1 subtracted.
    const __m256i in_front = _mm256_slli_si256(_mm256_cmpeq_epi64(front, broadcast(record)), 8);
    const __m256i in_back = _mm256_slli_si256(_mm256_cmpeq_epi64(back, broadcast(record)), 8);
    _mm256_storeu_si256(halves, _mm256_sub_epi64(front, in_front));
    _mm256_storeu_si256(halves + 1, _mm256_sub_epi64(back, in_back));
    *next_miss = static_cast<std::uint32_t>(index);
    next_miss += _mm256_movemask_epi8(_mm256_or_si256(in_front, in_back)) == 0 ? 1 : 0;
  }

  void** places;
  std::uint32_t* next_miss;
};

[[RELAY_AVX2, gnu::flatten]] std::size_t add_ones_with_avx2(const WordBatch& batch,
                                                            std::uint32_t* misses) {
  AddOneWithAvx2 probe{batch.places, misses};
  for_each_record(batch, word_bytes, probe);
  return probe.next_miss - misses;
}

struct AddOneWithAvx512 {
  [[RELAY_AVX512]] void operator()(std::size_t index, const std::byte* record) const {
    constexpr __mmask8 keys = 0x55;
    void* const bucket = places[index];
    const __m512i words = _mm512_loadu_si512(bucket);
    const __m512i key = eight_of(word_at(record));
    const __mmask8 same = _mm512_mask_cmpeq_epi64_mask(keys, words, key);
    _mm512_storeu_si512(bucket, _mm512_mask_add_epi64(words, _kshiftli_mask8(same, 1), words,
                                                      _mm512_set1_epi64(1)));
    _store_mask8(found + index, same);
  }

  void** places;
  __mmask8* found;
};

[[RELAY_AVX512, gnu::flatten]] std::size_t add_ones_with_avx512(const WordBatch& batch,
                                                                std::uint32_t* misses) {
  constexpr std::size_t width = 16;
  std::array<__mmask8, WordBatch::most_records + width> found;
  AddOneWithAvx512 probe{batch.places, found.data()};
  for_each_record(batch, word_bytes, probe);
  std::fill_n(&found[batch.count], width, 1);

  std::size_t count = 0;
  __m512i indices = _mm512_set_epi32(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
  for (std::size_t first = 0; first < batch.count; first += width) {
    const __m128i masks = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&found[first]));
    const __mmask16 missed = _mm_testn_epi8_mask(masks, masks);
    _mm512_storeu_si512(misses + count, _mm512_maskz_compress_epi32(missed, indices));
    count += _mm_popcnt_u32(missed);
    indices = _mm512_add_epi32(indices, _mm512_set1_epi32(width));
  }
  return count;
}

constexpr WordSearch with_avx2{find_homes_with_avx2, find_slots_with_avx2, add_ones_with_avx2};
constexpr WordSearch with_avx512{find_homes_with_avx512, find_slots_with_avx2,
                                 add_ones_with_avx512};

}  // namespace

const WordSearch* word_search(Vectors widest) {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return nullptr;
  const bool has_avx512 = __builtin_cpu_supports("avx512dq") &&
                          __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw");
  return has_avx512 && widest == Vectors::avx512 ? &with_avx512 : &with_avx2;
}

}  // namespace relay::detail

#else

const relay::detail::WordSearch* relay::detail::word_search(Vectors /*widest*/) {
  return nullptr;
}

#endif
