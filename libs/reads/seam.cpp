#include "reads/seam.hpp"

#include <algorithm>
#include <list>

namespace relay::reads {
namespace {

/// Qualities may start with '@' too, and wrapped ones may pass for a record that swallows real
/// ones. But a parser that lasts this long has fallen into step with the real records. If one ever
/// has not, the share before ends within a record, and reports that.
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

std::optional<std::uint64_t> find_seam(crew::Attendant& attendant, const InputFile& input,
                                       const File& file, const Entry& entry, std::uint64_t limit) {
  if (entry.bit == 0) return 0;
  const auto source = open_source(input, file, entry);
  LineReader lines{*source};
  // The first place that any of them proves is the seam. A later entry has only fewer of them, so
  // its seam is never earlier, and no two shares overlap.
  std::list<Candidate> candidates;
  const auto is_proven = [](const Candidate& candidate) {
    return candidate.parser.records() > records_for_proof;
  };
  while (true) {
    attendant.attend();
    const std::uint64_t position = lines.consumed();
    if ((candidates.empty() ? position : candidates.front().position) > limit) return std::nullopt;
    const auto piece = lines.next();
    if (!piece) return std::nullopt;
    const bool starts_line = piece->starts_line && position > 0;
    if (starts_line && input.format == Format::fasta) return position;
    if (starts_line && piece->text.starts_with('@')) candidates.push_back({position});
    candidates.remove_if([&](Candidate& candidate) { return !accepts(candidate.parser, *piece); });
    if (std::ranges::any_of(candidates, is_proven)) return position;
  }
}

}  // namespace relay::reads
