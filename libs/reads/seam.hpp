// An entry lies anywhere in the text. The seam after it is a nearby place where a parser can
// start: any line of FASTA, or a record of FASTQ. Both shares that meet there work it out.
#pragma once

#include <cstdint>
#include <optional>

#include "crew/attendant.hpp"
#include "reads/input_file.hpp"

namespace relay::reads {

/// In bytes of text from the entry. Nothing if the file ends first, or if an entry at `limit`
/// would have the same. Throws Malformed.
std::optional<std::uint64_t> find_seam(crew::Attendant& attendant, const InputFile& input,
                                       const File& file, const Entry& entry, std::uint64_t limit);

}  // namespace relay::reads
