// The text in a file, as it stands or inflated.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>

#include "system/file.hpp"

namespace kmer {

/// What is wrong with the input, as the end of a sentence. Whoever catches it knows where.
class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class ByteSource {
 public:
  virtual ~ByteSource() = default;

  /// Returns zero only at the end.
  virtual std::size_t read(std::span<char> room) = 0;
  /// How far into the file it has come.
  virtual std::uint64_t file_offset() const = 0;
};

/// The file must outlive these sources.
std::unique_ptr<ByteSource> plain_source(const File& file, std::uint64_t begin);
/// Takes any number of gzip members in a row, as bgzip and `cat a.gz b.gz` write them.
std::unique_ptr<ByteSource> gzip_source(const File& file);

}  // namespace kmer
