#include "input/read_digest.hpp"

#include <algorithm>
#include <string>
#include <string_view>

#include "dna/hash.hpp"
#include "team/team.hpp"

namespace kmer {
namespace {

char usual_letter(char letter) {
  const auto upper = static_cast<char>(letter >= 'a' ? letter - 'a' + 'A' : letter);
  return upper == 'U' ? 'T' : upper;
}

/// Each read as a line: its name, a blank and its bases.
class Spelling {
 public:
  Spelling(ByteSource& source, Format format) : lines_(source), parser_(format) {}

  /// Falls short only at the end. Valid until the next call.
  std::string_view next(std::size_t bytes) {
    text_.erase(0, taken_);
    while (text_.size() < bytes) {
      const std::optional<LinePiece> piece = lines_.next();
      if (!piece) break;
      append(*piece);
    }
    taken_ = std::min(bytes, text_.size());
    return {text_.data(), taken_};
  }

 private:
  void append(const LinePiece& piece) {
    const std::uint64_t records = parser_.records();
    const std::string_view letters = parser_.take(piece);
    if (parser_.records() > records) {
      const std::string_view title = piece.text.substr(1);
      text_.append("\n").append(title.substr(0, title.find_first_of(" \t"))).append(" ");
    }
    text_.append(letters);
    std::ranges::transform(letters, text_.end() - std::ssize(letters), usual_letter);
  }

  LineReader lines_;
  RecordParser parser_;
  std::string text_;
  std::size_t taken_ = 0;
};

}  // namespace

std::uint64_t digest_reads(const InputFile& input, const File& file, Team* team,
                           std::size_t most_bytes) {
  constexpr std::size_t block_bytes = std::size_t{1} << 18;
  const std::unique_ptr<ByteSource> source = open_source(input, file, {}, {}, team);
  Spelling spelling{*source, input.format};
  for (std::uint64_t digest = 0;;) {
    const std::string_view block = spelling.next(std::min(block_bytes, most_bytes));
    if (block.empty()) return digest;
    digest = hash_of(digest + digest_of_block(block));
    most_bytes -= block.size();
    if (team != nullptr) team->attend();
  }
}

}  // namespace kmer
