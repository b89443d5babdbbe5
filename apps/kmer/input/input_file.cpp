#include "input/input_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "dna/kmer.hpp"

namespace kmer {
namespace {

constexpr std::size_t sample_bytes = 4096;

std::string sample_at(const File& file, std::uint64_t offset) {
  std::string sample(sample_bytes, '\0');
  sample.resize(file.read_at(offset, sample));
  return sample;
}

Format format_of(LineReader lines) {
  while (const auto piece = lines.next()) {
    if (piece->text.starts_with('>')) return Format::fasta;
    if (piece->text.starts_with('@')) return Format::fastq;
    if (!piece->text.empty()) {
      throw Malformed("it starts with neither '>' nor '@'. Give FASTA or FASTQ, plain or gzipped");
    }
  }
  return Format::fasta;
}

/// Qualities may start with '@' too, but are not followed by several sound records. If wrapped ones
/// ever were, the share before this one would end within a record, and report that.
bool starts_fastq_records(LineReader lines) {
  constexpr std::uint64_t records_to_try = 3;
  RecordParser parser{Format::fastq};
  try {
    while (parser.records() <= records_to_try) {
      const auto piece = lines.next();
      if (!piece) {
        parser.finish();
        break;
      }
      parser.take(*piece);
    }
  } catch (const Malformed&) {
    return false;
  }
  return true;
}

}  // namespace

InputFile examine_input(const std::string& path) {
  const File file = File::open_to_read(path);
  InputFile input{.path = path, .bytes = file.size()};
  const std::string head = sample_at(file, 0);
  const std::string tail = sample_at(file, input.bytes - head.size());
  input.is_gzipped = head.starts_with("\x1f\x8b");
  input.fingerprint = input.bytes + hash_text(head + tail);
  try {
    input.format = format_of(read_lines(input, file, 0));
  } catch (const Malformed& malformed) {
    throw std::runtime_error(fmt::format("{}, record 1: {}", path, malformed.what()));
  }
  return input;
}

LineReader read_lines(const InputFile& input, const File& file, std::uint64_t begin) {
  return LineReader{input.is_gzipped ? gzip_source(file) : plain_source(file, begin)};
}

std::uint64_t find_seam(const InputFile& input, const File& file, std::uint64_t offset) {
  if (offset == 0 || offset >= input.bytes) return std::min(offset, input.bytes);
  // The first line from here is the end of one that began before `offset`, if only its newline.
  const std::uint64_t origin = offset - 1;
  LineReader lines = read_lines(input, file, origin);
  while (true) {
    const std::uint64_t position = origin + lines.consumed();
    const auto piece = lines.next();
    if (!piece) return input.bytes;
    if (position == origin || !piece->starts_line) continue;
    if (input.format == Format::fasta) return position;
    if (piece->text.starts_with('@') && starts_fastq_records(read_lines(input, file, position))) {
      return position;
    }
  }
}

}  // namespace kmer
