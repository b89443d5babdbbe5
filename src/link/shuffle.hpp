// Rearranges the bytes of many records in the same way, sixteen bytes at a time.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace relay {

inline constexpr std::size_t lane_bytes = 16;

/// Makes sixteen bytes of an output record from sixteen of an input record.
struct Lane {
  static constexpr std::uint8_t no_source = 0x80;

  std::size_t input_offset = 0;
  std::size_t output_offset = 0;
  /// By output byte: which input byte it is, or no_source for zero. Then `fill` is ORed in.
  std::array<std::uint8_t, lane_bytes> sources{};
  std::array<std::uint8_t, lane_bytes> fill{};
};

struct Shuffle {
  std::span<const Lane> lanes;
  std::size_t input_record_bytes = 0;
  std::size_t output_record_bytes = 0;
};

/// Goes record by record and lane by lane, and reads a lane before it writes it, so the output may
/// trail the input in one buffer. It reads and writes up to lane_bytes past the last record.
void shuffle_records(const Shuffle& shuffle, const std::byte* input, std::byte* output,
                     std::size_t count);

/// What shuffle_records() does on a processor that has no instruction for it.
void shuffle_records_portably(const Shuffle& shuffle, const std::byte* input, std::byte* output,
                              std::size_t count);

}  // namespace relay
