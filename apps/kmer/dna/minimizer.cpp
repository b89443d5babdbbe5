#include "dna/minimizer.hpp"

#include <array>

#include "dna/vectorized.hpp"

namespace kmer {
namespace {

constexpr std::size_t batch_size = 64;
using Scores = std::array<Minimizer, batch_size>;

/// Lowers each score to the lowest among the last `mmers` m-mers of its word.
VECTORIZED void lower_scores(const std::array<Narrow, batch_size>& words, int mmers, int length,
                             Scores& __restrict scores) {
  const auto mask = static_cast<std::uint32_t>(mask_of<Narrow>(length));
  std::array<Narrow, batch_size> reverses{};
  for (std::size_t at = 0; at < batch_size; ++at) reverses[at] = reverse_bases(~words[at]);
  for (int shift = 0; shift < 2 * mmers; shift += 2) {
    for (std::size_t at = 0; at < batch_size; ++at) {
      const auto forward = static_cast<std::uint32_t>(words[at] >> shift);
      const auto reverse = static_cast<std::uint32_t>(reverses[at] >> (64 - 2 * length - shift));
      scores[at] = std::min(scores[at], score_of(std::min(forward & mask, reverse & mask)));
    }
  }
}

/// Among the m-mers from `begin` to `end`, which are counted from the k-mer's last.
template <KmerWord Word>
Scores lowest_scores(std::span<const CountedKmer<Word>> batch, int begin, int end, int length) {
  const int mmers_per_word = 33 - length;
  Scores scores;
  scores.fill(std::numeric_limits<Minimizer>::max());
  std::array<Narrow, batch_size> words{};
  for (; begin < end; begin += mmers_per_word) {
    for (std::size_t at = 0; at < batch.size(); ++at)
      words[at] = static_cast<Narrow>(batch[at].kmer >> 2 * begin);
    lower_scores(words, std::min(end - begin, mmers_per_word), length, scores);
  }
  return scores;
}

}  // namespace

template <KmerWord Word>
void find_end_minimizers(std::span<const CountedKmer<Word>> kmers, int kmer_length, int length,
                         std::vector<EndMinimizers>& ends) {
  const int mmers = kmer_length - length + 1;
  for (ends.clear(); !kmers.empty();) {
    const auto batch = kmers.first(std::min(kmers.size(), batch_size));
    const Scores last = lowest_scores(batch, 0, 1, length);
    const Scores inner = lowest_scores(batch, 1, mmers - 1, length);
    const Scores first = lowest_scores(batch, mmers - 1, mmers, length);
    for (std::size_t at = 0; at < batch.size(); ++at) {
      ends.push_back({std::min(first[at], inner[at]), std::min(inner[at], last[at])});
    }
    kmers = kmers.subspan(batch.size());
  }
}

template void find_end_minimizers(std::span<const CountedKmer<Narrow>>, int, int,
                                  std::vector<EndMinimizers>&);
template void find_end_minimizers(std::span<const CountedKmer<Wide>>, int, int,
                                  std::vector<EndMinimizers>&);
template void find_end_minimizers(std::span<const CountedKmer<Huge>>, int, int,
                                  std::vector<EndMinimizers>&);

}  // namespace kmer
