// SAM, BAM and CRAM, through htslib. The functions exist only if has_htslib.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "reads/input_file.hpp"

namespace relay::reads {

inline constexpr bool has_htslib = RELAY_READS_HAS_HTSLIB != 0;

/// Nothing if the file is neither BAM nor CRAM.
std::optional<Packing> packing_of_binary_alignments(const File& file);
bool is_sam(std::string_view start_of_text);

/// The reads as FASTA, as `samtools fasta` gives them: without secondary and supplementary
/// alignments, and on the strand that was sequenced. See open_source(). Throws Malformed.
std::unique_ptr<ByteSource> open_alignments(const InputFile& input, const File& file,
                                            const Entry& begin, const std::optional<Entry>& end,
                                            crew::Attendant* attendant);

}  // namespace relay::reads
