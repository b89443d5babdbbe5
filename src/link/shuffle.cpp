#include "link/shuffle.hpp"

#include <cstring>

#ifdef __x86_64__
#include <tmmintrin.h>
#endif

namespace relay {
namespace {

#ifdef __x86_64__
__m128i load(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i*>(bytes));
}

/// Lanes is an array for the common sizes: a copy that no store can change stays in registers.
template <typename Lanes>
[[gnu::target("ssse3")]] void shuffle_with_ssse3(const Lanes& shared_lanes, Shuffle shuffle,
                                                 const std::byte* input, std::byte* output,
                                                 std::size_t count) {
  const Lanes lanes = shared_lanes;
  for (; count > 0; --count) {
    for (const Lane& lane : lanes) {
      const __m128i moved = _mm_shuffle_epi8(load(input + lane.input_offset), load(&lane.sources));
      const __m128i filled = _mm_or_si128(moved, load(&lane.fill));
      std::memcpy(output + lane.output_offset, &filled, lane_bytes);
    }
    input += shuffle.input_record_bytes;
    output += shuffle.output_record_bytes;
  }
}
#endif

}  // namespace

void shuffle_records(const Shuffle& shuffle, const std::byte* input, std::byte* output,
                     std::size_t count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("ssse3")) {
    const std::span<const Lane> lanes = shuffle.lanes;
    if (lanes.size() == 1) {
      shuffle_with_ssse3(std::array<Lane, 1>{lanes[0]}, shuffle, input, output, count);
    } else if (lanes.size() == 2) {
      shuffle_with_ssse3(std::array{lanes[0], lanes[1]}, shuffle, input, output, count);
    } else {
      shuffle_with_ssse3(lanes, shuffle, input, output, count);
    }
    return;
  }
#endif
  shuffle_records_portably(shuffle, input, output, count);
}

void shuffle_records_portably(const Shuffle& shuffle, const std::byte* input, std::byte* output,
                              std::size_t count) {
  // Every source is an index into this, and no_source finds a zero.
  std::array<std::uint8_t, Lane::no_source + 1> bytes{};
  for (; count > 0; --count) {
    for (const Lane& lane : shuffle.lanes) {
      std::memcpy(bytes.data(), input + lane.input_offset, lane_bytes);
      std::byte* const target = output + lane.output_offset;
      for (std::size_t place = 0; place < lane_bytes; ++place) {
        target[place] = static_cast<std::byte>(bytes[lane.sources[place]] | lane.fill[place]);
      }
    }
    input += shuffle.input_record_bytes;
    output += shuffle.output_record_bytes;
  }
}

}  // namespace relay
