// A rolling minimizer costs an unpredictable branch for each base. Here every pass is instead a
// plain loop over the whole block, which the compiler turns into vector instructions.
#include "count/scanner.hpp"

#include <algorithm>
#include <bit>

#include "dna/vectorized.hpp"

namespace kmer {
namespace {

constexpr std::size_t positions = TextBlock::capacity;
static_assert(positions % 64 == 0, "Changes of minimizer are collected 64 at a time");

using Bytes = Scanner::ByPosition<std::uint8_t>;
using Minimizers = Scanner::ByPosition<Minimizer>;

/// The four bases from each position on, as one byte.
struct Quads {
  alignas(64) Bytes first_lowest{};
  alignas(64) Bytes first_highest{};
};

VECTORIZED void encode_quads(const TextBlock& block, Quads& __restrict quads,
                             Bytes& __restrict is_other_letter) {
  alignas(64) Bytes codes{};
  for (std::size_t at = 0; at < positions; ++at) {
    codes[at] = code_of(block.letters[at]);
    is_other_letter[at] = is_base(block.letters[at]) ? 0 : 1;
  }
  for (std::size_t at = 0; at < positions; ++at) {
    quads.first_lowest[at] =
        codes[at] | codes[at + 1] << 2 | codes[at + 2] << 4 | codes[at + 3] << 6;
    quads.first_highest[at] =
        codes[at] << 6 | codes[at + 1] << 4 | codes[at + 2] << 2 | codes[at + 3];
  }
}

VECTORIZED void pack(const Quads& quads, std::uint8_t* __restrict packed) {
  for (std::size_t at = 0; at < positions / 4; ++at) packed[at] = quads.first_lowest[4 * at];
}

struct BothStrands {
  std::uint32_t forward = 0;
  std::uint32_t reverse = 0;
};

[[gnu::always_inline]] inline BothStrands mmer_at(const Quads& quads, std::size_t at, int length) {
  std::uint32_t forward = 0;
  std::uint32_t backward = 0;
  for (std::size_t quad = 0; quad < 4; ++quad) {
    forward |= std::uint32_t{quads.first_highest[at + 4 * quad]} << (24 - 8 * quad);
    backward |= std::uint32_t{quads.first_lowest[at + 4 * quad]} << (8 * quad);
  }
  return {forward >> (32 - 2 * length), ~backward & ~0U >> (32 - 2 * length)};
}

VECTORIZED void score_mmers(const Quads& quads, int length, Minimizers& __restrict scores) {
  for (std::size_t at = 0; at < positions; ++at) {
    const BothStrands mmer = mmer_at(quads, at, length);
    scores[at] = score_of(std::min(mmer.forward, mmer.reverse));
  }
}

VECTORIZED void number_mmers(const Quads& quads, int length, Strands strands,
                             Minimizers& __restrict numbers) {
  const std::uint32_t ruled_out = strands == Strands::forward ? ~0U : 0;
  for (std::size_t at = 0; at < positions; ++at) {
    const BothStrands mmer = mmer_at(quads, at, length);
    numbers[at] = 1 + std::min(mmer.forward, mmer.reverse | ruled_out);
  }
}

/// Each pass doubles the width over which a score is the lowest.
VECTORIZED void take_window_minima(Minimizers& scores, std::size_t window) {
  for (std::size_t width = 1; width < window; width *= 2) {
    const std::size_t reach = std::min(width, window - width);
    for (std::size_t at = 0; at < positions; ++at) {
      scores[at] = std::min(scores[at], scores[at + reach]);
    }
  }
}

/// Marks the last k-mer of each run.
VECTORIZED void mark_changes(const Minimizers& minimizers, Bytes& __restrict is_last) {
  for (std::size_t at = 0; at < positions; ++at) {
    is_last[at] = minimizers[at] != minimizers[at + 1] ? 1 : 0;
  }
}

/// 64 bytes of zero or one, as bits. The product gathers eight of them in its top byte.
std::uint64_t to_bits(const std::uint8_t* marks) {
  std::uint64_t bits = 0;
  for (int group = 0; group < 64; group += 8) {
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, marks + group, sizeof bytes);
    bits |= (bytes * 0x0102040810204080 >> 56) << group;
  }
  return bits;
}

}  // namespace

std::span<const Run> Scanner::scan(const TextBlock& block) {
  const int length = minimizer_length_;
  Quads quads;
  encode_quads(block, quads, is_other_letter_);
  pack(quads, packed_.data());
  score_mmers(quads, length, minimizers_);
  take_window_minima(minimizers_, k_ - length + 1);
  blank_broken_kmers(block.size);
  return collect_runs();
}

std::span<const std::uint32_t> Scanner::number_kmers(const TextBlock& block, Strands strands) {
  static_assert(no_minimizer == 0);
  Quads quads;
  encode_quads(block, quads, is_other_letter_);
  number_mmers(quads, k_, strands, minimizers_);
  blank_broken_kmers(block.size);
  return {minimizers_.data(), block.size};
}

/// A k-mer that holds an N or a newline, or passes the end of the text, gets no minimizer.
void Scanner::blank_broken_kmers(std::size_t letters) {
  const std::size_t overlap = k_ - 1;
  const auto blank = [&](std::size_t first_bad, std::size_t end) {
    const std::size_t begin = first_bad - std::min(first_bad, overlap);
    std::fill(minimizers_.begin() + begin, minimizers_.begin() + end, no_minimizer);
  };
  const std::string_view marks{reinterpret_cast<const char*>(is_other_letter_.data()), letters};
  for (std::size_t at = marks.find(1); at != std::string_view::npos; at = marks.find(1, at + 1)) {
    blank(at, at + 1);
  }
  blank(letters, positions);
}

std::span<const Run> Scanner::collect_runs() {
  alignas(64) Bytes is_last;
  mark_changes(minimizers_, is_last);
  std::size_t count = 0;
  std::size_t start = 0;
  for (std::size_t base = 0; base < positions; base += 64) {
    for (std::uint64_t bits = to_bits(&is_last[base]); bits != 0; bits &= bits - 1) {
      const std::size_t end = base + std::countr_zero(bits) + 1;
      runs_[count] = {static_cast<std::uint16_t>(start), static_cast<std::uint16_t>(end - start),
                      minimizers_[start]};
      count += minimizers_[start] != no_minimizer ? 1 : 0;
      start = end;
    }
  }
  return {runs_.data(), count};
}

}  // namespace kmer
