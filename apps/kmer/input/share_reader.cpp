#include "input/share_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace kmer {
namespace {

class ShareReader {
 public:
  ShareReader(const Share& share, int k, const BlockHandler& handle)
      : input_(share.input),
        file_(File::open_to_read(input_.path)),
        begin_(find_seam(input_, file_, share.begin)),
        end_(find_seam(input_, file_, share.end)),
        overlap_(k - 1),
        handle_(handle),
        lines_(read_lines(input_, file_, begin_)),
        parser_(input_.format) {}

  /// Throws Malformed.
  ReadTotals run() {
    ReadTotals totals;
    while (input_.is_gzipped || begin_ + lines_.consumed() < end_) {
      const auto piece = lines_.next();
      if (!piece) break;
      const std::string_view letters = parser_.take(*piece);
      if (parser_.records() > totals.records) append("\n");
      append(letters);
      totals.records = parser_.records();
      totals.bases += letters.size();
    }
    if (lines_.source().file_offset() < end_) throw Malformed("the file shrank while being read");
    parser_.finish();
    if (input_.format == Format::fasta) append_overhang();
    hand_over();
    return totals;
  }

  std::uint64_t current_record() const { return parser_.current_record(); }

 private:
  /// A FASTA share may end within a record. Its last k-mers then reach into the next share.
  void append_overhang() {
    for (std::size_t wanted = overlap_; wanted > 0;) {
      const auto piece = lines_.next();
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

  void hand_over() { handle_(block_, std::min(lines_.source().file_offset(), end_) - begin_); }

  const InputFile& input_;
  File file_;
  std::uint64_t begin_;
  std::uint64_t end_;
  std::uint32_t overlap_;
  const BlockHandler& handle_;
  LineReader lines_;
  RecordParser parser_;
  TextBlock block_;
};

bool is_whole_file(const Share& share) {
  return share.begin == 0 && share.end == share.input.bytes;
}

/// Only a reader that starts at the top can number the records, and only one that goes on to the
/// end can tell a truncated file from a bad seam.
[[noreturn]] void report_first_fault(const Share& share, int k) {
  const BlockHandler ignore = [](const TextBlock&, std::uint64_t) {};
  read_share({share.input, 0, share.input.bytes}, k, ignore);
  throw std::runtime_error(
      fmt::format("{} cannot be split near byte {}, where wrapped qualities look like records. "
                  "Unwrap it or gzip it",
                  share.input.path, share.end));
}

}  // namespace

ReadTotals read_share(const Share& share, int k, const BlockHandler& handle) {
  ShareReader reader{share, k, handle};
  try {
    return reader.run();
  } catch (const Malformed& malformed) {
    if (!is_whole_file(share)) report_first_fault(share, k);
    throw std::runtime_error(fmt::format("{}, record {}: {}", share.input.path,
                                         reader.current_record(), malformed.what()));
  }
}

}  // namespace kmer
