// The loops of a KeyRun that treat all keys alike, for any processor and for one with AVX-512.
// They may touch up to slack_words past the last word, and up to 64 bytes past the last byte.
#pragma once

#include <cstddef>
#include <cstdint>

namespace relay::detail {

struct RunKernels {
  using Word = std::uint64_t;

  static constexpr std::size_t slack_words = 8;
  /// Of read_marks(), which writes 32 places at a time.
  static constexpr std::size_t slack_places = 32;

  static const RunKernels& portable();
  static const RunKernels& fastest();

  /// In place: hash_key(), and word_with_hash(). These two touch nothing past the last.
  void (*hash)(Word* words, std::size_t count);
  void (*unhash)(Word* words, std::size_t count);

  /// Writes the lowest 8 to 56 bits of each word, without gaps.
  void (*pack)(const Word* words, std::size_t count, int bits, std::byte* packed);
  /// Word i becomes `first`, plus those bits, plus places[i] - i above them.
  void (*unpack)(const std::byte* packed, const std::uint16_t* places, std::size_t count, int bits,
                 Word first, Word* words);

  /// Makes a bit of each byte, which is 0 or 1.
  void (*write_marks)(const std::uint8_t* marks, std::size_t bytes, std::byte* bits);
  /// Lists the places of the bits that are set. False unless there are `count`.
  bool (*read_marks)(const std::byte* bits, std::size_t bytes, std::size_t count,
                     std::uint16_t* places);
};

}  // namespace relay::detail
