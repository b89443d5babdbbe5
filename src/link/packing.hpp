// Lossless packing of a frame's records. Seen as a table with a row for each record and a column
// for each byte, real updates have constant columns: a count of 1, the top of an index. A packed
// payload has those only once:
//
//   the number of records      4 bytes, little-endian
//   which columns vary         a bit a column, lowest first, in whole bytes
//   the constant columns       a byte each
//   the varying columns        of the first record, of the second, and so on
//
// Both directions work within the link's own buffers, so packing takes no memory.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "link/shuffle.hpp"

namespace relay {

/// Larger records are never packed.
inline constexpr std::size_t max_packed_record_bytes = 256;

/// Room before the records, for the count, the bits, and the gap by which output trails input.
inline constexpr std::size_t packing_headroom_bytes =
    sizeof(std::uint32_t) + max_packed_record_bytes / 8 + lane_bytes;
/// Past the end of records or columns, this many bytes must be readable.
inline constexpr std::size_t packing_slack_bytes = lane_bytes;

/// What the records of one frame have in common.
struct Columns {
  std::size_t record_bytes = 0;
  std::bitset<max_packed_record_bytes> varying;
  /// By column. Only those that don't vary count.
  std::array<std::byte, max_packed_record_bytes> constants{};
};

/// `buffer` is the headroom and then whole records. If packing saves an eighth, puts the payload at
/// the buffer's front and returns its size. Otherwise it changes nothing.
std::optional<std::size_t> pack(std::span<std::byte> buffer, std::size_t record_bytes);

/// Turns one packed payload back into records, as many at a time as there is room for.
class Unpacker {
 public:
  /// Returns nothing unless the payload is well formed, and is of 1 to `max_records` records.
  static std::optional<Unpacker> open(std::span<const std::byte> payload, std::size_t record_bytes,
                                      std::size_t max_records);

  bool is_finished() const { return records_left_ == 0; }

  /// Writes the next records from `front` on, over all that lies between there and the columns
  /// still to be read. `front` must be in the payload's buffer and at least lane_bytes before it:
  /// then there is always room for a record.
  std::span<const std::byte> unpack(std::byte* front);

 private:
  Unpacker() = default;

  Columns columns_;
  const std::byte* next_ = nullptr;
  std::size_t records_left_ = 0;
};

}  // namespace relay
