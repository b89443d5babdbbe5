// Turns one share of a file into blocks of text.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>

#include "dna/text_block.hpp"
#include "input/shares.hpp"
#include "reads/read_digest.hpp"
#include "reads/share_parser.hpp"
#include "team/team.hpp"

namespace kmer {

struct ShareProgress {
  std::uint64_t bytes_read = 0;
  /// As in ByteSource.
  std::uint64_t grown_bytes = 0;
};

using BlockHandler = std::function<void(const TextBlock& block, ShareProgress progress)>;

struct ShareResult {
  ReadTotals totals;
  /// If the share is a part of a gzipped file.
  std::optional<Checksums> checksums;
};

/// The blocks hold every k-mer that starts in the share, once. An error names the file and its
/// first bad record, whichever share finds a fault.
ShareResult read_share(Team& team, const Share& share, int k, const BlockHandler& handle);

}  // namespace kmer
