// The keys of a k-mer job's updates. Each is a pure function of the update's index, so any process
// can make any of them again, to resume a phase or to verify it.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace bench::phase {

inline constexpr std::uint64_t golden_ratio = 0x9e3779b97f4a7c15;

[[gnu::always_inline]] inline std::uint64_t mix(std::uint64_t word) {
  word = (word ^ word >> 31) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 29) * 0x94d049bb133111eb;
  return word ^ word >> 32;
}

/// One phase of the whole job, in keys of 62 bits. Of its updates, 3.1% are errors with a key of
/// their own, 5% fall on repeats, of which the hottest gets 0.7%, and the rest evenly on a genome.
struct Keys {
  static constexpr double genome_share = 0.919;

  std::uint64_t first_update = 0;
  std::uint64_t updates = 0;
  std::uint64_t genome_start = 0;
  std::uint64_t genome_size = 0;
  std::uint64_t seed = 0;

  /// Calls visit(key, index) for the updates of one of `parts` equal ranges.
  [[gnu::always_inline]] void for_each(std::uint64_t part, std::uint64_t parts, auto visit) const {
    for_each(part, parts, visit, [](std::uint64_t /*count*/) {});
  }

  /// The same, with a call of after_block(count) every few hundred updates.
  [[gnu::always_inline]] void for_each(std::uint64_t part, std::uint64_t parts, auto visit,
                                       auto after_block) const {
    alignas(64) Block block;
    const std::uint64_t end = start_of(part + 1, parts);
    for (std::uint64_t first = start_of(part, parts); first < end; first += block.size()) {
      fill(block, first);
      const std::uint64_t count = std::min<std::uint64_t>(block.size(), end - first);
      for (std::uint64_t index = 0; index < count; ++index) visit(block[index], first + index);
      after_block(count);
    }
  }

 private:
  /// Keys are made in blocks, where vector code makes them a small part of what is timed.
  using Block = std::array<std::uint64_t, 512>;

  static constexpr int repeat_bits = 14;
  static constexpr std::uint64_t kinds = 1024;
  static constexpr std::uint64_t error_kinds = 32;
  static constexpr std::uint64_t repeat_kinds = 51;

  std::uint64_t start_of(std::uint64_t part, std::uint64_t parts) const {
    return first_update + static_cast<std::uint64_t>(__uint128_t{updates} * part / parts);
  }

  [[gnu::always_inline]] std::uint64_t key_at(std::uint64_t index) const {
    const std::uint64_t drawn = mix((index + (seed << 48)) * golden_ratio);
    const std::uint64_t kind = drawn % kinds;
    const std::uint64_t fraction = drawn >> 28;  // Of 36 bits.
    const std::uint64_t error = std::uint64_t{1} << 48 | index;
    const std::uint64_t repeat = drawn >> (64 - repeat_bits) >> (drawn / kinds % 16);
    // In two halves, since a large job's genome has more than 2^32 keys.
    const std::uint64_t offset =
        (fraction * (genome_size >> 18) + (fraction * (genome_size % (1 << 18)) >> 18)) >> 18;
    const std::uint64_t in_genome = (1 << repeat_bits) + genome_start + offset;
    const std::uint64_t not_error = kind < error_kinds + repeat_kinds ? repeat : in_genome;
    return mix((kind < error_kinds ? error : not_error) + (seed + 1) * golden_ratio) >> 2;
  }

  [[gnu::always_inline]] void fill_inline(Block& block, std::uint64_t first) const {
    const Keys unaliased = *this;
    for (std::size_t index = 0; index < block.size(); ++index) {
      block[index] = unaliased.key_at(first + index);
    }
  }

#if defined(__x86_64__)
  [[gnu::target("avx512f,avx512dq")]] void fill_with_avx512(Block& block,
                                                            std::uint64_t first) const {
    fill_inline(block, first);
  }
#endif

  [[gnu::noinline]] void fill(Block& block, std::uint64_t first) const {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512dq")) return fill_with_avx512(block, first);
#endif
    fill_inline(block, first);
  }
};

}  // namespace bench::phase
