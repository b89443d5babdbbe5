#include "input/seam.hpp"

#include <list>

namespace kmer {
namespace {

/// Qualities may start with '@' too, but are not followed by this many sound records. If wrapped
/// ones ever were, the share before would end within a record, and report that.
constexpr std::uint64_t records_for_proof = 3;

struct Candidate {
  std::uint64_t position = 0;
  RecordParser parser{Format::fastq};
};

bool accepts(RecordParser& parser, const LinePiece& piece) {
  try {
    parser.take(piece);
    return true;
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace

std::optional<std::uint64_t> find_seam(Team& team, const InputFile& input, const File& file,
                                       const Entry& entry) {
  if (entry.bit == 0) return 0;
  const auto source = open_source(input, file, entry);
  LineReader lines{*source};
  std::list<Candidate> candidates;
  while (candidates.empty() || candidates.front().parser.records() <= records_for_proof) {
    team.attend();
    const std::uint64_t position = lines.consumed();
    const auto piece = lines.next();
    if (!piece) return std::nullopt;
    const bool starts_line = piece->starts_line && position > 0;
    if (starts_line && input.format == Format::fasta) return position;
    if (starts_line && piece->text.starts_with('@')) candidates.push_back({position});
    candidates.remove_if([&](Candidate& candidate) { return !accepts(candidate.parser, *piece); });
  }
  return candidates.front().position;
}

}  // namespace kmer
