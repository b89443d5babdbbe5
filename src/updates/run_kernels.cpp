#include "updates/run_kernels.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/key.hpp"
#include "updates/run_sort.hpp"
#include "updates/x86_vectors.hpp"

namespace relay::detail {
namespace {

using Word = RunKernels::Word;

[[gnu::always_inline]] inline void hash(Word* words, std::size_t count) {
  for (Word& word : std::span{words, count}) word = hash_key(word);
}

[[gnu::always_inline]] inline void unhash(Word* words, std::size_t count) {
  for (Word& word : std::span{words, count}) word = word_with_hash(word);
}

void find_ranges(const Word* keys, std::size_t count, std::uint32_t range_count,
                 std::int32_t* ranges) {
#pragma GCC unroll 4
  for (std::size_t index = 0; index < count; ++index) {
    ranges[index] = static_cast<std::int32_t>(range_of(hash_key(keys[index]), range_count));
  }
}

Word mask_of(int bits) {
  return (Word{1} << bits) - 1;
}

void pack(const Word* words, std::size_t count, int bits, std::byte* packed) {
  Word pending = 0;
  std::size_t pending_bits = 0;
  for (const Word word : std::span{words, count}) {
    pending |= (word & mask_of(bits)) << pending_bits;
    std::memcpy(packed, &pending, sizeof pending);
    pending_bits += bits;
    packed += pending_bits / 8;
    pending >>= pending_bits / 8 * 8;
    pending_bits %= 8;
  }
}

void unpack(const std::byte* packed, const std::uint16_t* places, std::size_t count, int bits,
            Word first, Word* words) {
  for (std::size_t index = 0, bit = 0; index < count; ++index, bit += bits) {
    const Word low = read_word(packed + bit / 8) >> bit % 8 & mask_of(bits);
    words[index] = first + ((places[index] - index) << bits | low);
  }
}

void write_marks(const std::uint8_t* marks, std::size_t bytes, std::byte* bits) {
  constexpr Word gathers_lowest_bits = 0x0102040810204080;
  for (std::size_t byte = 0; byte < bytes; ++byte) {
    bits[byte] = static_cast<std::byte>(read_word(marks + byte * 8) * gathers_lowest_bits >> 56);
  }
}

using EightPlaces [[gnu::vector_size(16)]] = std::uint16_t;

/// By byte: the places of its bits, and how many it has.
constexpr auto marks_by_byte = [] {
  std::pair<std::array<std::array<std::uint16_t, 8>, 256>, std::array<std::uint8_t, 256>> all{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    for (unsigned left = byte; left != 0; left &= left - 1) {
      all.first[byte][all.second[byte]++] = static_cast<std::uint16_t>(std::countr_zero(left));
    }
  }
  return all;
}();

bool read_marks(const std::byte* bits, std::size_t bytes, std::size_t count,
                std::uint16_t* places) {
  std::size_t found = 0;
  EightPlaces start{};
  for (std::size_t byte = 0; byte < bytes && found <= count; ++byte, start += 8) {
    const auto marks = std::to_integer<std::size_t>(bits[byte]);
    const EightPlaces own = start + std::bit_cast<EightPlaces>(marks_by_byte.first[marks]);
    std::memcpy(places + found, &own, sizeof own);
    found += marks_by_byte.second[marks];
  }
  return found == count;
}

constexpr RunKernels portable_kernels{hash, unhash, find_ranges, sort_without_vectors,
                                      pack, unpack, write_marks, read_marks};

#if defined(__x86_64__)
bool has_avx512() {
  return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
         __builtin_cpu_supports("avx512vbmi2");
}

using Places [[gnu::vector_size(64)]] = std::uint16_t;

/// Eight words take exactly as many bytes as each has bits, so all eights lie alike.
struct Eight {
  /// By word, at which bit of its first byte it begins.
  std::array<Word, 8> shifts{};
  /// By byte of the words, where it is when packed.
  std::array<std::uint8_t, 64> sources{};
  /// The reverse, for the even and the odd words, since neighbours share a byte.
  std::array<std::array<std::uint8_t, 64>, 2> targets{};
  std::array<Word, 2> are_targets{};
};

constexpr std::array<Eight, 57> eights_by_bits = [] {
  std::array<Eight, 57> all{};
  for (std::size_t bits = 8; bits < all.size(); ++bits) {
    Eight& eight = all[bits];
    for (std::size_t byte = 0; byte < 64; ++byte) {
      const std::size_t word = byte / 8;
      const std::size_t place = word * bits / 8 + byte % 8;
      eight.shifts[word] = word * bits % 8;
      eight.sources[byte] = static_cast<std::uint8_t>(place);
      if (place * 8 >= (word + 1) * bits) continue;
      eight.targets[word % 2][place] = static_cast<std::uint8_t>(byte);
      eight.are_targets[word % 2] |= Word{1} << place;
    }
  }
  return all;
}();

WITH_AVX512 __m512i load(const void* bytes) {
  return _mm512_loadu_si512(bytes);
}

/// Without a mask, some processors make a product wait for its register's last value.
WITH_AVX512 inline Words times(Words words, Word factor, __mmask8 present) {
  return Words(_mm512_maskz_mullo_epi64(present, __m512i(words), __m512i(Words{} + factor)));
}

WITH_AVX512 inline Words folded(Words words) {
  return words ^ words >> 32;
}

/// As hash_key(), but for the last fold, which changes only the lower half.
WITH_AVX512 inline Words mixed(const Word* keys, __mmask8 present) {
  const auto words = Words(_mm512_maskz_loadu_epi64(present, keys));
  return times(folded(times(words, first_multiplier, present)), second_multiplier, present);
}

WITH_AVX512 void hash_with_avx512(Word* words, std::size_t count) {
  for (std::size_t index = 0; index < count; index += 8) {
    const __mmask8 present = first_lanes(count - index);
    _mm512_mask_storeu_epi64(words + index, present,
                             __m512i(folded(mixed(words + index, present))));
  }
}

WITH_AVX512 void unhash_with_avx512(Word* words, std::size_t count) {
  for (std::size_t index = 0; index < count; index += 8) {
    const __mmask8 present = first_lanes(count - index);
    auto eight = Words(_mm512_maskz_loadu_epi64(present, words + index));
    eight = times(folded(eight), inverse_of_second_multiplier, present);
    eight = times(folded(eight), inverse_of_first_multiplier, present);
    _mm512_mask_storeu_epi64(words + index, present, __m512i(eight));
  }
}

WITH_AVX512 void find_ranges_with_avx512(const Word* keys, std::size_t count,
                                         std::uint32_t range_count, std::int32_t* ranges) {
  for (std::size_t index = 0; index < count; index += 8) {
    const __mmask8 present = first_lanes(count - index);
    const auto scaled = Words(_mm512_maskz_mul_epu32(
        present, __m512i(mixed(keys + index, present) >> 32), __m512i(Words{} + range_count)));
    _mm512_mask_cvtepi64_storeu_epi32(ranges + index, present, __m512i(scaled >> 32));
  }
}

WITH_AVX512 void pack_with_avx512(const Word* words, std::size_t count, int bits,
                                  std::byte* packed) {
  if (bits < 8) return pack(words, count, bits, packed);
  const Eight eight = eights_by_bits[bits];
  for (std::size_t index = 0; index < count; index += 8, packed += bits) {
    const __mmask8 present = first_lanes(count - index);
    const Words lows = Words(_mm512_maskz_loadu_epi64(present, words + index)) & mask_of(bits);
    const auto moved = __m512i(lows << Words(load(&eight.shifts)));
    _mm512_storeu_si512(
        packed,
        _mm512_maskz_permutexvar_epi8(eight.are_targets[0], load(eight.targets[0].data()), moved) |
            _mm512_maskz_permutexvar_epi8(eight.are_targets[1], load(eight.targets[1].data()),
                                          moved));
  }
}

WITH_AVX512 void unpack_with_avx512(const std::byte* packed, const std::uint16_t* places,
                                    std::size_t count, int bits, Word first, Word* words) {
  const __m512i sources = load(&eights_by_bits[bits].sources);
  const auto shifts = Words(load(&eights_by_bits[bits].shifts));
  Words indices{0, 1, 2, 3, 4, 5, 6, 7};
  for (std::size_t index = 0; index < count; index += 8, indices += 8, packed += bits) {
    const Words lows =
        Words(_mm512_maskz_permutexvar_epi8(~Word{0}, sources, load(packed))) >> shifts &
        mask_of(bits);
    const auto marked = Words(_mm512_maskz_cvtepu16_epi64(0xff, _mm_loadu_epi16(places + index)));
    _mm512_storeu_si512(words + index, __m512i(first + ((marked - indices) << bits | lows)));
  }
}

WITH_AVX512 void write_marks_with_avx512(const std::uint8_t* marks, std::size_t bytes,
                                         std::byte* bits) {
  for (std::size_t byte = 0; byte < bytes; byte += sizeof(Word)) {
    const __m512i some = load(marks + byte * 8);
    const Word word = _mm512_test_epi8_mask(some, some);
    std::memcpy(bits + byte, &word, sizeof word);
  }
}

/// The 32 bits from that byte on, without any from the byte at `end` on.
Word marks_at(const std::byte* bits, std::size_t byte, std::size_t end) {
  return read_word(bits + byte) &
         mask_of(8 * static_cast<int>(std::min<std::size_t>(end - byte, 4)));
}

WITH_AVX512 bool read_marks_with_avx512(const std::byte* bits, std::size_t bytes, std::size_t count,
                                        std::uint16_t* places) {
  Places all{0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15,
             16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31};
  std::size_t found = 0;
  for (std::size_t byte = 0; byte < bytes && found <= count; byte += 4, all += 32) {
    const auto marks = static_cast<std::uint32_t>(marks_at(bits, byte, bytes));
    _mm512_storeu_si512(places + found, _mm512_maskz_compress_epi16(marks, __m512i(all)));
    found += std::popcount(marks);
  }
  return found == count;
}

using FourWords [[gnu::vector_size(32)]] = Word;

WITH_AVX2 inline FourWords four_at(const void* bytes) {
  return FourWords(_mm256_loadu_si256(static_cast<const __m256i*>(bytes)));
}

WITH_AVX2 inline FourWords folded(FourWords words) {
  return words ^ words >> 32;
}

WITH_AVX2 inline FourWords mixed(const Word* keys) {
  return folded(four_at(keys) * first_multiplier) * second_multiplier;
}

WITH_AVX2 void hash_with_avx2(Word* words, std::size_t count) {
  for (; count >= 4; count -= 4, words += 4) {
    const FourWords hashes = folded(mixed(words));
    std::memcpy(words, &hashes, sizeof hashes);
  }
  hash(words, count);
}

WITH_AVX2 void unhash_with_avx2(Word* words, std::size_t count) {
  for (; count >= 4; count -= 4, words += 4) {
    const FourWords half = folded(four_at(words)) * inverse_of_second_multiplier;
    const FourWords keys = folded(half) * inverse_of_first_multiplier;
    std::memcpy(words, &keys, sizeof keys);
  }
  unhash(words, count);
}

WITH_AVX2 void find_ranges_with_avx2(const Word* keys, std::size_t count, std::uint32_t range_count,
                                     std::int32_t* ranges) {
  for (; count >= 4; count -= 4, keys += 4, ranges += 4) {
    const auto scaled = __m256i((mixed(keys) >> 32) * range_count);
    const __m256i uppers =
        _mm256_permutevar8x32_epi32(scaled, _mm256_set_epi32(0, 0, 0, 0, 7, 5, 3, 1));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(ranges), _mm256_castsi256_si128(uppers));
  }
  find_ranges(keys, count, range_count, ranges);
}

/// Each word is stored at its first byte, with the bits that the one before has there.
WITH_AVX2 void pack_with_avx2(const Word* words, std::size_t count, int bits, std::byte* packed) {
  const std::size_t eights = bits < 8 ? 0 : count / 8;
  const Eight& eight = eights_by_bits[bits];
  const std::array shifts{four_at(eight.shifts.data()), four_at(&eight.shifts[4])};
  const auto width = static_cast<std::size_t>(bits);
  for (std::size_t left = eights; left > 0; --left, words += 8, packed += width) {
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const FourWords lows = four_at(words + 4 * half) & mask_of(bits);
      // The first of eight begins a byte, so whatever stands before it is shifted out.
      const FourWords before = half == 0 ? FourWords(_mm256_permute4x64_epi64(__m256i(lows), 0x90))
                                         : four_at(words + 3) & mask_of(bits);
      const FourWords joined = lows << shifts[half] | before >> (width - shifts[half]);
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < 4; ++lane) {
        const Word word = joined[lane];
        std::memcpy(packed + (4 * half + lane) * width / 8, &word, sizeof word);
      }
    }
  }
  pack(words, count - 8 * eights, bits, packed);
}

