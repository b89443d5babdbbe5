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
  /// Of the size and the first and last few kilobytes: enough to notice a stale or partial copy.
  std::uint64_t fingerprint = 0;
};

/// Throws if the file is neither FASTA nor FASTQ. An empty file has no records.
InputFile examine_input(const std::string& path);

std::unique_ptr<ByteSource> open_source(const InputFile& input, const File& file,
                                        const Entry& entry);

}  // namespace kmer
