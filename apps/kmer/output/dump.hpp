// Counts as the lines of `jellyfish dump -c`.
#pragma once

#include <charconv>
#include <span>
#include <string>
#include <string_view>

#include "dna/kmer.hpp"

namespace kmer {

class DumpFormatter {
 public:
  DumpFormatter(int k, std::uint64_t min_count) : k_(k), min_count_(min_count) {}

  /// Valid until the next call.
  template <KmerWord Word>
  std::string_view format(std::span<const CountedKmer<Word>> counts) {
    constexpr std::size_t max_digits = 20;
    buffer_.resize(std::max(buffer_.size(), counts.size() * (k_ + max_digits + 2)));
    char* end = buffer_.data();
    for (const auto& [kmer, count] : counts) {
      if (count < min_count_) continue;
      end = decode(kmer, k_, end);
      *end++ = ' ';
      end = std::to_chars(end, end + max_digits, count).ptr;
      *end++ = '\n';
    }
    return {buffer_.data(), end};
  }

 private:
  int k_;
  std::uint64_t min_count_;
  std::string buffer_;
};

}  // namespace kmer
