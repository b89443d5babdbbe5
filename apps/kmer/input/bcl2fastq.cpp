// bcl2fastq fills a block with whole records, and ends it early after each batch of up to 16,384.
// htslib, which samtools and bgzip use, ends a block only when the next piece of text does not fit.
// The other libraries cut the text anywhere.
#include "input/bcl2fastq.hpp"

#include <zlib.h>

#include <algorithm>
#include <new>
#include <optional>
#include <string>
#include <string_view>

namespace kmer {
namespace {

/// The most text that each puts into a block.
constexpr std::size_t htslib_text_bytes = 65280;
constexpr std::size_t bcl2fastq_text_bytes = 65494;
/// Enough for over 900 cycles. The instruments that bcl2fastq serves have little more than 600.
constexpr std::size_t most_record_bytes = 2048;
/// Text that was cut anywhere does not fall into this many blocks of whole records by chance.
constexpr int least_checked_blocks = 32;
/// More than a batch can fill.
constexpr int most_checked_blocks = 1024;

/// Only one with the usual header, whose last two bytes give the block's size less one.
std::optional<std::string> block_before(const File& file, std::uint64_t end) {
  using namespace std::string_view_literals;
  constexpr std::size_t least_bytes = 28;
  constexpr std::uint64_t most_bytes = 0x10000;
  std::string bytes(std::min(end, most_bytes), '\0');
  if (file.read_at(end - bytes.size(), bytes) != bytes.size()) return std::nullopt;
  for (std::size_t size = least_bytes; size <= bytes.size(); ++size) {
    const std::string_view block = std::string_view{bytes}.substr(bytes.size() - size);
    if (!block.starts_with("\x1f\x8b\x08\x04") || block.substr(10, 6) != "\6\0BC\2\0"sv) continue;
    const std::size_t stated =
        static_cast<std::uint8_t>(block[16]) + 256 * static_cast<std::uint8_t>(block[17]);
    if (stated == size - 1) return std::string{block};
  }
  return std::nullopt;
}

/// Nothing if it is damaged, or has more than bcl2fastq would put there.
std::optional<std::string> text_of(std::string& block) {
  constexpr int with_wrapper = MAX_WBITS + 16;
  std::string text(bcl2fastq_text_bytes, '\0');
  z_stream stream{};
  if (inflateInit2(&stream, with_wrapper) != Z_OK) throw std::bad_alloc{};
  stream.next_in = reinterpret_cast<Bytef*>(block.data());
  stream.avail_in = static_cast<uInt>(block.size());
  stream.next_out = reinterpret_cast<Bytef*>(text.data());
  stream.avail_out = static_cast<uInt>(text.size());
  const int result = inflate(&stream, Z_FINISH);
  text.resize(stream.total_out);
  inflateEnd(&stream);
  if (result == Z_MEM_ERROR) throw std::bad_alloc{};
  if (result != Z_STREAM_END) return std::nullopt;
  return text;
}

struct Record {
  std::size_t bytes = 0;
  /// The instrument, the number of the run and the flow cell.
  std::string_view run;
};

/// The first of the text, if it has four lines and a header such as
/// `@A00123:45:HXXXXDSXX:1:1101:1000:2000 1:N:0:ACGT`.
std::optional<Record> first_illumina_record(std::string_view text) {
  text = text.substr(0, most_record_bytes);
  Record record;
  for (int line = 0; line < 4; ++line) {
    const std::size_t end = text.find('\n', record.bytes);
    if (end == std::string_view::npos) return std::nullopt;
    record.bytes = end + 1;
  }
  const std::string_view header = text.substr(0, text.find('\n'));
  const std::string_view name = header.substr(0, header.rfind(' '));
  const std::string_view comment = header.substr(name.size());
  if (!name.starts_with('@') || std::ranges::count(name, ':') < 6 || comment.size() < 5 ||
      (comment.substr(2, 3) != ":N:" && comment.substr(2, 3) != ":Y:")) {
    return std::nullopt;
  }
  std::size_t run_bytes = 0;
  for (int field = 0; field < 3; ++field) run_bytes = name.find(':', run_bytes) + 1;
  record.run = name.substr(0, run_bytes);
  return record;
}

bool has_only_illumina_records(std::string_view text) {
  while (const auto record = first_illumina_record(text)) text.remove_prefix(record->bytes);
  return text.empty();
}

}  // namespace

bool has_bcl2fastq_written_up_to(const File& file, std::uint64_t end) {
  std::string last_run;
  std::size_t next_record_bytes = most_record_bytes;
  bool is_htslib_ruled_out = false;
  for (int seen = 0; seen < (is_htslib_ruled_out ? least_checked_blocks : most_checked_blocks);
       ++seen) {
    auto block = block_before(file, end);
    if (!block) break;
    const auto text = text_of(*block);
    if (!text || !has_only_illumina_records(*text)) return false;
    if (text->empty()) break;

    const Record first = *first_illumina_record(*text);
    if (seen == 0) last_run = first.run;
    // Files may have been joined, and another run tells nothing of who wrote the last.
    if (first.run != last_run) break;
    is_htslib_ruled_out = is_htslib_ruled_out || text->size() > htslib_text_bytes ||
                          text->size() + next_record_bytes <= htslib_text_bytes;
    next_record_bytes = first.bytes;
    end -= block->size();
  }
  return is_htslib_ruled_out;
}

}  // namespace kmer
