// K-mers as integers: two bits a base, A < C < G < T, with the first base in the highest bits, so
// that integers compare as the texts do.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "dna/uint256.hpp"

namespace kmer {

using Narrow = std::uint64_t;
using Wide = __uint128_t;
using Huge = Uint256;

template <typename T>
concept KmerWord = std::same_as<T, Narrow> || std::same_as<T, Wide> || std::same_as<T, Huge>;

inline constexpr int max_k = 127;

/// Calls `work` with a zero of the smallest word that has room for k bases.
template <typename Work>
auto with_word_for(int k, Work work) {
  if (k <= 32) return work(Narrow{});
  if (k <= 64) return work(Wide{});
  return work(Huge{});
}

/// Whether a k-mer and its reverse complement count as one, or each k-mer counts as it was read.
enum class Strands : std::uint8_t { both, forward };

/// For A, C, G and T in either case, and U, which gets the code of T. The complement of a code is
/// code ^ 3.
constexpr std::uint8_t code_of(char base) {
  const auto byte = static_cast<std::uint8_t>(base);
  return ((byte >> 1) ^ (byte >> 2)) & 3;
}

constexpr char letter_of(unsigned code) {
  return "ACGT"[code & 3];
}

/// By a minimum, so that a loop over letters can be vectorized. GCC turns a row of comparisons into
/// a test of one bit, which can't be.
constexpr bool is_base(char letter) {
  const auto distance = [letter](int ignored, char base) {
    return static_cast<std::uint8_t>((letter | ignored) ^ base);
  };
  const std::uint8_t to_a_or_c = distance(0x22, 'c');
  const std::uint8_t to_t_or_u = distance(0x21, 'u');
  return std::min(std::min(to_a_or_c, to_t_or_u), distance(0x20, 'g')) == 0;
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

constexpr Huge reverse_bases(Huge word) {
  return {reverse_bases(word[3]), reverse_bases(word[2]), reverse_bases(word[1]),
          reverse_bases(word[0])};
}

/// As `takes_first ? first : second`, but never with a branch.
constexpr Narrow either(bool takes_first, Narrow first, Narrow second) {
  return second ^ ((first ^ second) & -Narrow{takes_first});
}

constexpr Wide either(bool takes_first, Wide first, Wide second) {
  const Wide high = either(takes_first, Narrow(first >> 64), Narrow(second >> 64));
  return high << 64 | either(takes_first, Narrow(first), Narrow(second));
}

constexpr Huge either(bool takes_first, Huge first, Huge second) {
  return Huge::by_limb([&](int at) { return either(takes_first, first[at], second[at]); });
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
        complements_{Word{3} << 2 * (k - 1), Word{2} << 2 * (k - 1), Word{1} << 2 * (k - 1), 0},
        forward_(reverse_complement(reverse, k)),
        reverse_(reverse) {}

  void slide(unsigned code) {
    forward_ = (forward_ << 2 | code) & mask_;
    reverse_ = reverse_ >> 2 | complements_[code];
  }

  Word canonical() const {
    if constexpr (std::same_as<Word, Narrow>) return std::min(forward_, reverse_);
    return either(forward_ < reverse_, forward_, reverse_);
  }
  Word name(Strands strands) const { return strands == Strands::both ? canonical() : forward_; }
  bool is_canonical() const { return forward_ <= reverse_; }

 private:
  Word mask_;
  /// Of each code, as the first base of the other strand.
  std::array<Word, 4> complements_;
  Word forward_;
  Word reverse_;
};

template <KmerWord Word>
constexpr Word encode(std::string_view bases) {
  Word word = 0;
  for (const char base : bases) word = word << 2 | code_of(base);
  return word;
}

/// Writes `bases` letters and returns their end.
template <KmerWord Word>
char* decode(Word word, int bases, char* text) {
  static constexpr auto quads = [] {
    std::array<std::array<char, 4>, 256> letters{};
    for (unsigned byte = 0; byte < letters.size(); ++byte) {
      letters[byte] = {letter_of(byte >> 6), letter_of(byte >> 4), letter_of(byte >> 2),
                       letter_of(byte)};
    }
    return letters;
  }();
  int left = bases;
  for (; left >= 4; left -= 4, word = word >> 8) {
    std::memcpy(text + left - 4, quads[static_cast<std::uint8_t>(word)].data(), 4);
  }
  for (; left > 0; --left, word = word >> 2)
    text[left - 1] = letter_of(static_cast<unsigned>(word));
  return text + bases;
}

template <typename Word>
struct CountedKmer {
  Word kmer{};
  std::uint64_t count = 0;
};

}  // namespace kmer
