// A run is up to 255 counts of 1, for keys of one word whose hashes lie in one bin, in fewer bits
// than they have apart. The hashes stand for the keys. The bin says their uppermost bits, and their
// order nearly says the next eight, as in the code of Elias and Fano:
//
//   8 bytes   a key that the receiver does not own. The lower half of its hash is the header
//   1 byte    RecordKind::run
//   repeats   for each key that came more than once: its place, and how many more times
//   marks     key i of bucket b sets bit i + b
//   lows      what is left of each hash, without gaps
//
// Keys that have fewer bits than their hashes would keep are sorted and sent as they are.
// A run travels cut into the map's own records. See journal/1830-counts-in-runs.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace relay::detail {

/// One of the equal ranges into which all hashes are cut. There are a power of two for each home.
struct Bin {
  /// With fewer, what is left of a hash would not fit a word at any bit of a byte.
  static constexpr std::uint64_t fewest = 1 << 8;
  static constexpr std::uint64_t most = 1 << 16;

  std::uint64_t index = 0;
  std::uint64_t count = 0;
};

struct KeyRun {
  static constexpr std::size_t most_keys = 255;
  /// A record has a key and an amount.
  static constexpr std::size_t least_record_bytes = 9;
  static constexpr std::size_t most_record_bytes = 16;
  /// For any run in whole records, and for what is read or written past its last byte.
  using Bytes = std::array<std::byte, 1728>;

  struct Repeat {
    std::uint8_t place;
    std::uint8_t more_times;
  };

  /// Writes whole records, and returns their size. Where plain updates take no more, it writes
  /// those. There is at least one hash, and `foreign_hash` is that of any key of another owner.
  static std::size_t encode(std::span<const std::uint64_t> hashes, Bin bin,
                            std::uint64_t foreign_hash, std::size_t record_bytes, Bytes& bytes);

  /// Of a run of so many different keys, up to its last record's padding.
  static std::size_t size_for(std::size_t keys, Bin bin);
  /// The same from a run's first word. Nothing if no run begins so.
  static std::optional<std::size_t> size_of(std::uint64_t first_word, std::uint64_t homes);
  /// Only if size_of() had an answer. False if the bytes make no sense.
  [[nodiscard]] bool decode(const Bytes& bytes, std::uint64_t homes);

  std::array<std::uint64_t, most_keys + 1> keys;
  std::size_t key_count = 0;
  std::array<Repeat, most_keys / 2> repeats;
  std::size_t repeat_count = 0;
};

}  // namespace relay::detail
