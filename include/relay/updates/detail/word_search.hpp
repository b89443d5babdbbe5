// Finds many keys of eight bytes in a hash table with vector instructions, and without a branch on
// what it finds. The instructions are chosen at run time. See journal/1851-one-path-for-updates.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace relay::detail {

/// Records of a log, each of which starts with its key, and where those keys lie in the table.
struct WordBatch {
  static constexpr std::size_t most_records = 512;
  /// The search prefetches this far ahead, so `places` has that many more valid addresses.
  static constexpr std::size_t lead = 16;

  const std::byte* records;
  std::size_t record_bytes;
  std::size_t count;
  /// For each record, at first its key's home bucket.
  void** places;
  /// Two ranges of the records' size, which are fetched meanwhile for later batches.
  const std::byte* upcoming_records;
  const std::byte* upcoming_slots;
};

/// A segment, as far as it decides the homes of keys.
struct WordSegment {
  std::uint64_t multiplier;
  std::byte* slots;
  std::uint32_t home_buckets;
  std::uint32_t bucket_bytes;
  /// The home of the key 0, which must not be found in a free slot.
  void* nowhere;
};

/// `misses` gets the indices of the keys that were not found, in order, and they return how many.
/// It needs room for `lead` more.
struct WordSearch {
  /// Sets `places` for keys that all belong to one segment.
  void (*find_homes)(const WordBatch& batch, const WordSegment& segment);
  /// Moves each place on to its key's slot, if that is among the first `slots`, which is 2 or 4.
  std::size_t (*find_slots)(const WordBatch& batch, std::size_t slot_bytes, std::size_t slots,
                            std::uint32_t* misses);
  /// For bare keys and slots of two words: adds 1 to the second word of those in their home bucket.
  std::size_t (*add_ones)(const WordBatch& batch, std::uint32_t* misses);
};

enum class Vectors { avx2, avx512 };

/// With the widest vectors, up to those, that this processor has. Null if it has none of them.
const WordSearch* word_search(Vectors widest = Vectors::avx512);

}  // namespace relay::detail
