// The defaults of -k and --min-count suit ordinary reads. Other input must come with the flags.
#pragma once

#include "count/spectrum.hpp"
#include "input/share_reader.hpp"
#include "settings.hpp"

namespace kmer {

/// Throws if a flag that was not given would leave out most of the input. For the lead, which has
/// the totals and the spectrum. See journal/99-what-relay-kmer-refuses.md.
void refuse_unfit_defaults(const Settings& settings, const ReadTotals& input,
                           std::uint64_t longest_record, const Spectrum& spectrum);

}  // namespace kmer
