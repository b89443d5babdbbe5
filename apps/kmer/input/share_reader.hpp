// Turns one share of a file into blocks of text.
#pragma once

#include <cstdint>
#include <functional>

#include "dna/text_block.hpp"
#include "input/shares.hpp"

namespace kmer {

struct ReadTotals {
  std::uint64_t records = 0;
  std::uint64_t bases = 0;

  void operator+=(const ReadTotals& other) {
    records += other.records;
    bases += other.bases;
  }
};

/// Gets each block, with the bytes of the share that have been read so far.
using BlockHandler = std::function<void(const TextBlock& block, std::uint64_t bytes_read)>;

/// The blocks hold every k-mer that starts in the share, once. An error names the file and its
/// first bad record, whichever share finds a fault.
ReadTotals read_share(const Share& share, int k, const BlockHandler& handle);

}  // namespace kmer
