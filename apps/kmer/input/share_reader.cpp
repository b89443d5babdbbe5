#include "input/share_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <stdexcept>

#include "dna/kmer.hpp"
#include "input/seam.hpp"

namespace kmer {
namespace {

constexpr std::uint64_t end_of_file = std::numeric_limits<std::uint64_t>::max();

/// A piece of a line is too short for this to overflow.
std::uint32_t sum_of_codes(std::string_view letters) {
  std::uint32_t sum = 0;
  for (const char letter : letters) sum += code_of(letter);
  return sum;
}

class ShareReader {
 public:
  ShareReader(Team& team, const Share& share, int k, const BlockHandler& handle)
      : team_(team), share_(share), overlap_(k - 1), handle_(handle), parser_(share.input.format) {}

  /// Throws Malformed.
  ShareResult run() {
    const File file = share_.input.open();
    if (share_.input.packing != Packing::gzip) {
      return read(file, *open_source(share_.input, file, share_.begin, share_.end, &team_));
    }
    Inflater source{file, share_.begin};
    if (share_.end) source.set_mark(share_.end->bit, share_.text_bytes);
    if (!share_.input.options.may_lack_end_block) source.look_for_cuts();
    ShareResult result = read(file, source);
    if (!share_.is_whole_file()) result.checksums = source.checksums();
    return result;
  }

  std::uint64_t current_record() const { return parser_.current_record(); }

 private:
  ShareResult read(const File& file, ByteSource& source) {
    // The source of alignments begins and ends with whole records by itself.
    const bool has_seams = !share_.input.holds_alignments();
    const std::uint64_t begin =
        has_seams ? find_seam(team_, share_.input, file, share_.begin).value_or(end_of_file) : 0;
    const auto last_seam =
        has_seams && share_.end ? find_seam(team_, share_.input, file, *share_.end) : std::nullopt;
    const std::uint64_t end = last_seam ? share_.text_bytes + *last_seam : end_of_file;

    source_ = &source;
    LineReader lines{source};
    while (lines.consumed() < begin && lines.next()) team_.attend();
    ReadTotals totals;
    while (lines.consumed() < end) {
      const auto piece = lines.next();
      if (!piece) break;
      const std::string_view letters = parser_.take(*piece);
      if (parser_.records() > totals.records) append("\n");
      append(letters);
      totals.records = parser_.records();
      totals.bases += letters.size();
      totals.sum_of_codes += sum_of_codes(letters);
      team_.tick();
    }
    parser_.finish();
    if (share_.input.format == Format::fasta) append_overhang(lines);
    hand_over();
    return {totals};
  }

  /// A FASTA share may end within a record. Its last k-mers then reach into the next share.
  void append_overhang(LineReader& lines) {
    for (std::size_t wanted = overlap_; wanted > 0;) {
      const auto piece = lines.next();
      if (!piece || piece->text.starts_with('>')) return;
      const std::string_view letters = piece->text.substr(0, wanted);
      append(letters);
      wanted -= letters.size();
    }
  }

  void append(std::string_view letters) {
    while (!letters.empty()) {
      if (block_.size == TextBlock::capacity) {
        hand_over();
        std::copy(block_.letters.end() - overlap_, block_.letters.end(), block_.letters.begin());
        block_.size = overlap_;
      }
      const std::size_t taken =
          letters.copy(&block_.letters[block_.size], TextBlock::capacity - block_.size);
      block_.size += taken;
      letters.remove_prefix(taken);
    }
  }

  void hand_over() {
    handle_(block_, {std::min(source_->file_offset() - share_.begin.byte(), share_.file_bytes()),
                     source_->grown_bytes()});
  }

  Team& team_;
  const Share& share_;
  std::uint32_t overlap_;
  const BlockHandler& handle_;
  const ByteSource* source_ = nullptr;
  RecordParser parser_;
  TextBlock block_;
};

}  // namespace

ShareResult read_share(Team& team, const Share& share, int k, const BlockHandler& handle) {
  ShareReader reader{team, share, k, handle};
  try {
    return reader.run();
  } catch (const Malformed& malformed) {
    if (!share.is_whole_file()) report_first_fault(team, share.input);
    throw std::runtime_error(fmt::format("{}, record {}: {}", share.input.path,
                                         reader.current_record(), malformed.what()));
  }
}

void report_first_fault(Team& team, const InputFile& input) {
  read_share(team, {input}, /*k=*/1, [&](const TextBlock&, ShareProgress) { team.attend(); });
  throw std::runtime_error(fmt::format(
      "{} is sound as a whole, but not in parts. Either a host has misread it, or its qualities "
      "are wrapped so that they look like records; then unwrap them",
      input.path));
}

}  // namespace kmer
