#include "reads/line_reader.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace relay::reads {
namespace {

constexpr std::size_t buffer_bytes = 128 * 1024;

std::string_view without_trailing_blanks(std::string_view text) {
  const auto is_blank = [](char last) {
    return last <= ' ' && (last == ' ' || last == '\t' || last == '\r');
  };
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

}  // namespace

void refuse_carriage_return(std::string_view text) {
  if (text.find('\r') == std::string_view::npos) return;
  throw Malformed("a line ends in a carriage return alone. Convert the ends to LF or CRLF");
}

// NOLINTBEGIN(bugprone-string-constructor): refill() moves from its place.
LineReader::LineReader(ByteSource& source)
    : source_(source), buffer_(buffer_bytes), unread_(buffer_.data(), 0) {}
// NOLINTEND(bugprone-string-constructor)

std::optional<LinePiece> LineReader::next() {
  do {
    const std::size_t newline = unread_.find('\n');
    if (newline != std::string_view::npos) return take(newline + 1, /*ends_line=*/true);
    if (unread_.size() == buffer_.size()) {
      // Blanks stay behind, since the line may end after them, unless there is nothing else.
      const std::size_t bytes = without_trailing_blanks(unread_).size();
      const std::size_t most = unread_.size() - 1;
      return take(bytes == 0 ? most : std::min(bytes, most), /*ends_line=*/false);
    }
  } while (refill());
  if (unread_.empty()) return std::nullopt;
  return take(unread_.size(), /*ends_line=*/true);
}

LinePiece LineReader::take(std::size_t bytes, bool ends_line) {
  std::string_view text = unread_.substr(0, bytes);
  unread_.remove_prefix(bytes);
  consumed_ += bytes;
  const bool lacks_newline = ends_line && !text.ends_with('\n');
  if (ends_line && !lacks_newline) text.remove_suffix(1);
  if (ends_line) text = without_trailing_blanks(text);
  if (is_at_line_start_) text = without_byte_order_mark(text);
  return {text, std::exchange(is_at_line_start_, ends_line), ends_line, lacks_newline};
}

bool LineReader::refill() {
  std::memmove(buffer_.data(), unread_.data(), unread_.size());
  const std::size_t added = source_.read(std::span{buffer_}.subspan(unread_.size()));
  unread_ = {buffer_.data(), unread_.size() + added};
  return added > 0;
}

}  // namespace relay::reads
