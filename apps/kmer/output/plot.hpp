// Draws a k-mer spectrum.
#pragma once

#include <string>

#include "count/spectrum.hpp"

namespace kmer {

/// An SVG bar chart. Counts below `min_count` are set apart in grey.
std::string plot_spectrum(const Spectrum& spectrum, int k, std::uint64_t min_count);

}  // namespace kmer
