#include "reads/record_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <string>

namespace relay::reads {
namespace {

bool is_letter(char character) {
  return static_cast<std::uint8_t>((character | 0x20) - 'a') < 26;
}

/// Besides letters, sequences in the wild hold these marks for gaps and uncalled bases.
bool is_allowed(char character) {
  return is_letter(character) || character == '.' || character == '-' || character == '*';
}

std::string describe(char character) {
  const auto byte = static_cast<unsigned char>(character);
  return std::isprint(byte) != 0 ? fmt::format("'{}'", character)
                                 : fmt::format("byte {:#04x}", byte);
}

void check_letters(std::string_view text) {
  // No early exit, so that the compiler can test many letters at once.
  std::uint8_t has_others = 0;
  for (const char character : text) has_others |= is_letter(character) ? 0 : 1;
  if (has_others == 0) return;
  const auto stray = std::ranges::find_if_not(text, is_allowed);
  if (stray != text.end()) throw Malformed("its sequence holds " + describe(*stray));
}

/// A crash or a broken download leaves zeros where text should be. Those that begin in a header
/// would make all the records that they cover a part of it.
void check_title(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    throw Malformed("its header holds byte 0x00, so the file is damaged");
  }
  // So would the lines of such a file, if it was joined to another.
  refuse_carriage_return(text);
}

}  // namespace

std::string_view RecordParser::take(const LinePiece& piece) {
  if (piece.starts_line && format_ == Format::fasta) start_fasta_line(piece.text);
  if (piece.starts_line && format_ == Format::fastq) start_fastq_line(piece.text);
  if (part_ == Part::quality) take_quality(piece);
  if (part_ == Part::header || part_ == Part::separator) check_title(piece.text);
  if (part_ != Part::sequence) return {};
  check_letters(piece.text);
  letters_ += piece.text.size();
  return piece.text;
}

void RecordParser::finish() const {
  const bool is_empty_read = part_ == Part::separator && letters_ == 0;
  if (format_ == Format::fasta || part_ == Part::gap || is_empty_read) return;
  throw Malformed("the file ends in the middle of it, so it is truncated");
}

std::uint64_t RecordParser::current_record() const {
  return part_ == Part::gap ? records_ + 1 : records_;
}

void RecordParser::start_fasta_line(std::string_view text) {
  part_ = text.starts_with('>') ? Part::header : Part::sequence;
  if (part_ == Part::header) ++records_;
}

void RecordParser::start_fastq_line(std::string_view text) {
  switch (part_) {
    case Part::gap:
      if (text.empty()) return;
      if (text[0] != '@') throw Malformed("it starts with " + describe(text[0]) + ", not '@'");
      part_ = Part::header;
      ++records_;
      letters_ = 0;
      qualities_ = 0;
      return;
    case Part::header:
    case Part::sequence:
      if (text.starts_with('@')) throw Malformed("it has no '+' line and no qualities");
      part_ = text.starts_with('+') ? Part::separator : Part::sequence;
      return;
    case Part::separator:
    case Part::quality:
      part_ = Part::quality;
      return;
  }
}

/// A line of qualities may start with '@', so only their number tells where the record ends.
void RecordParser::take_quality(const LinePiece& piece) {
  qualities_ += piece.text.size();
  if (qualities_ > letters_) {
    throw Malformed(fmt::format("it has {} bases, but not as many qualities", letters_));
  }
  if (qualities_ == letters_ && piece.ends_line) part_ = Part::gap;
}

}  // namespace relay::reads
