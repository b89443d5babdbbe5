// Tells the BGZF of Illumina's bcl2fastq, which has no end block, from BGZF that was cut short.
#pragma once

#include <cstdint>

#include "system/file.hpp"

namespace kmer {

/// Whether the blocks before `end` are as bcl2fastq writes them, and as htslib does not. A killed
/// writer that ends blocks early can leave the same. It looks at the file, so the answer does not
/// depend on where a share begins.
bool has_bcl2fastq_written_up_to(const File& file, std::uint64_t end);

}  // namespace kmer
