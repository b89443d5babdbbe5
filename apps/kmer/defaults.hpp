// The default of -k suits ordinary reads. Other input must come with the flag.
#pragma once

#include "count/spectrum.hpp"
#include "input/share_reader.hpp"
#include "settings.hpp"

namespace kmer {

/// Throws if -k was not given, and its default leaves out all the input. For the lead, which has
/// the totals and the spectrum. See journal/99-what-relay-kmer-refuses.md.
void refuse_unfit_default_k(const Settings& settings, const ReadTotals& input,
                            const Spectrum& spectrum);

}  // namespace kmer
