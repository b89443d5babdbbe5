// Counts k-mers in an open-addressed hash table that grows as needed, and can be used again.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "system/pages.hpp"

namespace kmer {

template <KmerWord Word>
class CountTable {
 public:
  void add(std::span<const Word> kmers) {
    constexpr std::size_t lookahead = 16;
    while (2 * (used_.size() + kmers.size()) > slot_count()) grow();
    Slot* const slots = pages_.as<Slot>();
    const int bits = slot_bits_;
    for (std::size_t index = 0; index < kmers.size(); ++index) {
      if (index + lookahead < kmers.size()) {
        __builtin_prefetch(&slots[first_slot(kmers[index + lookahead], bits)]);
      }
      ++claim(slots, bits, kmers[index]).count;
    }
  }

  /// Replaces `counts` with the table's, and leaves it empty.
  void take_all(std::vector<CountedKmer<Word>>& counts) {
    counts.clear();
    for (Slot* const slot : used_) counts.push_back(std::exchange(*slot, {}));
    used_.clear();
  }

 private:
  /// Free while its count is zero.
  using Slot = CountedKmer<Word>;

  static std::size_t first_slot(Word kmer, int bits) { return hash_of(kmer) >> (64 - bits); }

  std::size_t slot_count() const { return std::size_t{1} << slot_bits_; }

  Slot& claim(Slot* slots, int bits, Word kmer) {
    const std::size_t mask = (std::size_t{1} << bits) - 1;
    for (std::size_t index = first_slot(kmer, bits);; index = (index + 1) & mask) {
      Slot& slot = slots[index];
      if (slot.count == 0) {
        slot.kmer = kmer;
        used_.push_back(&slot);
        return slot;
      }
      if (slot.kmer == kmer) return slot;
    }
  }

  void grow() {
    ++slot_bits_;
    const Pages old_pages = std::exchange(pages_, Pages{slot_count() * sizeof(Slot)});
    for (const Slot* const old : std::exchange(used_, {})) {
      claim(pages_.as<Slot>(), slot_bits_, old->kmer).count = old->count;
    }
  }

  int slot_bits_ = 16;
  Pages pages_{slot_count() * sizeof(Slot)};
  /// Lets a small bucket be emptied quickly after a large one has stretched the table.
  std::vector<Slot*> used_;
};

}  // namespace kmer
