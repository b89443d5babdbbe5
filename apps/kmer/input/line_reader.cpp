#include "input/line_reader.hpp"

#include <cstring>
#include <utility>

namespace kmer {
namespace {

constexpr std::size_t buffer_bytes = 128 * 1024;

}  // namespace

LineReader::LineReader(ByteSource& source)
    : source_(source), buffer_(buffer_bytes), unread_(buffer_.data(), 0) {}

std::optional<LinePiece> LineReader::next() {
  do {
    const std::size_t newline = unread_.find('\n');
    if (newline != std::string_view::npos) return take(newline + 1, /*ends_line=*/true);
    // The last byte stays, since it may be the CR of a CRLF.
    if (unread_.size() == buffer_.size()) return take(unread_.size() - 1, /*ends_line=*/false);
  } while (refill());
  if (unread_.empty()) return std::nullopt;
  return take(unread_.size(), /*ends_line=*/true);
}

LinePiece LineReader::take(std::size_t bytes, bool ends_line) {
  std::string_view text = unread_.substr(0, bytes);
  unread_.remove_prefix(bytes);
  consumed_ += bytes;
  if (ends_line && text.ends_with('\n')) text.remove_suffix(1);
  if (ends_line && text.ends_with('\r')) text.remove_suffix(1);
  return {text, std::exchange(is_at_line_start_, ends_line), ends_line};
}

bool LineReader::refill() {
  std::memmove(buffer_.data(), unread_.data(), unread_.size());
  const std::size_t added = source_.read(std::span{buffer_}.subspan(unread_.size()));
  unread_ = {buffer_.data(), unread_.size() + added};
  return added > 0;
}

}  // namespace kmer