WITH_AVX2 void unpack_with_avx2(const std::byte* packed, const std::uint16_t* places,
                                std::size_t count, int bits, Word first, Word* words) {
  const Eight& eight = eights_by_bits[bits];
  const std::array shifts{four_at(eight.shifts.data()), four_at(&eight.shifts[4])};
  // Each pair of words is read from its own first byte on.
  const auto width = static_cast<std::size_t>(bits);
  std::array<FourWords, 2> sources{};
  for (std::size_t half = 0; half < 2; ++half) {
    const auto in_all = __m256i(four_at(&eight.sources[32 * half]));
    // No byte is less than its pair's first, so none borrows.
    sources[half] = FourWords(in_all) - FourWords(_mm256_shuffle_epi8(in_all, __m256i{}));
  }
  FourWords indices{0, 1, 2, 3};
  for (std::size_t index = 0; index < count; packed += width) {
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half, index += 4, indices += 4) {
      const __m256i pairs =
          _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(packed + (4 * half + 2) * width / 8),
                              reinterpret_cast<const __m128i*>(packed + 4 * half * width / 8));
      const FourWords lows =
          FourWords(_mm256_shuffle_epi8(pairs, __m256i(sources[half]))) >> shifts[half] &
          mask_of(bits);
      const auto marked = FourWords(_mm256_cvtepu16_epi64(_mm_loadu_si64(places + index)));
      const FourWords whole = first + ((marked - indices) << bits | lows);
      std::memcpy(words + index, &whole, sizeof whole);
    }
  }
}

