// Turns one share of a file into blocks of text.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "dna/text_block.hpp"
#include "input/inflater.hpp"
#include "input/longest_record.hpp"
#include "input/shares.hpp"
#include "team/team.hpp"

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

struct ShareResult {
  ReadTotals totals;
  LongestRecord longest_record;
  /// If the share is a part of a gzipped file.
  std::optional<Checksums> checksums;
};

/// The blocks hold every k-mer that starts in the share, once. An error names the file and its
/// first bad record, whichever share finds a fault.
ShareResult read_share(Team& team, const Share& share, int k, const BlockHandler& handle);

/// For a file in which some part has a fault. Only a reader that starts at the top can number the
/// records, and only one that goes on to the end can tell a truncated file from a bad seam.
[[noreturn]] void report_first_fault(Team& team, const InputFile& input);

}  // namespace kmer
