// The grammar of FASTA and FASTQ, both with wrapped lines: pieces of lines go in, letters come out.
#pragma once

#include <cstdint>
#include <string_view>

#include "reads/line_reader.hpp"

namespace relay::reads {

enum class Format : std::uint8_t { fasta, fastq };

/// In capitals, and with T in place of U.
inline char usual_letter(char letter) {
  const auto upper = static_cast<char>(letter >= 'a' ? letter - 'a' + 'A' : letter);
  return upper == 'U' ? 'T' : upper;
}

class RecordParser {
 public:
  explicit RecordParser(Format format) : format_(format) {}

  /// Returns the letters of sequence in the piece, if any. Throws Malformed.
  std::string_view take(const LinePiece& piece);
  /// Throws Malformed if the text may not end here.
  void finish() const;

  /// How many records have begun.
  std::uint64_t records() const { return records_; }
  /// Counted from 1: the record that an error would be in.
  std::uint64_t current_record() const;

 private:
  enum class Part : std::uint8_t { gap, header, sequence, separator, quality };

  void start_fasta_line(std::string_view text);
  void start_fastq_line(std::string_view text);
  void take_quality(const LinePiece& piece);

  Format format_;
  Part part_ = Part::gap;
  std::uint64_t records_ = 0;
  std::uint64_t letters_ = 0;
  std::uint64_t qualities_ = 0;
};

}  // namespace relay::reads
