// K-mers with the spectrum of sequencing reads. Half of the distinct ones are errors and come once.
// The others are a genome, whose k-mers come about equally often, apart from its repeats.
#pragma once

#include <algorithm>
#include <cstdint>

namespace bench {

/// Cheap to copy, so that a loop can keep it in registers.
class KmerSpectrum {
 public:
  /// For `draws` in the whole job. With four or more for each of `distinct`, that many k-mers come.
  KmerSpectrum(std::uint64_t distinct, std::uint64_t draws)
      : genome_size_(std::max<std::uint64_t>(distinct / 2, 1)),
        error_limit_(static_cast<std::uint64_t>(
            class_count * std::min(0.5, 0.53 * static_cast<double>(distinct) /
                                            std::max(1.0, static_cast<double>(draws))))) {}

  std::uint64_t genome_size() const { return genome_size_; }

  /// A 62-bit k-mer, none of whose bytes follows from the position.
  static std::uint64_t kmer_at(std::uint64_t position) {
    const std::uint64_t spread = (position + 1) * 0xd1342543de82ef95;
    return (spread ^ (spread >> 29)) >> 2;
  }

  /// Without branches, since none of this can be predicted.
  std::uint64_t kmer_for(std::uint64_t drawn) const {
    const auto position = static_cast<std::uint64_t>(__uint128_t{drawn} * genome_size_ >> 64);
    // One draw in eight is a repeat: it falls in the first 2^-n of the genome, for n up to 15.
    const std::uint64_t is_repeat = drawn % 8 == 0 ? 1 : 0;
    const std::uint64_t in_genome = position >> ((drawn >> 3) % 16 * is_repeat);
    const std::uint64_t is_error = (drawn >> 7) % class_count < error_limit_ ? 1 : 0;
    return kmer_at(in_genome ^ (drawn & -is_error));
  }

 private:
  static constexpr std::uint64_t class_count = 1 << 17;

  std::uint64_t genome_size_;
  std::uint64_t error_limit_;
};

}  // namespace bench
