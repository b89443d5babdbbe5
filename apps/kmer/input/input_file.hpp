// What a file of reads is, going by its content and never by its name.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "input/record_parser.hpp"

namespace kmer {

struct InputFile {
  std::string path;
  std::uint64_t bytes = 0;
  bool is_gzipped = false;
  Format format = Format::fasta;
  bool has_records = false;
  /// Of the size and the first and last few kilobytes: a quick way to notice most bad copies.
  std::uint64_t fingerprint = 0;
  /// Of the first few kilobytes of its text, gzipped or not.
  std::uint64_t digest_of_start = 0;
  std::shared_ptr<const PinnedContent> content;
  /// If it is there, the file can be read even after it has lost its name.
  std::shared_ptr<const File> held;
  /// The same in two processes only if they see one file, and not copies of it.
  std::uint64_t identity = 0;

  /// This and every read throw if the file is no longer the one that was examined.
  File open() const;
};

/// Throws if the file is neither FASTA nor FASTQ. An empty file has no records.
InputFile examine_input(const std::string& path, bool holds_it_open);

std::unique_ptr<ByteSource> open_source(const InputFile& input, const File& file,
                                        const Entry& entry);

}  // namespace kmer
