#include "defaults.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "output/wording.hpp"

namespace kmer {
namespace {

void refuse_default_k(int length, const ReadTotals& input, const Spectrum& spectrum) {
  if (input.bases == 0 || spectrum.occurrences() > 0) return;
  throw std::runtime_error(fmt::format(
      "the input has {}, but no run of A, C, G, T and U as long as the default -k {}. Give a "
      "smaller -k for short reads, or -k {} for an empty result",
      counted(input.records, "record"), length, length));
}

/// A merged pair of Illumina reads of 300 bases.
constexpr std::uint64_t longest_short_read = 600;

/// In reads, a k-mer that was seen once is an error. Nothing tells long reads from contigs, so the
/// default is only for short reads. Even of those it never drops most.
void refuse_default_min_count(int length, const ReadTotals& input, std::uint64_t longest_record,
                              const Spectrum& spectrum) {
  static_assert(default_unitig_min_count == 2, "Only k-mers that were seen once are dropped");
  const std::uint64_t dropped = spectrum.kmers_seen(1);
  if (dropped == 0) return;
  const bool drops_most = 2 * dropped > spectrum.occurrences();
  const bool drops_nearly_all_nodes = 10 * dropped > 9 * spectrum.distinct();
  if (!drops_most && !drops_nearly_all_nodes && longest_record <= longest_short_read) return;
  throw std::runtime_error(fmt::format(
      "the default --min-count 2 would drop {} of the {} distinct {}-mers in {}, which occur only "
      "once. The default is only for deep reads of up to {} bases. Give --min-count 1 for "
      "assemblies or genomes, or --min-count 2 for long, thin or noisy reads",
      with_commas(dropped), with_commas(spectrum.distinct()), length,
      counted(input.records, "record"), longest_short_read));
}

}  // namespace

void refuse_unfit_defaults(const Settings& settings, const ReadTotals& input,
                           std::uint64_t longest_record, const Spectrum& spectrum) {
  if (!settings.is_k_given) refuse_default_k(settings.k, input, spectrum);
  if (settings.command == Command::unitigs && !settings.is_min_count_given) {
    refuse_default_min_count(settings.k, input, longest_record, spectrum);
  }
}

}  // namespace kmer
