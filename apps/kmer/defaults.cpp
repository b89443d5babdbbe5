#include "defaults.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "output/wording.hpp"

namespace kmer {

void refuse_unfit_default_k(const Settings& settings, const ReadTotals& input,
                            const Spectrum& spectrum) {
  if (settings.is_k_given || input.bases == 0 || spectrum.occurrences() > 0) return;
  throw std::runtime_error(fmt::format(
      "the input has {}, but no run of A, C, G, T and U as long as the default -k {}. Give a "
      "smaller -k for short reads, or -k {} for an empty result",
      counted(input.records, "record"), settings.k, settings.k));
}

}  // namespace kmer
