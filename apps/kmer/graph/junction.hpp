// Junctions: the k - 1 bases by which neighbouring k-mers overlap.
//
// Every end of a k-mer or segment docks at one side of one junction, and there is an edge between
// any two ends on opposite sides. A junction that is its own reverse complement has only one side,
// and there every end has an edge to every end, itself included.
#pragma once

#include <compare>

#include "dna/kmer.hpp"
#include "graph/segments.hpp"

namespace kmer {

template <KmerWord Word>
class Dock {
 public:
  Dock() = default;

  /// For the end `end` of a sequence whose outermost k - 1 bases there are `overlap`.
  Dock(Word overlap, int end, int k) {
    const Word other_strand = reverse_complement(overlap, k - 1);
    const bool is_one_sided = overlap == other_strand;
    const int side = (end ^ int{other_strand < overlap}) & int{!is_one_sided};
    bits_ =
        either(overlap < other_strand, overlap, other_strand) << 2 | (is_one_sided ? 2 : 0) | side;
  }

  Word junction() const { return bits_ >> 2; }
  int side() const { return static_cast<int>(bits_ & 1); }
  bool is_one_sided() const { return (bits_ & 2) != 0; }

  bool has_edge_to(const Dock& other) const {
    return junction() == other.junction() && (is_one_sided() || side() != other.side());
  }

  auto operator<=>(const Dock&) const = default;

 private:
  Word bits_ = 0;
};

template <KmerWord Word>
Dock<Word> dock_of(Word kmer, int end, int k) {
  return {end == front ? kmer >> 2 : kmer & mask_of<Word>(k - 1), end, k};
}

template <KmerWord Word>
Dock<Word> dock_of_segment(const Segment& segment, int end, int k) {
  return {segment.word_at<Word>(end == front ? 0 : segment.length() - (k - 1), k - 1), end, k};
}

}  // namespace kmer
