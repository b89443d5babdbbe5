// K-mers as integers: two bits a base, A < C < G < T, with the first base in the highest bits, so
// that integers compare as the texts do.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <string_view>

namespace kmer {

using Narrow = std::uint64_t;
using Wide = __uint128_t;

template <typename T>
concept KmerWord = std::same_as<T, Narrow> || std::same_as<T, Wide>;

inline constexpr int max_narrow_k = 32;
inline constexpr int max_k = 63;

/// For A, C, G and T in either case, and U, which gets the code of T. The complement of a code is
/// code ^ 3.
constexpr std::uint8_t code_of(char base) {
  const auto byte = static_cast<std::uint8_t>(base);
  return ((byte >> 1) ^ (byte >> 2)) & 3;
}

constexpr char letter_of(unsigned code) {
  return "ACGT"[code & 3];
}

/// With | and not ||, so that a loop over letters has no branch and can be vectorized.
constexpr bool is_base(char letter) {
  const char lower = static_cast<char>(letter | 0x20);
  return (lower == 'a') | (lower == 'c') | (lower == 'g') | (lower == 't') | (lower == 'u');
}

static_assert(code_of('U') == code_of('T') && code_of('u') == code_of('T'));

template <KmerWord Word>
constexpr Word mask_of(int bases) {
  return ~Word{0} >> (8 * sizeof(Word) - 2 * bases);
}

constexpr Narrow reverse_bases(Narrow word) {
  word = (word >> 2 & 0x3333333333333333) | (word & 0x3333333333333333) << 2;
  word = (word >> 4 & 0x0f0f0f0f0f0f0f0f) | (word & 0x0f0f0f0f0f0f0f0f) << 4;
  return __builtin_bswap64(word);
}

constexpr Wide reverse_bases(Wide word) {
  const Wide high = reverse_bases(static_cast<Narrow>(word));
  return high << 64 | reverse_bases(static_cast<Narrow>(word >> 64));
}

template <KmerWord Word>
constexpr Word reverse_complement(Word word, int bases) {
  return reverse_bases(~word) >> (8 * sizeof(Word) - 2 * bases);
}

/// The one name of a k-mer and its reverse complement: the smaller of the two.
template <KmerWord Word>
constexpr Word canonical(Word word, int bases) {
  return std::min(word, reverse_complement(word, bases));
}

/// Both strands of a window that slides along a sequence.
template <KmerWord Word>
class RollingKmer {
 public:
  explicit RollingKmer(int k, Word reverse = 0)
      : mask_(mask_of<Word>(k)),
        top_shift_(2 * (k - 1)),
        forward_(reverse_complement(reverse, k)),
        reverse_(reverse) {}

  void slide(unsigned code) {
    forward_ = (forward_ << 2 | code) & mask_;
    reverse_ = reverse_ >> 2 | Word{code ^ 3} << top_shift_;
  }

  Word canonical() const { return std::min(forward_, reverse_); }
  bool is_canonical() const { return forward_ <= reverse_; }

 private:
  Word mask_;
  int top_shift_;
  Word forward_;
  Word reverse_;
};

constexpr Wide encode(std::string_view bases) {
  Wide word = 0;
  for (const char base : bases) word = word << 2 | code_of(base);
  return word;
}

/// Writes `bases` letters and returns their end.
template <KmerWord Word>
char* decode(Word word, int bases, char* text) {
  for (int index = bases - 1; index >= 0; --index) {
    text[index] = letter_of(static_cast<unsigned>(word));
    word >>= 2;
  }
  return text + bases;
}

template <KmerWord Word>
struct CountedKmer {
  Word kmer = 0;
  std::uint64_t count = 0;
};

}  // namespace kmer
