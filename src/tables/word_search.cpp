// The searches of word_search.hpp for x86. Only the functions that say so use newer instructions.
#include "relay/updates/detail/word_search.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "relay/base/window.hpp"
#include "relay/updates/key.hpp"

#define RELAY_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")
#define RELAY_AVX512 gnu::target("avx512f,avx512dq,avx512vl,avx512bw,bmi,bmi2,popcnt")

namespace relay::detail {
namespace {

constexpr std::size_t line_bytes = 64;
/// Records between two rounds of prefetches. That many bare keys fill a line.
constexpr std::size_t group = line_bytes / word_bytes;

[[gnu::always_inline]] inline void put_word(std::byte* bytes, std::uint64_t word) {
  std::memcpy(bytes, &word, sizeof word);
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

[[gnu::always_inline]] inline void fetch_upcoming_records(const WordBatch& batch, std::size_t first,
                                                          std::size_t count) {
  const std::byte* const records = batch.upcoming_records + first * batch.record_bytes;
  for (std::size_t offset = 0; offset < count * batch.record_bytes; offset += line_bytes) {
    __builtin_prefetch(records + offset, /*for writing*/ 0, 2);
  }
}

// The vectors below repeat what this does.
void find_homes_from(std::size_t index, const WordBatch batch, const WordLane lane) {
  for (; index < batch.count; ++index) {
    fetch_upcoming_records(batch, index, 1);
    const std::uint64_t key = read_word(batch.records + index * batch.record_bytes);
    const std::uint64_t hash = hash_key_secretly(key, lane.multiplier);
    const std::uint64_t bucket = (hash & 0xffffffff) * lane.home_buckets >> 32;
    void* const slots = lane.segments[hash >> WordLane::first_bit & (lane.segments.size() - 1)];
    void* const home = static_cast<std::byte*>(slots) + bucket * lane.bucket_bytes;
    batch.places[index] = key == 0 ? lane.nowhere : home;
  }
}

[[RELAY_AVX2]] inline __m256i multiply(__m256i words, std::uint64_t factor) {
  const __m256i middle =
      _mm256_add_epi64(_mm256_mul_epu32(_mm256_srli_epi64(words, 32), four_of(factor)),
                       _mm256_mul_epu32(words, four_of(factor >> 32)));
  return _mm256_add_epi64(_mm256_mul_epu32(words, four_of(factor)), _mm256_slli_epi64(middle, 32));
}

[[RELAY_AVX2]] void find_homes_with_avx2(const WordBatch& given, const WordLane& where) {
  const WordBatch batch = given;
  const WordLane lane = where;
  const std::size_t count = batch.count / 4 * 4;
  for (std::size_t index = 0; index < count; index += 4) {
    const std::byte* const first = batch.records + index * batch.record_bytes;
    fetch_upcoming_records(batch, index, 4);
    __m256i keys = load(first);
    if (batch.record_bytes > word_bytes) {
      keys = _mm256_blend_epi32(keys, four_of(read_word(first + batch.record_bytes)), 0x0c);
      keys = _mm256_blend_epi32(keys, four_of(read_word(first + 2 * batch.record_bytes)), 0x30);
      keys = _mm256_blend_epi32(keys, four_of(read_word(first + 3 * batch.record_bytes)), 0xc0);
    }
    __m256i words = multiply(keys, lane.multiplier);
    words = multiply(words ^ _mm256_srli_epi64(words, 32), second_multiplier);
    __m256i slots = four_of(number_of(lane.segments[0]));
    if (lane.segments.size() > 1) {
      const __m256i which = _mm256_srli_epi64(words, WordLane::first_bit);
      slots = _mm256_i64gather_epi64(reinterpret_cast<const long long*>(lane.segments.data()),
                                     which & four_of(lane.segments.size() - 1), sizeof(void*));
    }
    words = _mm256_mul_epu32(words ^ _mm256_srli_epi64(words, 32), four_of(lane.home_buckets));
    words = _mm256_mul_epu32(_mm256_srli_epi64(words, 32), four_of(lane.bucket_bytes));
    words = _mm256_add_epi64(words, slots);
    words = _mm256_blendv_epi8(words, four_of(number_of(lane.nowhere)),
                               _mm256_cmpeq_epi64(keys, _mm256_setzero_si256()));
    std::memcpy(batch.places + index, &words, sizeof words);
  }
  find_homes_from(count, batch, lane);
}

/// As hash_key(), but for the last fold. Without a mask, some processors make a product wait for
/// its register's last value.
[[RELAY_AVX512]] inline __m512i mixed(__m512i keys, std::uint64_t multiplier, __mmask8 used) {
  __m512i words = _mm512_maskz_mullo_epi64(used, keys, eight_of(multiplier));
  words ^= _mm512_maskz_srli_epi64(used, words, 32);
  return _mm512_maskz_mullo_epi64(used, words, eight_of(second_multiplier));
}

[[RELAY_AVX512]] void find_homes_with_avx512(const WordBatch& given, const WordLane& where) {
  const WordBatch batch = given;
  const WordLane lane = where;
  const std::size_t count = batch.count / 8 * 8;
  const __m512i starts = _mm512_maskz_mul_epu32(0xff, _mm512_set_epi64(7, 6, 5, 4, 3, 2, 1, 0),
                                                eight_of(batch.record_bytes));
  for (std::size_t index = 0; index < count; index += 8) {
    const std::byte* const first = batch.records + index * batch.record_bytes;
    fetch_upcoming_records(batch, index, 8);
    __m512i keys = _mm512_loadu_si512(first);
    if (batch.record_bytes == 2 * word_bytes) {
      keys = _mm512_permutex2var_epi64(keys, _mm512_set_epi64(14, 12, 10, 8, 6, 4, 2, 0),
                                       _mm512_loadu_si512(first + sizeof keys));
    } else if (batch.record_bytes > word_bytes) {
      keys = _mm512_mask_i64gather_epi64(keys, 0xff, starts, first, 1);
    }
    const __mmask8 used = _mm512_test_epi64_mask(keys, keys);
    __m512i words = mixed(keys, lane.multiplier, used);
    __m512i slots = eight_of(number_of(lane.segments[0]));
    if (lane.segments.size() > 1) {
      const __m512i which = _mm512_maskz_srli_epi64(used, words, WordLane::first_bit);
      slots = _mm512_mask_i64gather_epi64(slots, used, which & eight_of(lane.segments.size() - 1),
                                          lane.segments.data(), sizeof(void*));
    }
    words ^= _mm512_maskz_srli_epi64(used, words, 32);
    words = _mm512_maskz_mul_epu32(used, words, eight_of(lane.home_buckets));
    words = _mm512_maskz_srli_epi64(used, words, 32);
    words = _mm512_maskz_mul_epu32(used, words, eight_of(lane.bucket_bytes));
    _mm512_storeu_si512(
        batch.places + index,
        _mm512_mask_add_epi64(eight_of(number_of(lane.nowhere)), used, words, slots));
  }
  find_homes_from(count, batch, lane);
}

/// Calls probe(index, record) for each record, with the prefetches in between.
template <bool ChangesValues, typename Probe>
[[gnu::always_inline]] inline void for_each_record(const WordBatch batch, std::size_t record_bytes,
                                                   const Probe probe) {
  std::size_t first = 0;
  for (std::size_t fetched = 0; first + group <= batch.count; first += group) {
    for (; ChangesValues && fetched < (first + group) * record_bytes; fetched += line_bytes) {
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
  return four_of(read_word(record));
}

/// A byte for each record, which is quicker to write than a bit.
struct Marks {
  static constexpr std::size_t width = sizeof(__m256i);

  /// Those of the first few whose mark is 0.
  [[RELAY_AVX2]] RecordSet unmarked(std::size_t count) {
    std::fill_n(&bytes[count], width, 1);
    RecordSet records;
    for (std::size_t first = 0; first < count; first += width) {
      const __m256i zeros = _mm256_cmpeq_epi8(load(&bytes[first]), _mm256_setzero_si256());
      const std::uint64_t bits = static_cast<std::uint32_t>(_mm256_movemask_epi8(zeros));
      records.words[first / 64] |= bits << first % 64;
    }
    return records;
  }

  std::array<std::uint8_t, WordBatch::most_records + width> bytes;
};

struct Findings {
  [[RELAY_AVX2]] Claims claims(std::size_t count) {
    Claims claims{.inserted = was_there.unmarked(count), .missed = has_slot.unmarked(count)};
    for (std::size_t index = 0; index < claims.missed.words.size(); ++index) {
      claims.inserted.words[index] &= ~claims.missed.words[index];
    }
    return claims;
  }

  Marks was_there;
  Marks has_slot;
};

/// Looks at that many slots from the home on. Unless it `Inserts`, it only finds, which is quicker.
template <std::size_t Slots, bool AddsOne, bool Inserts>
struct ProbeWithAvx2 {
  [[RELAY_AVX2]] void operator()(std::size_t index, const std::byte* record) const {
    if constexpr (AddsOne && !Inserts) return add_to_bucket(index, record);
    auto* const home = static_cast<std::byte*>(places[index]);
    __m256i keys = _mm256_blend_epi32(broadcast(home), broadcast(home + slot_bytes), 0xfc);
    if constexpr (Slots == 4) {
      keys = _mm256_blend_epi32(keys, broadcast(home + 2 * slot_bytes), 0x30);
      keys = _mm256_blend_epi32(keys, broadcast(home + 3 * slot_bytes), 0xc0);
    }
    const unsigned same = equal_words(keys, broadcast(record));
    const unsigned usable = Inserts ? same | equal_words(keys, _mm256_setzero_si256()) : same;
    findings->was_there.bytes[index] = static_cast<std::uint8_t>(same);
    // No bit counts as 32, so a miss stays at home. It writes back what is there.
    std::byte* const slot = home + _tzcnt_u32(usable) % 4 * slot_bytes;
    if constexpr (!AddsOne) places[index] = slot;
    if constexpr (Inserts) {
      findings->has_slot.bytes[index] = static_cast<std::uint8_t>(usable);
      const std::uint64_t is_claimed = usable != 0 ? 1 : 0;
      put_word(slot, read_word(slot) | (read_word(record) & -is_claimed));
      if constexpr (AddsOne) put_word(slot + word_bytes, read_word(slot + word_bytes) + is_claimed);
    }
  }

  /// It stores the whole bucket, so that no store's address has to wait for the comparison.
  [[RELAY_AVX2]] void add_to_bucket(std::size_t index, const std::byte* record) const {
    auto* const halves = static_cast<__m256i*>(places[index]);
    const __m256i key = broadcast(record);
    const __m256i front = load(halves);
    const __m256i back = load(halves + 1);
    // The count behind an equal key gets -1 subtracted.
    const __m256i in_front = _mm256_slli_si256(_mm256_cmpeq_epi64(front, key), word_bytes);
    const __m256i in_back = _mm256_slli_si256(_mm256_cmpeq_epi64(back, key), word_bytes);
    _mm256_storeu_si256(halves, _mm256_sub_epi64(front, in_front));
    _mm256_storeu_si256(halves + 1, _mm256_sub_epi64(back, in_back));
    findings->was_there.bytes[index] =
        static_cast<std::uint8_t>(_mm256_movemask_pd(_mm256_castsi256_pd(in_front | in_back)));
  }

  [[RELAY_AVX2]] static unsigned equal_words(__m256i one, __m256i other) {
    return _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(one, other)));
  }

  void** places;
  Findings* findings;
  std::size_t slot_bytes;
};

/// Most keys are in the first two slots from their home, and the next would take another line.
struct FindInTwo {
  void operator()(std::size_t index, const std::byte* record) const {
    auto* const home = static_cast<std::byte*>(places[index]);
    const std::uint64_t key = read_word(record);
    const std::size_t is_second = read_word(home + slot_bytes) == key ? 1 : 0;
    // Of a choice between two addresses, the compiler makes a branch.
    std::byte* const slot = home + (slot_bytes & -is_second);
    places[index] = slot;
    findings->was_there.bytes[index] = read_word(slot) == key ? 1 : 0;
  }

  void** places;
  Findings* findings;
  std::size_t slot_bytes;
};

template <std::size_t Slots, bool AddsOne>
[[RELAY_AVX2, gnu::flatten]] Claims claim_with_avx2(const WordBatch& batch,
                                                    std::size_t slot_bytes) {
  const std::size_t record_bytes = AddsOne ? word_bytes : batch.record_bytes;
  Findings findings;
  const ProbeWithAvx2<Slots, AddsOne, true> insert{batch.places, &findings, slot_bytes};
  if (batch.has_many_new_keys) {
    for_each_record<AddsOne>(batch, record_bytes, insert);
    return findings.claims(batch.count);
  }
  const bool spans_lines = Slots * slot_bytes > line_bytes;
  if (spans_lines) {
    for_each_record<AddsOne>(batch, record_bytes, FindInTwo{batch.places, &findings, slot_bytes});
  } else {
    for_each_record<AddsOne>(
        batch, record_bytes,
        ProbeWithAvx2<Slots, AddsOne, false>{batch.places, &findings, slot_bytes});
  }
  findings.has_slot.bytes.fill(1);
  std::array<std::uint16_t, WordBatch::most_records> left;
  std::size_t count = 0;
  findings.was_there.unmarked(batch.count).for_each([&](std::size_t index) {
    left[count++] = static_cast<std::uint16_t>(index);
    if (spans_lines) __builtin_prefetch(static_cast<std::byte*>(batch.places[index]) + line_bytes);
  });
  for (const std::size_t index : std::span{left}.first(count)) {
    insert(index, batch.records + index * record_bytes);
  }
  return findings.claims(batch.count);
}

struct AddOneWithAvx512 {
  [[RELAY_AVX512]] void operator()(std::size_t index, const std::byte* record) const {
    constexpr __mmask8 keys = 0x55;
    void* const bucket = places[index];
    const __m512i key = eight_of(read_word(record));
    __m512i words = _mm512_loadu_si512(bucket);
    const __mmask8 same = _mm512_mask_cmpeq_epi64_mask(keys, words, key);
    const __mmask8 free = _mm512_mask_testn_epi64_mask(keys, words, words);
    const auto slot = static_cast<__mmask8>(_blsi_u32(_kor_mask8(same, free)));
    words = _mm512_mask_mov_epi64(words, slot, key);
    words = _mm512_mask_add_epi64(words, _kshiftli_mask8(slot, 1), words, eight_of(1));
    _mm512_storeu_si512(bucket, words);
    findings->was_there.bytes[index] = same;
    findings->has_slot.bytes[index] = slot;
  }

  void** places;
  Findings* findings;
};

Claims claim_slots_with_avx2(const WordBatch& batch, std::size_t slot_bytes, std::size_t slots) {
  return slots == 2 ? claim_with_avx2<2, /*AddsOne=*/false>(batch, slot_bytes)
                    : claim_with_avx2<4, /*AddsOne=*/false>(batch, slot_bytes);
}

Claims add_ones_with_avx2(const WordBatch& batch) {
  return claim_with_avx2<4, /*AddsOne=*/true>(batch, 2 * word_bytes);
}

[[RELAY_AVX512, gnu::flatten]] Claims add_ones_with_avx512(const WordBatch& batch) {
  Findings findings;
  for_each_record</*ChangesValues=*/true>(batch, word_bytes,
                                          AddOneWithAvx512{batch.places, &findings});
  return findings.claims(batch.count);
}

constexpr WordSearch with_avx2{find_homes_with_avx2, claim_slots_with_avx2, add_ones_with_avx2};
constexpr WordSearch with_avx512{find_homes_with_avx512, claim_slots_with_avx2,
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
