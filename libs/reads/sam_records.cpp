// SAM's lines are cut here and only parsed by htslib, whose own reader takes a line that lacks its
// end for a whole one, makes an N of each U, and knows few packings.
#include <cerrno>
#include <new>
#include <span>
#include <string_view>
#include <utility>

#include "reads/alignment_records.hpp"
#include "reads/line_reader.hpp"
#include "reads/refusals.hpp"

namespace relay::reads {
namespace {

/// Where a read lies does not matter. htslib takes any name for that once it knows one.
constexpr std::string_view any_header = "@SQ\tSN:any\tLN:1\n";

/// A read's name may start with '@' too, but a number follows it, and no tag such as "SN:".
bool is_of_header(std::string_view line) {
  if (line == "@CO" || line.starts_with("@CO\t")) return true;
  return line.size() > 6 && line[0] == '@' && line[3] == '\t' && line[4] > '9' && line[6] == ':';
}

void replace_uracil(std::span<char> line) {
  constexpr int fields_before_bases = 9;
  int field = 0;
  for (char& letter : line) {
    if (letter == '\t' && ++field > fields_before_bases) return;
    if (field == fields_before_bases && (letter == 'U' || letter == 'u')) letter = 'T';
  }
}

class SamRecords : public AlignmentRecords {
 public:
  explicit SamRecords(std::unique_ptr<ByteSource> text) : text_(std::move(text)), lines_(*text_) {
    if (!header_) throw std::bad_alloc{};
  }

  bool read(bam1_t& record) override {
    while (read_line()) {
      if (line_.find('\0') != std::string::npos) {
        throw Malformed("the line that follows holds byte 0x00, so the file is damaged");
      }
      if (line_.empty() || is_of_header(line_)) continue;
      replace_uracil(line_);
      kstring_t line{line_.size(), line_.size() + 1, line_.data()};
      errno = 0;
      if (sam_parse1(&line, header_.get(), &record) >= 0) return true;
      throw_if_refused("SAM");
      throw Malformed("the alignment that follows is damaged or truncated");
    }
    return false;
  }

  std::uint64_t file_offset() const override { return text_->file_offset(); }
  std::uint64_t grown_bytes() const override { return text_->grown_bytes(); }

 private:
  bool read_line() {
    line_.clear();
    while (const std::optional<LinePiece> piece = lines_.next()) {
      // All that follows would be taken for a part of one line, perhaps of the header.
      refuse_carriage_return(piece->text);
      if (piece->lacks_newline && !(piece->starts_line && piece->text.empty())) {
        throw Malformed(
            "the line that follows has no end, so the file is damaged or truncated. If you know "
            "that it is whole, add a newline");
      }
      line_ += piece->text;
      if (piece->ends_line) return true;
    }
    return false;
  }

  std::unique_ptr<ByteSource> text_;
  LineReader lines_;
  std::string line_;
  std::unique_ptr<sam_hdr_t, void (*)(sam_hdr_t*)> header_{
      sam_hdr_parse(any_header.size(), any_header.data()), sam_hdr_destroy};
};

}  // namespace

std::unique_ptr<AlignmentRecords> open_sam_records(std::unique_ptr<ByteSource> text) {
  return std::make_unique<SamRecords>(std::move(text));
}

}  // namespace relay::reads
