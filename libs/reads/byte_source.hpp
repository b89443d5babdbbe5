// The text in a file, as it stands or inflated, from some entry on.
#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>

#include "reads/file.hpp"

namespace relay::reads {

/// What is wrong with the input, as the end of a sentence. Whoever catches it knows where.
class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// What turns a file's bytes into text. Only the first two and BAM can be entered in the middle.
enum class Packing : std::uint8_t { plain, gzip, libarchive, sam, cram, bam, bam_without_blocks };

/// A place where reading can start: any byte of a plain file, or a block of a gzipped one.
struct Entry {
  std::uint64_t bit = 0;
  /// In a gzipped file: the text before it, from which later blocks may copy.
  std::string window;
  /// In BAM: the bytes of the block that come before the record.
  std::uint16_t skipped = 0;

  std::uint64_t byte() const { return bit / 8; }
};

/// The file must outlive its source.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  /// Returns zero only at the end.
  virtual std::size_t read(std::span<char> room) = 0;
  /// Falls short only at the end.
  std::size_t fill(std::span<char> room) {
    std::size_t filled = 0;
    while (filled < room.size()) {
      const std::size_t bytes = read(room.subspan(filled));
      if (bytes == 0) break;
      filled += bytes;
    }
    return filled;
  }
  /// How far into the file it has come.
  virtual std::uint64_t file_offset() const = 0;
  /// What its decoder has mapped since the first text, as for a later frame with a longer window.
  virtual std::uint64_t grown_bytes() const { return 0; }
};

class PlainSource : public ByteSource {
 public:
  PlainSource(const File& file, std::uint64_t begin) : file_(file), offset_(begin) {}

  std::size_t read(std::span<char> room) override {
    const std::size_t bytes = file_.read_at(offset_, room);
    offset_ += bytes;
    return bytes;
  }

  std::uint64_t file_offset() const override { return offset_; }

 private:
  const File& file_;
  std::uint64_t offset_;
};

}  // namespace relay::reads
