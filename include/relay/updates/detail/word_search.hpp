// Finds or inserts many keys of eight bytes in a hash table with vector instructions, and without a
// branch on what it finds. The instructions are chosen at run time. See
// journal/1851-one-path-for-updates.md.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace relay::detail {

/// Records of a log, each of which starts with its key, and where those keys lie in the table.
struct WordBatch {
  static constexpr std::size_t most_records = 512;
  /// The search prefetches this far ahead, so `places` has that many more valid addresses.
  static constexpr std::size_t lead = 32;

  const std::byte* records;
  std::size_t record_bytes;
  std::size_t count;
  /// For each record, at first its key's home bucket.
  void** places;
  /// Two ranges of the records' size, which are fetched meanwhile for later batches: the first by
  /// find_homes(), and the second by the pass that changes values. The waits then overlap with
  /// work.
  const std::byte* upcoming_records;
  const std::byte* upcoming_slots;
  /// A guess that only decides the speed.
  bool has_many_new_keys = false;
};

/// A lane's segments, as far as they decide the homes of keys.
struct WordLane {
  /// A key's segment goes by the bits of its hash from this one on.
  static constexpr int first_bit = 42;

  std::uint64_t multiplier;
  /// The first slot of each. Their number is a power of two, and one may come several times.
  std::span<void* const> segments;
  std::uint32_t home_buckets;
  std::uint32_t bucket_bytes;
  /// The home of the key 0, which must not be found in a free slot.
  void* nowhere;
};

/// A bit for each record of a batch.
struct RecordSet {
  std::size_t size() const {
    std::size_t count = 0;
    for (const std::uint64_t word : words) count += std::popcount(word);
    return count;
  }
  /// Calls visit(index), in order.
  [[gnu::always_inline]] void for_each(auto visit) const {
    for (std::size_t index = 0; index < words.size(); ++index) {
      for (std::uint64_t left = words[index]; left != 0; left &= left - 1) {
        visit(64 * index + std::countr_zero(left));
      }
    }
  }

  std::array<std::uint64_t, WordBatch::most_records / 64> words{};
};

struct Claims {
  /// Their keys were given a free slot.
  RecordSet inserted;
  /// The slots near their home are full of other keys, and their place is still that home.
  RecordSet missed;
};

struct WordSearch {
  /// Sets `places`.
  void (*find_homes)(const WordBatch& batch, const WordLane& lane);
  /// Moves each place on to its key's slot, or to a free one, among the first 2 or 4.
  Claims (*claim_slots)(const WordBatch& batch, std::size_t slot_bytes, std::size_t slots);
  /// For bare keys and slots of two words: claims those, and adds 1 to their second word.
  Claims (*add_ones)(const WordBatch& batch);
};

enum class Vectors { avx2, avx512 };

/// With the widest vectors, up to those, that this processor has. Null if it has none of them.
const WordSearch* word_search(Vectors widest = Vectors::avx512);

}  // namespace relay::detail