WITH_AVX2 void write_marks_with_avx2(const std::uint8_t* marks, std::size_t bytes,
                                     std::byte* bits) {
  for (std::size_t byte = 0; byte < bytes; byte += sizeof(int)) {
    const int some = _mm256_movemask_epi8(__m256i(four_at(marks + byte * 8) << 7));
    std::memcpy(bits + byte, &some, sizeof some);
  }
}

constexpr RunKernels with_avx2{hash_with_avx2,        unhash_with_avx2, find_ranges_with_avx2,
                               sort_with_avx2,        pack_with_avx2,   unpack_with_avx2,
                               write_marks_with_avx2, read_marks};
constexpr RunKernels with_avx512{
    hash_with_avx512, unhash_with_avx512, find_ranges_with_avx512, sort_with_avx512,
    pack_with_avx512, unpack_with_avx512, write_marks_with_avx512, read_marks_with_avx512};

#endif

}  // namespace

std::vector<const RunKernels*> RunKernels::possible() {
  std::vector<const RunKernels*> all{&portable_kernels};
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return all;
  all.push_back(&with_avx2);
  if (has_avx512()) all.push_back(&with_avx512);
#endif
  return all;
}

const RunKernels& RunKernels::fastest() {
  static const RunKernels& chosen = *possible().back();
  return chosen;
}

}  // namespace relay::detail
