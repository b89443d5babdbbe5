#include "input/input_file.hpp"

#include <fmt/format.h>

#include <optional>
#include <stdexcept>

#include "dna/hash.hpp"
#include "input/inflater.hpp"

namespace kmer {
namespace {

constexpr std::size_t sample_bytes = 4096;

std::string sample_at(const File& file, std::uint64_t offset) {
  std::string sample(sample_bytes, '\0');
  sample.resize(file.read_at(offset, sample));
  return sample;
}

/// Nothing if that is damaged. Whoever reads the records will name the bad one.
std::string unpack_start(const File& file) {
  std::string text(sample_bytes, '\0');
  try {
    text.resize(Inflater{file, {}}.fill(text));
  } catch (const Malformed&) {
    text.clear();
  }
  return text;
}

/// Nothing if there are no records.
std::optional<Format> format_of(LineReader lines) {
  while (const auto piece = lines.next()) {
    // Such a file would pass for one long header, without any bases.
    if (piece->text.find('\r') != std::string_view::npos) {
      throw Malformed("a line ends in a carriage return alone. Convert the ends to LF or CRLF");
    }
    if (piece->text.starts_with('>')) return Format::fasta;
    if (piece->text.starts_with('@')) return Format::fastq;
    if (!piece->text.empty()) {
      throw Malformed("it starts with neither '>' nor '@'. Give FASTA or FASTQ, plain or gzipped");
    }
  }
  return std::nullopt;
}

}  // namespace

File InputFile::open() const {
  File file = held && !FileVersion::at(path) ? held->duplicate() : File::open_to_read(path);
  file.pin_to(content);
  return file;
}

InputFile examine_input(const std::string& path, bool holds_it_open) {
  File file = File::open_to_read(path);
  const FileVersion version = file.version();
  InputFile input{.path = path, .bytes = version.bytes()};
  input.content = std::make_shared<PinnedContent>(PinnedContent{.version = version});
  file.pin_to(input.content);
  input.identity = hash_text(version.name_for_all_hosts(file.descriptor()));
  const std::string head = sample_at(file, 0);
  const std::string tail = sample_at(file, input.bytes - head.size());
  input.is_gzipped = head.starts_with("\x1f\x8b");
  input.fingerprint = input.bytes + hash_text(head + tail);
  input.digest_of_start = hash_text(input.is_gzipped ? unpack_start(file) : head);
  try {
    const std::optional<Format> format = format_of(LineReader{*open_source(input, file, {})});
    input.has_records = format.has_value();
    input.format = format.value_or(Format::fasta);
  } catch (const Malformed& malformed) {
    throw std::runtime_error(fmt::format("{}, record 1: {}", path, malformed.what()));
  }
  if (holds_it_open) input.held = std::make_shared<File>(std::move(file));
  return input;
}

std::unique_ptr<ByteSource> open_source(const InputFile& input, const File& file,
                                        const Entry& entry) {
  if (input.is_gzipped) return std::make_unique<Inflater>(file, entry);
  return std::make_unique<PlainSource>(file, entry.byte());
}

}  // namespace kmer
