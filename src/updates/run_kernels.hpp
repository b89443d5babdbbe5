// The loops of a KeyRun that treat all keys alike, for any processor and for those with vectors.
// They may touch up to slack_words past the last word, and up to 64 bytes past the last byte.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace relay::detail {

struct RunKernels {
  using Word = std::uint64_t;
  /// A bit for each of 256 places.
  using Twins = std::array<Word, 4>;

  static constexpr std::size_t slack_words = 8;
  /// Of read_marks(), which writes 32 places at a time.
  static constexpr std::size_t slack_places = 32;

  /// Those that this processor can run, from the slowest on.
  static std::vector<const RunKernels*> possible();
  static const RunKernels& fastest();

  /// In place: hash_key(), and word_with_hash(). These two touch nothing past the last.
  void (*hash)(Word* words, std::size_t count);
  void (*unhash)(Word* words, std::size_t count);

  /// Sets ranges[i] to range_of(hash_key(keys[i]), range_count), and touches nothing past the last.
  void (*find_ranges)(const Word* keys, std::size_t count, std::uint32_t range_count,
                      std::int32_t* ranges);

  /// Puts 1 to 255 numbers less `first`, which then have at most that many bits, in the order of
  /// their upper 24 bits. Writes those that differ from the one before, and returns the others'
  /// places.
  Twins (*sort)(const Word* numbers, std::size_t count, Word first, int bits, Word* distinct);

  /// Writes the lowest 1 to 56 bits of each word, without gaps.
  void (*pack)(const Word* words, std::size_t count, int bits, std::byte* packed);
  /// Word i becomes `first`, plus those bits, at least 8, plus places[i] - i above them.
  void (*unpack)(const std::byte* packed, const std::uint16_t* places, std::size_t count, int bits,
                 Word first, Word* words);

  /// Makes a bit of each byte, which is 0 or 1.
  void (*write_marks)(const std::uint8_t* marks, std::size_t bytes, std::byte* bits);
  /// Lists the places of the bits that are set. False unless there are `count`.
  bool (*read_marks)(const std::byte* bits, std::size_t bytes, std::size_t count,
                     std::uint16_t* places);
};

}  // namespace relay::detail
