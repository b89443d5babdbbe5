#include "reads/input_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <stdexcept>

#include "crew/hash.hpp"
#include "reads/alignments.hpp"
#include "reads/inflater.hpp"
#include "reads/kernel_figures.hpp"
#include "reads/refusals.hpp"
#include "reads/unpacker.hpp"

namespace relay::reads {
namespace {

constexpr std::size_t sample_bytes = 4096;

std::string sample_at(const File& file, std::uint64_t offset) {
  std::string sample(sample_bytes, '\0');
  sample.resize(file.read_at(offset, sample));
  return sample;
}

/// Nothing if that is damaged. Whoever reads the records will name the bad one.
[[maybe_unused]] std::string start_of_text(const InputFile& input, const File& file) {
  std::string text(sample_bytes, '\0');
  try {
    text.resize(open_source(input, file, {})->fill(text));
  } catch (const Malformed&) {
    text.clear();
  }
  return text;
}

Packing packing_of_text(const File& file) {
  if (sample_at(file, 0).starts_with("\x1f\x8b")) return Packing::gzip;
  if constexpr (has_libarchive) {
    if (open_unpacker(file)) return Packing::libarchive;
  }
  return Packing::plain;
}

void find_packing(InputFile& input, const File& file) {
  if constexpr (has_htslib) {
    if (const auto packing = packing_of_binary_alignments(file)) {
      input.packing = *packing;
      return;
    }
  }
  input.packing = packing_of_text(file);
  if constexpr (has_htslib) {
    if (is_sam(start_of_text(input, file))) input.packing = Packing::sam;
  }
}

std::unique_ptr<ByteSource> open_text(Packing packing, const File& file, const Entry& entry) {
  if constexpr (has_libarchive) {
    if (packing == Packing::libarchive) {
      if (auto unpacker = open_unpacker(file)) return unpacker;
      throw_changed(file.name());
    }
  }
  if (packing == Packing::gzip) return std::make_unique<Inflater>(file, entry);
  return std::make_unique<PlainSource>(file, entry.byte());
}

[[noreturn]] void throw_unknown_format(std::string_view line) {
  const auto is_binary = [](unsigned char byte) { return byte < '\t' || byte > '~'; };
  throw Malformed(fmt::format(
      "it {}. Give FASTA or FASTQ, plain or gzipped. zstd, xz, bzip2 and lz4 {}. SAM, "
      "BAM and CRAM {}",
      std::ranges::any_of(line, is_binary) ? "is binary data, or text that is not ASCII"
                                           : "starts with neither '>' nor '@'",
      has_libarchive ? "will do too" : "need a build with libarchive, libzstd and liblz4",
      has_htslib ? "are also read" : "need a build with htslib"));
}

/// Nothing if there are no records.
std::optional<Format> format_of(LineReader lines) {
  while (const auto piece = lines.next()) {
    if (piece->text.starts_with('>')) return Format::fasta;
    if (piece->text.starts_with('@')) return Format::fastq;
    if (!piece->text.empty()) throw_unknown_format(piece->text);
  }
  return std::nullopt;
}

}  // namespace

File InputFile::open() const {
  const bool is_nameless = held && (origin != Origin::file || !FileVersion::at(path));
  File file = is_nameless ? held->duplicate() : File::open_to_read(path);
  file.pin_to(content);
  return file;
}

void InputFile::examine(File file, bool holds_it_open) {
  const FileVersion version = file.version();
  bytes = version.bytes();
  content = std::make_shared<PinnedContent>(PinnedContent{.version = version});
  file.pin_to(content);
  identity = crew::hash_text(version.name_for_all_hosts(file.descriptor()));
  const std::string head = sample_at(file, 0);
  fingerprint = bytes + crew::hash_text(head + sample_at(file, bytes - head.size()));
  const auto look = [&] {
    find_packing(*this, file);
    // For the first record of CRAM, every process would load a chromosome.
    std::optional<Format> found = Format::fasta;
    if (packing != Packing::cram) {
      const std::uint64_t mapped_before = mapped_private_bytes().value_or(0);
      const std::unique_ptr<ByteSource> source = open_source(*this, file, {});
      found = format_of(LineReader{*source});
      // A decoder maps its whole window at once, and fills it only as the text goes by.
      decoder_bytes = std::max(mapped_private_bytes().value_or(0), mapped_before) - mapped_before;
    }
    has_records = found.has_value();
    format = found.value_or(Format::fasta);
  };
  try {
    look();
  } catch (const Malformed& malformed) {
    confirm_fault(path, look);
    throw std::runtime_error(fmt::format("{}, record 1: {}", path, malformed.what()));
  }
  if (holds_it_open) held = std::make_shared<File>(std::move(file));
}

InputFile find_input(const std::string& path, const ReadOptions& options, bool holds_it_open) {
  namespace fs = std::filesystem;
  InputFile input;
  input.path = path;
  input.options = options;
  std::error_code told_by_opening;
  const fs::file_type type = fs::status(path, told_by_opening).type();
  if (path == "-" || path == "/dev/stdin" || path == "/dev/fd/0" || path == "/proc/self/fd/0") {
    input.path = "standard input";
    input.origin = Origin::standard_input;
  } else if (type == fs::file_type::fifo) {
    input.origin = Origin::pipe;
  } else if (type != fs::file_type::not_found) {
    input.examine(File::open_to_read(path), holds_it_open);
  }
  return input;
}

std::unique_ptr<ByteSource> open_source(const InputFile& input, const File& file,
                                        const Entry& entry,
                                        [[maybe_unused]] const std::optional<Entry>& end,
                                        [[maybe_unused]] crew::Attendant* attendant) {
  if constexpr (has_htslib) {
    if (input.holds_alignments()) return open_alignments(input, file, entry, end, attendant);
  }
  return open_text(input.packing, file, entry);
}

std::unique_ptr<ByteSource> open_whole_text(const File& file, const ReadOptions& options) {
  const Packing packing = packing_of_text(file);
  if (packing != Packing::gzip) return open_text(packing, file, {});
  auto inflater = std::make_unique<Inflater>(file, Entry{});
  if (!options.may_lack_end_block) inflater->look_for_cuts();
  return inflater;
}

}  // namespace relay::reads
