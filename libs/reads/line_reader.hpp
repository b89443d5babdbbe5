// Cuts text into lines. A line may be a whole chromosome, so a long one comes in several pieces.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "reads/byte_source.hpp"

namespace relay::reads {

/// Some editors put one before the text, and `cat` then moves it to any line.
inline std::string_view without_byte_order_mark(std::string_view line) {
  constexpr std::string_view mark = "\xef\xbb\xbf";
  return line.starts_with(mark) ? line.substr(mark.size()) : line;
}

/// Throws Malformed if there is one within this text of a line.
void refuse_carriage_return(std::string_view text);

struct LinePiece {
  std::string_view text;  ///< Without the line's end and blanks before it. Valid until next().
  bool starts_line = true;
  bool ends_line = true;
  bool lacks_newline = false;  ///< The line ends only because the text does.
};

class LineReader {
 public:
  explicit LineReader(ByteSource& source);

  std::optional<LinePiece> next();

  /// The bytes of text before the next piece.
  std::uint64_t consumed() const { return consumed_; }

 private:
  LinePiece take(std::size_t bytes, bool ends_line);
  bool refill();

  ByteSource& source_;
  std::vector<char> buffer_;
  std::string_view unread_;
  std::uint64_t consumed_ = 0;
  bool is_at_line_start_ = true;
};

}  // namespace relay::reads
