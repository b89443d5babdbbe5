// SAM, BAM and CRAM, through htslib. The functions exist only if has_htslib.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "input/byte_source.hpp"

namespace kmer {

inline constexpr bool has_htslib = KMER_HAS_HTSLIB != 0;

/// Nothing if the file is none of them.
std::optional<Packing> packing_of_alignments(const File& file);

/// The reads as FASTA, as `samtools fasta` gives them: without secondary and supplementary
/// alignments, and on the strand that was sequenced. `reference` is for CRAM, and may be empty.
/// In BAM, it has the records from `begin` up to `end`. Throws Malformed.
std::unique_ptr<ByteSource> open_alignments(const File& file, const std::string& reference,
                                            const Entry& begin, const std::optional<Entry>& end);

}  // namespace kmer
