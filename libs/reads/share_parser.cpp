#include "reads/share_parser.hpp"

#include <fmt/format.h>

#include <limits>
#include <stdexcept>

#include "reads/refusals.hpp"
#include "reads/seam.hpp"

namespace relay::reads {
namespace {

constexpr std::uint64_t end_of_file = std::numeric_limits<std::uint64_t>::max();

class ShareParser {
 public:
  ShareParser(crew::Attendant& attendant, const Share& share, LetterSink& sink)
      : attendant_(attendant), share_(share), sink_(sink), parser_(share.input.format) {}

  /// Throws Malformed.
  ParsedShare run() {
    const File file = share_.input.open();
    if (share_.input.packing != Packing::gzip) {
      return read(file, *open_source(share_.input, file, share_.begin, share_.end, &attendant_));
    }
    Inflater source{file, share_.begin};
    if (share_.end) source.set_mark(share_.end->bit, share_.text_bytes);
    if (!share_.input.options.may_lack_end_block) source.look_for_cuts();
    ParsedShare result = read(file, source);
    if (!share_.is_whole_file()) result.checksums = source.checksums();
    return result;
  }

  [[noreturn]] void throw_at_record(const Malformed& malformed) const {
    throw std::runtime_error(fmt::format("{}, record {}: {}", share_.input.path,
                                         parser_.current_record(), malformed.what()));
  }

 private:
  ParsedShare read(const File& file, ByteSource& source) {
    // The source of alignments begins and ends with whole records by itself.
    const bool has_seams = !share_.input.holds_alignments();
    const auto seam_after = [&](const Entry& entry, std::uint64_t limit) {
      return find_seam(attendant_, share_.input, file, entry, limit);
    };
    // A line or a record may span thousands of shares, which then have no letters.
    const std::uint64_t limit = share_.end ? share_.text_bytes : end_of_file;
    const auto first_seam = has_seams ? seam_after(share_.begin, limit) : 0;
    const auto last_seam =
        has_seams && first_seam && share_.end ? seam_after(*share_.end, end_of_file) : std::nullopt;
    // It is read past its end all the same, for the checksums of gzip.
    const std::uint64_t begin = first_seam.value_or(limit == end_of_file ? limit : limit + 1);
    std::uint64_t end = last_seam ? share_.text_bytes + *last_seam : end_of_file;
    if (!first_seam) end = 0;

    sink_.begin_share(source);
    LineReader lines{source};
    while (lines.consumed() < begin && lines.next()) attendant_.attend();
    while (lines.consumed() < end) {
      const auto piece = lines.next();
      if (!piece) break;
      const std::uint64_t records = parser_.records();
      const std::string_view letters = parser_.take(*piece);
      if (parser_.records() > records) sink_.begin_record();
      if (!letters.empty()) sink_.add_letters(letters);
      // A piece that does not end its line is long.
      piece->ends_line ? attendant_.tick() : attendant_.attend();
    }
    parser_.finish();
    if (share_.input.format == Format::fasta && first_seam) read_overhang(lines);
    sink_.end_share();
    return {parser_.records()};
  }

  void read_overhang(LineReader& lines) {
    for (std::size_t wanted = sink_.wanted_overhang(); wanted > 0;) {
      const auto piece = lines.next();
      if (!piece || piece->text.starts_with('>')) return;
      const std::string_view letters = piece->text.substr(0, wanted);
      sink_.add_overhang(letters);
      wanted -= letters.size();
      attendant_.attend();
    }
  }

  crew::Attendant& attendant_;
  const Share& share_;
  LetterSink& sink_;
  RecordParser parser_;
};

}  // namespace

ParsedShare parse_share(crew::Attendant& attendant, const Share& share, LetterSink& sink) {
  ShareParser parser{attendant, share, sink};
  try {
    return parser.run();
  } catch (const Malformed& malformed) {
    confirm_fault(share.input.path, [&] {
      LetterSink nothing;
      ShareParser{attendant, share, nothing}.run();
    });
    if (!share.is_whole_file()) report_first_fault(attendant, share.input);
    parser.throw_at_record(malformed);
  }
}

void report_first_fault(crew::Attendant& attendant, const InputFile& input) {
  const Share whole{input};
  LetterSink nothing;
  ShareParser parser{attendant, whole, nothing};
  try {
    parser.run();
  } catch (const Malformed& malformed) {
    parser.throw_at_record(malformed);
  }
  throw SoundOnlyAsAWhole(fmt::format(
      "{} is sound as a whole, but not in parts. Either a host has misread it, or its qualities "
      "are wrapped so that they look like records; then unwrap them",
      input.path));
}

}  // namespace relay::reads
